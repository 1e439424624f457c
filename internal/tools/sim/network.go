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

func kindsOf(list ...wire.Kind) (set kinds) {
	for _, kind := range list {
		if kind >= 64 {
			panic("a set of kinds has 64 bits: widen it")
		}
		set |= 1 << kind
	}
	return set
}

// noteMessage follows a node's messages into its frames, which the network can't read.
func (p *process) noteMessage(way, peer string, message wire.Message) {
	switch kind := kindsOf(message.Kind()); way {
	case "<-":
		p.heard |= kind
		p.checkVersion(p.hearing[peer], message.Kind())
	case "->":
		p.queued[peer] |= kind
	}
}

// weather is how badly the network treats frames: the first three are chances.
type weather struct {
	drop, repeat, delay float64
	longestDelay        time.Duration
	victims             kinds // suffer ten times as often
}

// cut is a rule that makes frames vanish, or holds them until it is lifted.
type cut struct {
	blocks func(from, to *machine) bool
	only   kinds // if not empty, it stops only frames that hold one of these
	holds  bool
	held   []func()
}

type network struct {
	weather
	streams *streams // if set, they carry the frames
	lossy   bool     // nodes are told that packets are being lost
	full    bool     // nodes are told that no link has room for a large frame
	cuts    []*cut
	tap     func(from, to *machine, frame []byte) // if set, sees each frame that leaves
	loses   func(to *machine, frame []byte) bool  // if set, picks frames that are lost
	// crowded, if set, has no room for the frames over fullFrameBytes that it is sent.
	crowded    *machine
	passedOver []string // their senders
	// lag, if set, gives what a slow link adds to a frame's time.
	lag func(from, to *machine, size int) time.Duration
}

// Learn is part of env.Network.
func (p *process) Learn(peer, address string) {
	p.mustBeInTurn()
	p.known[peer] = p.known[peer] || address == peer
}

// HasRoom is what a real network tells its node.
func (p *process) HasRoom(string, int) bool { return !p.net.full }

// PassedOver is what a real network tells its node.
func (p *process) PassedOver(since uint64) ([]string, uint64) {
	if count := uint64(len(p.net.passedOver)); p.machine == p.net.crowded && since < count {
		return p.net.passedOver[since:], count
	}
	return nil, since
}

// fullFrameBytes is the size past which a node sends a frame at once.
const fullFrameBytes = 256 << 10

// Send is part of env.Network.
func (p *process) Send(peer string, priority env.Priority, frame []byte) {
	p.mustBeInTurn()
	w, to := p.world, p.byName[peer]
	if len(frame) > env.MaxFrameBytes {
		w.failf("%s sent a frame of %d bytes", p.Name, len(frame))
	}
	w.absorb(frame)
	p.framesSent++
	if p.sentTo != nil {
		p.sentTo[to] = true
	}
	p.bytesSent += int64(len(frame))
	content, luck := kindsOf(wire.Update), 1.0
	if priority == env.Prompt {
		if content = p.queued[peer]; len(frame) <= fullFrameBytes { // a full one may leave some of a lane's output behind
			p.queued[peer] = 0
		}
	} else {
		p.bulkSent++
	}
	if p.said |= content; content&w.net.victims != 0 {
		luck = 10
	}
	if to == nil || !p.known[peer] || w.net.loses != nil && w.net.loses(to, frame) || w.chance(min(luck*w.net.drop, 0.5)) {
		return
	}
	if to == w.net.crowded && len(frame) > fullFrameBytes {
		w.net.passedOver = append(w.net.passedOver, p.Name)
		return
	}
	if w.net.tap != nil {
		w.net.tap(p.machine, to, frame)
	}
	// A frame may wait at its sender for the receiver's next run, but a repeat reaches only the run that the first did.
	var reached *process
	copies := 1
	if w.chance(luck * w.net.repeat) {
		copies++
	}
	for range copies {
		frame := bytes.Clone(frame)
		transit := w.transit(p.machine, to, priority, len(frame))
		if w.chance(min(luck*w.net.delay, 0.6)) {
			transit += between(w.rand, time.Millisecond, w.net.longestDelay)
		}
		arrive := func() {
			w.passCuts(p.machine, to, content, func() {
				if r := to.process; r != nil && (reached == nil || reached == r) {
					reached = r
					r.post(func() {
						r.known[p.Name] = true
						r.noteVersion(p.Name, version.Cluster(frame[0]))
						r.node.Receive(p.Name, frame)
					})
				}
			})
		}
		if w.net.streams != nil {
			w.sendOnStream(streamID{p.machine, to, priority}, len(frame), arrive)
		} else {
			w.after(transit, arrive)
		}
	}
}

func (w *world) transit(from, to *machine, priority env.Priority, size int) time.Duration {
	const perByte = 8 * time.Nanosecond // 1 Gbit/s
	d := (w.city.RoundTrip(from.Profile, to.Profile)+w.upTo(w.city.Jitter()))/2 + time.Duration(size)*perByte
	if priority == env.Bulk {
		d += w.upTo(d)
	}
	if w.net.lag != nil {
		d += w.net.lag(from, to, size)
	}
	return d
}

func (w *world) passCuts(from, to *machine, content kinds, arrive func()) {
	if rollback.History(from.stamp) != rollback.History(to.stamp) { // as the handshake has it
		return
	}
	for _, c := range w.net.cuts {
		if (c.only == 0 || c.only&content != 0) && c.blocks(from, to) {
			if c.holds {
				c.held = append(c.held, func() { w.passCuts(from, to, content, arrive) })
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
