package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A verdict is quick and private, so it may only steer calls. Work that grows with the number of groups needs a slow fact that others
// share. So a node that finds a peer down asks that peer's witnesses, and goes by most of those that answer, itself among them.
// See journal/decisions/outages/two-kinds-of-down.md.
const (
	lostAfter      = 35 * time.Second
	mostWitnesses  = 5
	inquestEvery   = 5 * time.Second
	testimonyLasts = 3 * inquestEvery
	// A verdict that no other node has seconded may be of one link. The answers are in by the time that its doubt ends.
	askAloneAfter = doubtLasts - 2*turn.Tick
	// deafAfter stops a node's count of others' silence, since it may be the one that is cut off, with its domain.
	deafAfter = 5 * time.Second
)

// inquest asks whether a node is out (version 9). Its answer says for how long, or zero if it has just answered a ping.
type inquest struct {
	node   member.ID
	answer bool
	outFor time.Duration
}

func (*inquest) Kind() wire.Kind { return wire.Inquest }
func (m *inquest) Code(c *wire.Coder) {
	wire.Fixed32(c, &m.node)
	wire.Flags(c, &m.answer)
	wire.Int(c, &m.outFor)
}

// hearing is what a node has learnt since it found a peer down. Its times are by the clock listened.
type hearing struct {
	downAt, askAt  time.Duration
	sparedUntil    time.Duration // for having been disputed
	testimonies    []testimony
	lost, disputed bool
}

type testimony struct {
	witness    member.ID
	at, outFor time.Duration
}

// Lost reports whether a node is agreed to have been down for so long that its voters should be replaced.
func (d *Detector) Lost(id member.ID) bool { return d.peers.Peek(id).lost }

// Disputed reports whether a node is out of this one's reach, but in that of most others.
func (d *Detector) Disputed(id member.ID) bool { return d.peers.Peek(id).disputed }

// OutFor is how long this node has listened for a peer in vain since it found it down, or zero.
func (d *Detector) OutFor(id member.ID) time.Duration {
	if p := d.peers.Peek(id); p.down {
		return max(d.listened-p.downAt, 1)
	}
	return 0
}

func (d *Detector) openInquest(p *peer) {
	p.hearing = hearing{downAt: d.listened, askAt: d.listened + askAloneAfter}
	if p.seconded || p.cause == saidGoodbye {
		p.askAt = d.listened + inquestEvery
	}
	d.testify(p)
}

func (d *Detector) tickInquest(p *peer, now time.Duration) {
	if d.listened >= p.askAt && d.links.Version >= version.Fifth {
		p.askAt = d.listened + inquestEvery
		for _, id := range d.witnesses(p.id) {
			d.links.Send(id, &inquest{node: p.id})
		}
	}
	p.testimonies = slices.DeleteFunc(p.testimonies, func(t testimony) bool { return d.listened-t.at > testimonyLasts })
	all, reach, longOut := 1+len(p.testimonies), 0, 0
	if d.OutFor(p.id) > lostAfter {
		longOut++
	}
	for _, t := range p.testimonies {
		if t.outFor == 0 {
			reach++
		} else if t.outFor+d.listened-t.at > lostAfter {
			longOut++
		}
	}
	if p.disputed = 2*reach >= all; p.disputed {
		p.sparedUntil = d.listened + lostAfter
	}
	// The first to answer may be those with a broken link. And it may have been back while this node was away.
	heardAll := d.OutFor(p.id) > 2*inquestEvery && now-d.backAt > lateLimit
	// Each change starts a search of all voters, so a witness that comes and goes must not tip it to and fro: a tie changes nothing.
	if p.lost {
		p.lost = 2*reach <= all
	} else {
		p.lost = heardAll && 2*longOut > all && d.listened >= p.sparedUntil
	}
}

// witnesses are the nodes in reach that would be the first to miss a peer.
func (d *Detector) witnesses(of member.ID) (ids []member.ID) {
	for _, id := range slices.Concat(d.Geography.Watchers(of), d.Geography.Audience(of)) {
		if len(ids) < mostWitnesses && id != d.self && d.Up(id) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (d *Detector) onInquest(from frames.Sender, m *inquest) {
	if m.node == d.self || d.links.Name(m.node) == "" {
		return
	}
	switch p := d.peer(m.node); {
	case m.answer && p.down:
		p.testimonies = slices.DeleteFunc(p.testimonies, func(t testimony) bool { return t.witness == from.ID })
		p.testimonies = append(p.testimonies, testimony{from.ID, d.listened, max(m.outFor, 0)})
		d.tickInquest(p, d.turns.Now())
	case !m.answer:
		if !slices.Contains(p.inquirers, from.ID) {
			p.inquirers = append(p.inquirers, from.ID)
		}
		if d.Probe(p.id); p.down {
			d.testify(p)
		}
	}
}

// testify follows a peer's answer, or the verdict on it: a peer that nobody has asked passes for up, which is no evidence.
func (d *Detector) testify(p *peer) {
	for _, id := range p.inquirers {
		d.links.Send(id, &inquest{p.id, true, d.OutFor(p.id)})
	}
	p.inquirers = nil
}
