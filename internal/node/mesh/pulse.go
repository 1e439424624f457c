package mesh

import (
	"time"

	"tagalong/internal/node/turn"
)

// The more calls an edge has, the more each millisecond of an unnoticed outage costs. So a busy edge keeps a pulse with its nearest
// neighbour, which is its players' standby: every frame says how soon the next will come. The two share most groups, so calls' frames
// make most of the pulse. The promise allows for the edge's own recent stalls, which only it can know (journal/quick-verdicts.md).
const (
	quickestPulse = 5 * time.Millisecond
	workPerPulse  = 4                    // calls taken or run, so that pulses cost a small share of what calls do
	pulseGrace    = 7 * time.Millisecond // a collector's pause
	workTicks     = 8                    // over which work is averaged
	pulseTakers   = 3                    // of the nearest neighbours, the first that is up
)

type pulse struct {
	pulseTo    *peer // nil while the node has little work
	pulseEvery time.Duration
	recentWork uint64        // in about workTicks
	hiccup     time.Duration // the longest that this node has lately kept a due turn waiting
	pulsing    []*peer       // whose last frame promised another
}

// A deadline for hearing from a peer is missed only if the node has looked again since it passed: the peer's frame may be waiting
// to be read. A node that is late itself waits as long again, since whatever held it up may have held the peer too.
type deadline struct {
	at       time.Duration // zero for none
	extended bool
}

func (d *deadline) missed(now time.Duration) bool {
	const lookAgain = 250 * time.Microsecond
	if d.at == 0 || now < d.at {
		return false
	}
	if !d.extended {
		*d = deadline{now + min(now-d.at, silence) + lookAgain, true}
		return false
	}
	return true
}

// sooner gives the earlier of two times, of which zero is none.
func sooner(a, b time.Duration) time.Duration {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// noteHiccup leaves out a real outage, which says nothing of how the node runs once it is back.
func (m *Mesh) noteHiccup(late time.Duration) {
	if late < lateLimit {
		m.hiccup = max(m.hiccup, late)
	}
}

// tickPulse fits the pulse to the node's work.
func (m *Mesh) tickPulse(late time.Duration) {
	m.hiccup -= m.hiccup / 128
	m.noteHiccup(late)
	m.pulseEvery = max(workPerPulse*workTicks*turn.Tick/time.Duration(m.recentWork+1), quickestPulse)
	m.recentWork = m.recentWork * (workTicks - 1) / workTicks
	was := m.pulseTo
	if m.pulseTo = m.pulseTaker(); was != nil && was != m.pulseTo {
		m.enqueue(was, true) // a frame without a promise
	}
}

func (m *Mesh) pulseTaker() *peer {
	if m.Regional || m.pulseEvery > turn.Tick || m.pulseEvery+m.hiccup > silence {
		return nil
	}
	near := m.Geography.Neighbours()
	for _, id := range near[:min(len(near), pulseTakers)] {
		if m.Up(id) {
			return m.peer(id)
		}
	}
	return nil
}

// promiseTo says in how many milliseconds at most a peer will be sent another frame, or zero.
func (m *Mesh) promiseTo(p *peer) uint8 {
	if p != m.pulseTo {
		return 0
	}
	return uint8(min((m.pulseEvery + m.hiccup).Milliseconds(), 255))
}

// keepPulse sends a frame if one is due, and says when the next will be.
func (m *Mesh) keepPulse(now time.Duration) time.Duration {
	p := m.pulseTo
	if p == nil || m.Stalled() >= diskStall {
		return 0
	}
	if due := p.spokenAt + m.pulseEvery; now < due {
		return due
	}
	m.flush(p)
	return now + m.pulseEvery
}

func (m *Mesh) notePromise(p *peer, ms uint8) {
	if p.nextFrame, p.promised = (deadline{}), ms != 0; ms == 0 {
		return
	}
	p.nextFrame.at = m.Now() + time.Duration(ms)*time.Millisecond + pulseGrace + m.leeway(p)
	if !p.pulsing {
		p.pulsing, m.pulsing = true, append(m.pulsing, p)
	}
}

// feelPulses warns of the peers that have broken their promise, and says when the next could.
func (m *Mesh) feelPulses(now time.Duration) (next time.Duration) {
	turn.Visit(&m.pulsing, func(p *peer) bool {
		if p.nextFrame.missed(now) {
			p.nextFrame = deadline{}
			m.warn(p)
		}
		next, p.pulsing = sooner(next, p.nextFrame.at), p.nextFrame.at != 0
		return p.pulsing
	})
	return next
}
