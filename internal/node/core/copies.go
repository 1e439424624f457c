package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	// CopyLease is how long an owner feeds a copy that it doesn't hear from.
	CopyLease = 12 * time.Second
	// feedEvery spaces a copy's updates. All groups keep the same periods, so as to share frames. A copy that can't wait subscribes again.
	feedEvery = 4 * turn.LazyDelay
)

// Subscribe feeds a node's copy, which holds the given state, with committed states for the next CopyLease.
func (r *Replica) Subscribe(node member.ID, stamp, base state.Stamp, valuesOnly bool) {
	l, seat := r.lead, state.SeatID{Node: node, Serial: copySerial}
	k := l.link(seat)
	if k == noLink {
		k = r.addLink(seat, base)
		k.sentSeq, k.valuesOnly = stamp.Seq, valuesOnly
	} else if k.transfer == nil && stamp.Seq < k.sentSeq && r.table.Now()-time.Duration(k.asked) > 4*r.table.Health.Patience(node)+lazyAllowance {
		k.base, k.sentSeq = base, stamp.Seq // the last update was lost
	}
	k.until, k.feedAt, k.resends, k.heldBase = r.table.Now()+CopyLease, r.table.Now(), 0, base
	r.feedCopies()
}

// Copies lists the nodes whose copies the owner feeds.
func (r *Replica) Copies() (nodes []member.ID) {
	for _, k := range r.lead.links {
		if k.isCopy() && k.until > r.table.Now() {
			nodes = append(nodes, k.seat.Node)
		}
	}
	return nodes
}

// leaveCopies brings a large group's copies up to date before a handoff. A next owner that joined by a snapshot
// has none of the steps before it, and would have to send each of them a snapshot too.
func (r *Replica) leaveCopies() {
	l := r.lead
	for _, k := range l.links {
		if k.isCopy() && r.large() && k.transfer == nil && k.sentSeq < l.committed.Stamp.Seq && r.table.Health.Up(k.seat.Node) {
			r.send(k, l.committed, false)
		}
	}
}

// feedCopies sends the copies what is due.
func (r *Replica) feedCopies() {
	t, l, now := r.table, r.lead, r.table.Now()
	l.links = slices.DeleteFunc(l.links, func(k *link) bool { return k.isCopy() && k.until <= now })
	for _, k := range l.links {
		switch {
		case !k.isCopy() || !t.Health.Up(k.seat.Node):
		case k.transfer != nil:
			r.sendPiece(k)
		case k.sentSeq >= l.committed.Stamp.Seq:
			k.feedAt = 0
		case k.sentSeq != 0 && (k.feedAt == 0 || now < k.feedAt):
			k.feedAt = now - now%feedEvery + feedEvery
			r.atNextTick()
		case r.copyMustWait(k):
			k.feedAt = now
			r.atNextTick()
		default:
			k.feedAt = 0
			r.send(k, l.committed, true)
		}
	}
}
