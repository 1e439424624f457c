package liveness

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// A peer on a busy host is up, and usually quick, but now and then keeps an answer for longer than a call can wait. By the time that
// is known it is too late to ask another. So each peer's worst lateness is remembered, and while a call could not bear it, a spare
// is asked at once. The measure is of whole answers, since a peer can't see its own network stall (journal/decisions/slow-nodes/slow-peers.md).
const (
	entryWork  = 3 * time.Millisecond
	leastSpare = 5 * time.Millisecond // that even a far peer may be late by
	worstTail  = 30 * time.Millisecond
	tardyFrom  = 0.05 // of its answers
	// The worst is forgotten by a factor of e in so many answers, or in so long.
	tailAnswers, tailLasts = 1024, 30 * time.Second
)

// tail is the longest that a peer has lately taken to answer a call's message, beyond its round trip.
type tail struct{ late, at time.Duration }

func (t tail) now(now time.Duration) time.Duration {
	return t.late - time.Duration(float64(t.late)*min(float64(now-t.at)/float64(tailLasts), 1))
}

func (d *Detector) noteAnswer(id member.ID, took time.Duration) {
	p, now := d.peer(id), d.turns.Now()
	late, worst := took-d.RoundTrip(id), p.tail.now(now)
	p.tail = tail{max(worst-worst/tailAnswers, min(late, worstTail)), now}
	unbearable := late > d.bearable(id)
	p.noteAnswer(unbearable)
	d.allAnswers.noteAnswer(unbearable)
}

// Slow reports whether a peer has lately been so late that a call shouldn't rest on it alone.
func (d *Detector) Slow(id member.ID) bool {
	return d.peers.Peek(id).tail.now(d.turns.Now()) > d.bearable(id)
}

// Tardy reports whether it is that late so often that two such peers will be late for the same calls.
func (d *Detector) Tardy(id member.ID) bool {
	p := d.peers.Peek(id)
	return p.late > tardyFrom*max(p.answers, fewestAnswers)
}

// commitTime is what a call can give to its peers.
func (d *Detector) commitTime() time.Duration {
	return cmp.Or(d.Allowance, call.UsualAllowance) - entryWork
}

// bearable is how late a peer's answer can be without making its call late.
func (d *Detector) bearable(id member.ID) time.Duration {
	return max(d.commitTime()-d.RoundTrip(id), leastSpare)
}

// Timely reports whether a peer could answer a call's message in time.
func (d *Detector) Timely(id member.ID) bool { return d.RoundTrip(id) < d.commitTime() }

// Spare reports whether a peer is worth asking at once, beside a slow one. That costs a quarter more frames and syncs, so it isn't
// if the work would overload either node, or if there is time to ask it when the other is late. The hedge then needs a turn to notice.
func (d *Detector) Spare(id member.ID) bool {
	hedged := 2*d.RoundTrip(id) + d.HedgeGrace() + d.turns.SyncTime + d.takers[0].every/workPerPulse
	return d.Timely(id) && hedged > d.commitTime() && !d.links.Strained(id)
}
