package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

const (
	// CopyLease is how long an owner feeds a copy that it doesn't hear from.
	CopyLease = 6 * time.Second
	// boundedQuiet spaces a bounded copy's updates. What it misses comes with its next proof.
	boundedQuiet = 200 * time.Millisecond
)

// Subscribe feeds a node's copy, which holds the given state, with committed states for the next CopyLease.
func (r *Replica) Subscribe(node member.ID, stamp, base state.Stamp, valuesOnly bool) {
	l, seat := r.lead, state.SeatID{Node: node, Serial: copySerial}
	k := l.link(seat)
	if k == noLink {
		k = r.addLink(seat, base)
		k.sentSeq = stamp.Seq
		if valuesOnly {
			k.below = state.EndOfValues
		}
	} else if k.transfer == nil && stamp.Seq < k.sentSeq && r.table.Now()-time.Duration(k.asked) > 4*r.table.Patience(node)+lazyAllowance {
		k.base, k.sentSeq = base, stamp.Seq // the last update was lost
	}
	k.until, k.quietUntil, k.resends, k.heldBase = r.table.Now()+CopyLease, 0, 0, base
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

func (r *Replica) feedCopies() {
	t, l, now := r.table, r.lead, r.table.Now()
	l.links = slices.DeleteFunc(l.links, func(k *link) bool { return k.isCopy() && k.until <= now })
	for _, k := range l.links {
		switch {
		case !k.isCopy() || !t.Up(k.seat.Node):
		case k.transfer != nil:
			r.sendPiece(k)
		case k.sentSeq < l.committed.Stamp.Seq && now >= k.quietUntil:
			r.send(k, l.committed, true)
			if k.below == state.EndOfValues {
				k.quietUntil = now + boundedQuiet
			}
		}
	}
}
