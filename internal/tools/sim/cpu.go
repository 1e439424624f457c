package sim

import (
	"time"

	"tagalong/internal/function"
)

// What work costs, roughly as on a real node.
const (
	turnCost    = 15 * time.Microsecond // waking
	frameCost   = 15 * time.Microsecond // a send
	eventCost   = 8 * time.Microsecond  // a frame's or a call's arrival, and the call's answer
	messageCost = 4 * time.Microsecond  // either way
	runCost     = 15 * time.Microsecond
)

// A cpu makes work take time, so that a node can be overloaded. Machines that share one take whole turns on it.
type cpu struct {
	slowness float64
	runs     func(*function.Invocation) time.Duration // if set, what a function takes beyond runCost
	perByte  time.Duration                            // that is stored
	freeAt   time.Duration
	busy     time.Duration // in all
}

func (c *cpu) costOf(inv *function.Invocation) time.Duration {
	if c == nil || c.runs == nil {
		return runCost
	}
	return runCost + time.Duration(float64(c.runs(inv))/c.slowness)
}

// work puts the world's time forward for the rest of the turn, so that what the node then does happens later.
func (p *process) work(cost time.Duration) {
	if p.cpu != nil && p.working {
		p.now += time.Duration(float64(cost) * p.cpu.slowness)
	}
}

func (p *process) workToStore(bytes int) {
	if p.cpu != nil {
		p.work(time.Duration(bytes) * p.cpu.perByte)
	}
}

// awaitsCPU books a turn for when the processor is free, unless that is now.
func (p *process) awaitsCPU() bool {
	if p.cpu == nil {
		return false
	}
	if !p.waited {
		p.dueAt = p.now
	}
	if p.waited = p.now < p.cpu.freeAt; !p.waited {
		p.working, p.framesPaid = true, p.framesSent
		return false
	}
	if !p.inLine {
		p.inLine = true
		p.after(p.cpu.freeAt-p.now, func() {
			p.inLine = false
			p.turn()
		})
	}
	return true
}

// endWork ends a turn, and takes the world back to when it began: the other machines have yet to live through that time.
func (p *process) endWork(began time.Duration) {
	clear(p.hearing)
	p.work(turnCost + time.Duration(p.framesSent-p.framesPaid)*frameCost)
	if p.inTurn = false; p.working {
		p.cpu.busy += p.now - began
		p.cpu.freeAt, p.now, p.working = p.now, began, false
	}
}
