package sim

import (
	"bytes"
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/rollback"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// kinds is a set of kinds of message.
type kinds uint64

func KindsOf(list ...wire.Kind) (set kinds) {
	for _, kind := range list {
		if kind >= 64 {
			panic("a set of kinds has 64 bits: widen it")
		}
		set |= 1 << kind
	}
	return set
}

// noteMessage follows a node's messages into its frames, which the network can't read.
func (p *Process) noteMessage(way, peer string, kind wire.Kind, sentAt version.Cluster, named namedCount) {
	switch way {
	case "<-":
		p.heard |= KindsOf(kind)
		p.checkVersion(sentAt, kind)
	case "->", "~>":
		if p.queued[peer] |= KindsOf(kind); named.count != 0 {
			p.namedCounts = append(p.namedCounts, named)
		}
	}
}

// weather is how badly the network treats frames: the first three are chances.
type weather struct {
	drop, repeat, delay float64
	longestDelay        time.Duration
	victims             kinds // suffer ten times as often
}

// Cut is a rule that makes frames vanish, or holds them until it is lifted.
type Cut struct {
	Blocks func(from, to *Machine) bool
	Only   kinds // if not empty, it stops only frames that hold one of these
	Holds  bool
	Held   []func()
}

type network struct {
	weather
	Streams *Streams // if set, they carry the frames
	Lossy   bool     // nodes are told that packets are being lost
	Full    bool     // nodes are told that no link has room for a large frame
	cuts    []*Cut
	Tap     func(from, to *Machine, frame []byte)              // if set, sees each frame that leaves
	Posted  func(from, to *Machine, m wire.Message, lazy bool) // if set, sees each message that will leave in a prompt frame
	Loses   func(to *Machine, frame []byte) bool               // if set, picks frames that are lost
	// crowded, if set, has no room for the frames over fullFrameBytes that it is sent.
	Crowded    *Machine
	passedOver []string // their senders
	// lag, if set, gives what a slow link adds to a frame's time.
	Lag func(from, to *Machine, size int) time.Duration
}

// Learn is part of env.Network.
func (p *Process) Learn(peer, address string) {
	p.mustBeInTurn()
	p.known[peer] = p.known[peer] || address == peer
}

// HasRoom is what a real network tells its node.
//
//go:norace
func (p *Process) HasRoom(string, int) bool { return !p.Net.Full }

// PassedOver is what a real network tells its node.
//
//go:norace
func (p *Process) PassedOver(since uint64) ([]string, uint64) {
	if count := uint64(len(p.Net.passedOver)); p.Machine == p.Net.Crowded && since < count {
		return p.Net.passedOver[since:], count
	}
	return nil, since
}

// fullFrameBytes is the size past which a node sends a frame at once.
const fullFrameBytes = 256 << 10

// Send is part of env.Network.
func (p *Process) Send(peer string, priority env.Priority, frame []byte) {
	p.mustBeInTurn()
	w, to := p.World, p.ByName[peer]
	if len(frame) > env.MaxFrameBytes {
		w.Failf("%s sent a frame of %d bytes", p.Name, len(frame))
	}
	w.absorb(frame)
	p.FramesSent++
	p.workToSend(len(frame))
	if p.SentTo != nil {
		p.SentTo[to] = true
	}
	p.BytesSent += int64(len(frame))
	content, luck := KindsOf(wire.Update), 1.0
	if priority == env.Prompt {
		if content = p.queued[peer]; len(frame) <= fullFrameBytes { // a full one may leave some of a lane's output behind
			p.queued[peer] = 0
		}
	}
	if p.said |= content; content&w.Net.victims != 0 {
		luck = 10
	}
	if to == nil || !p.known[peer] || w.Net.Loses != nil && w.Net.Loses(to, frame) || w.Chance(min(luck*w.Net.drop, 0.5)) {
		return
	}
	if to == w.Net.Crowded && len(frame) > fullFrameBytes {
		w.Net.passedOver = append(w.Net.passedOver, p.Name)
		return
	}
	if w.Net.Tap != nil {
		w.Net.Tap(p.Machine, to, frame)
	}
	// A frame may wait at its sender for the receiver's next run, but a repeat reaches only the run that the first did.
	var reached *Process
	copies := 1
	if w.Chance(luck * w.Net.repeat) {
		copies++
	}
	for range copies {
		frame := bytes.Clone(frame)
		transit := w.transit(p.Machine, to, priority, len(frame))
		if w.Chance(min(luck*w.Net.delay, 0.6)) {
			transit += Between(w.Rand, time.Millisecond, w.Net.longestDelay)
		}
		arrive := func() {
			w.passCuts(p.Machine, to, content, func() {
				if r := to.Process; r != nil && (reached == nil || reached == r) {
					reached = r
					r.postExpress(func() {
						r.known[p.Name] = true
						r.Node.Receive(p.Name, frame)
					})
				}
			})
		}
		if w.Net.Streams != nil {
			w.sendOnStream(StreamID{p.Machine, to, priority}, len(frame), arrive)
		} else {
			w.After(transit, arrive)
		}
	}
}

func (w *World) transit(from, to *Machine, priority env.Priority, size int) time.Duration {
	const perByte = 8 * time.Nanosecond // 1 Gbit/s
	d := (w.City.RoundTrip(from.Profile, to.Profile)+w.UpTo(w.City.Jitter()))/2 + time.Duration(size)*perByte
	if priority == env.Bulk {
		d += w.UpTo(d)
	}
	if w.Net.Lag != nil {
		d += w.Net.Lag(from, to, size)
	}
	return d
}

func (w *World) passCuts(from, to *Machine, content kinds, arrive func()) {
	if rollback.History(from.stamp) != rollback.History(to.stamp) { // as the handshake has it
		return
	}
	for _, c := range w.Net.cuts {
		if (c.Only == 0 || c.Only&content != 0) && c.Blocks(from, to) {
			if c.Holds {
				c.Held = append(c.Held, func() { w.passCuts(from, to, content, arrive) })
			}
			return
		}
	}
	arrive()
}

// Sever puts a cut in force until lift is called.
func (w *World) Sever(c *Cut) (lift func()) {
	w.Net.cuts = append(w.Net.cuts, c)
	return func() {
		w.Net.cuts = slices.DeleteFunc(w.Net.cuts, func(other *Cut) bool { return other == c })
		for _, arrive := range c.Held {
			w.After(w.UpTo(w.City.Jitter()), arrive)
		}
		c.Held = nil
	}
}
