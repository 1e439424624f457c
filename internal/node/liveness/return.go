package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// LongAbsence is the shortest in which a node may have been removed, and its groups recovered without it.
const LongAbsence = 2 * time.Second

// newsWithin bounds the wait for news after one, since a majority must serve with no root in reach.
const newsWithin = time.Second

// Bracer is a Host that can get ready for a burst of work, such as all that a node has missed.
type Bracer interface{ Brace() }

func (d *Detector) brace() {
	if host, can := d.turns.Host.(Bracer); can {
		host.Brace()
	}
}

type news struct {
	lacking bool // the root hasn't been read since a long absence
	by      time.Duration
	heard   bool // from any peer, in this run
}

// Returning reports whether the node has just started, woken or been reconnected after a long absence, and may yet hear that it has been removed.
func (d *Detector) Returning() bool {
	now := d.turns.Now()
	return now < d.news.by || d.tickAt != 0 && now-d.tickAt > LongAbsence
}

// AwaitNews begins a return.
func (d *Detector) AwaitNews() {
	d.news.lacking, d.news.by = true, d.turns.Now()+newsWithin
	d.hastenTick()
}

// hastenTick is for the tick that asks for news, and the one that serves the calls which have waited for it. A node that has just started has none.
func (d *Detector) hastenTick() {
	if d.Settling() {
		d.tickAt = min(d.tickAt, d.turns.Now())
	}
}

// HaveNews ends a return, by a read of the root that began at some time.
func (d *Detector) HaveNews(asOf time.Duration) {
	if asOf >= d.news.by-newsWithin {
		d.news.lacking, d.news.by = false, 0
		d.hastenTick()
	}
}

// noteContact comes with each frame. A wait that was spent out of all reach doesn't count.
func (d *Detector) noteContact() {
	if d.news.lacking && (d.isolated || !d.news.heard) || d.IsolatedFor() > LongAbsence {
		d.AwaitNews()
	}
	d.news.heard = true
}

// Settling reports whether this node is out, or is being sent what it has missed.
func (d *Detector) Settling() bool { return !d.announced || d.turns.Now()-d.backAt < settling }

// settle has clients use this node again, once it has had the time to learn what it missed or can't be spared.
func (d *Detector) settle(now time.Duration) {
	if !d.isolated && (now-d.backAt >= settling || d.standsAlone(d.self)) {
		d.announce(!d.stranded(now))
	}
}

// standsAlone reports whether an edge's standby is out, or an edge whose standby it is. Clients that avoid it then go to another domain,
// which few of their groups are near (journal/decisions/outages/second-hand.md).
func (d *Detector) standsAlone(id member.ID) bool {
	return slices.ContainsFunc(d.troubled, func(p *peer) bool {
		fresh := p.changedAt >= d.backAt || d.turns.Now()-d.backAt >= doubtLasts // or it may have come back while this node was away
		return p.down && fresh && (d.Geography.Standby(id) == p.id || d.Geography.Standby(p.id) == id)
	})
}
