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
type Cpu struct {
	Slowness  float64
	Runs      func(*function.Invocation) time.Duration // if set, what a function takes beyond runCost
	PerByte   time.Duration                            // that is stored
	PerSent   time.Duration                            // byte, to a peer
	PerAnswer time.Duration                            // to a client, a refusal too
	Threaded  bool                                     // lanes take their own turns, which share the processor with the hub's
	freeAt    time.Duration
	Busy      time.Duration // in all
}

func (c *Cpu) costOf(inv *function.Invocation) time.Duration {
	if c == nil || c.Runs == nil {
		return runCost
	}
	return runCost + time.Duration(float64(c.Runs(inv))/c.Slowness)
}

// work puts the world's time forward for the rest of the turn, so that what the node then does happens later.
//
//go:norace
func (p *Process) work(cost time.Duration) {
	if p.Cpu != nil && p.working {
		p.Machine.Now += time.Duration(float64(cost) * p.Cpu.Slowness)
	}
}

func (p *Process) workToStore(bytes int) {
	if p.Cpu != nil {
		p.work(time.Duration(bytes) * p.Cpu.PerByte)
	}
}

func (p *Process) workToSend(bytes int) {
	if p.Cpu != nil {
		p.work(time.Duration(bytes) * p.Cpu.PerSent)
	}
}

func (p *Process) workToAnswer() {
	if p.Cpu != nil {
		p.work(p.Cpu.PerAnswer)
	}
}

// awaitsCPU books a turn for when the processor is free, unless that is now.
func (p *Process) awaitsCPU() bool {
	if p.Cpu == nil {
		return false
	}
	if !p.waited {
		p.dueAt = p.Machine.Now
	}
	if p.waited = p.Machine.Now < p.Cpu.freeAt; !p.waited {
		p.working, p.framesPaid = true, p.FramesSent
		return false
	}
	if !p.inLine {
		p.inLine = true
		p.After(p.Cpu.freeAt-p.Machine.Now, func() {
			p.inLine = false
			p.turn()
		})
	}
	return true
}

// endWork ends a turn, and takes the world back to when it began: the other machines have yet to live through that time.
func (p *Process) endWork(began time.Duration) {
	p.work(turnCost + time.Duration(p.FramesSent-p.framesPaid)*frameCost)
	if p.inTurn = false; p.working {
		p.Cpu.Busy += p.Machine.Now - began
		p.Cpu.freeAt, p.Machine.Now, p.working = p.Machine.Now, began, false
	}
}
