package sim

import (
	"bytes"
	"slices"
	"time"

	"tagalong/internal/env"
)

// weather is how badly the network treats frames: the first three are chances.
type weather struct {
	drop, repeat, delay float64
	longestDelay        time.Duration
}

// cut is a rule that makes frames vanish, or holds them until it is lifted.
type cut struct {
	blocks func(from, to *machine) bool
	holds  bool
	held   []func()
}

type network struct {
	weather
	cuts []*cut
}

// Learn is part of env.Network.
func (p *process) Learn(peer, address string) {
	p.mustBeInTurn()
	p.known[peer] = p.known[peer] || address == peer
}

// Send is part of env.Network.
func (p *process) Send(peer string, lane env.Lane, frame []byte) {
	p.mustBeInTurn()
	w, to := p.world, p.byName[peer]
	if len(frame) > env.MaxFrameBytes {
		w.failf("%s sent a frame of %d bytes", p.Name, len(frame))
	}
	w.absorb(frame)
	p.framesSent++
	p.bytesSent += int64(len(frame))
	if to == nil || !p.known[peer] || w.chance(w.net.drop) {
		return
	}
	// A frame may wait at its sender for the receiver's next run, but a repeat reaches only the run that the first did.
	var reached *process
	copies := 1
	if w.chance(w.net.repeat) {
		copies++
	}
	for range copies {
		frame := bytes.Clone(frame)
		w.after(w.transit(p.machine, to, lane, len(frame)), func() {
			w.passCuts(p.machine, to, func() {
				if r := to.process; r != nil && (reached == nil || reached == r) {
					reached = r
					r.post(func() {
						r.known[p.Name] = true
						r.node.Receive(p.Name, frame)
					})
				}
			})
		})
	}
}

func (w *world) transit(from, to *machine, lane env.Lane, size int) time.Duration {
	const perByte = 8 * time.Nanosecond // 1 Gbit/s
	d := (w.city.RoundTrip(from.Profile, to.Profile)+w.upTo(w.city.Jitter()))/2 + time.Duration(size)*perByte
	if lane == env.Bulk {
		d += w.upTo(d)
	}
	if w.chance(w.net.delay) {
		d += between(w.rand, time.Millisecond, w.net.longestDelay)
	}
	return d
}

func (w *world) passCuts(from, to *machine, arrive func()) {
	for _, c := range w.net.cuts {
		if c.blocks(from, to) {
			if c.holds {
				c.held = append(c.held, func() { w.passCuts(from, to, arrive) })
			}
			return
		}
	}
	arrive()
}

// sever puts a cut in force until lift is called.
func (w *world) sever(c *cut) (lift func()) {
	w.net.cuts = append(w.net.cuts, c)
	return func() {
		w.net.cuts = slices.DeleteFunc(w.net.cuts, func(other *cut) bool { return other == c })
		for _, arrive := range c.held {
			w.after(w.upTo(w.city.Jitter()), arrive)
		}
		c.held = nil
	}
}
