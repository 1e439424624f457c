package core

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
)

// A call asks only the nearest quorum, since each further voter would cost it two frames and a sync. A spare is asked too while one
// of those is slow (mesh/slow.go). The rest are asked if one is late, and the calls that follow go round that node from the start.
// No timer is set for this: a node that has calls has turns.
const (
	overdueFor = 2 * turn.Tick
	lateAfter  = 20 * time.Millisecond // a call is late by now, and any voter is better than none
)

type hedges struct {
	waiting []*Replica // with a call that waits for the nearest quorum alone
	dueAt   time.Duration
	slow    map[member.ID]time.Duration // until
	lagging map[member.ID]time.Duration // until when bids take a node to be behind (bidlag.go)
}

// overdue reports whether a node has just kept a call waiting.
func (t *Table) overdue(node member.ID) bool { return t.Now() < t.hedges.slow[node] }

// quorumAsked counts the voters that a call asks at once, from the nearest on. Those that are able include the answering, and those the quick.
type quorumAsked struct{ needed, able, answering, quick int }

// wants reports whether the next voter is needed for the quorum, or as a spare for one that is overdue or slow.
// A far voter is no spare: the call would be late with it too.
func (q *quorumAsked) wants(t *Table, k *link) bool {
	return q.able < q.needed || q.answering < q.needed && t.Health.Timely(k.voter.Node) || q.quick < q.needed && t.Health.Spare(k.voter.Node)
}

// oneMore is the same count, for a quorum that is a voter larger.
func (q *quorumAsked) oneMore() *quorumAsked {
	return &quorumAsked{q.needed + 1, q.able, q.answering, q.quick}
}

// count leaves out a voter that is catching up.
func (q *quorumAsked) count(t *Table, k *link) {
	if k.transfer != nil || k.resends != 0 {
		return
	}
	if q.able++; !t.overdue(k.voter.Node) {
		if q.answering++; !t.Health.Slow(k.voter.Node) {
			q.quick++
		}
	}
}

// timeAnswer notes how long a voter took, unless it was asked lazily or had a snapshot to take.
func (t *Table) timeAnswer(k *link) {
	if !k.lazy && !k.isCopy() && k.transfer == nil {
		t.Health.NoteAnswer(k.voter.Node, t.Now()-k.askedAt)
	}
}

func (r *Replica) mayHedge() {
	if h := &r.table.hedges; !r.hedging {
		r.hedging, h.waiting = true, append(h.waiting, r)
	}
}

// MayHedge reports whether any call waits for a voter.
func (t *Table) MayHedge() bool { return len(t.hedges.waiting) > 0 }

// Hedge asks every voter for the calls that one has kept waiting.
func (t *Table) Hedge() {
	h, now := &t.hedges, t.Now()
	if now < h.dueAt {
		return
	}
	grace := t.Health.HedgeGrace()
	h.dueAt = now + grace/4
	turn.Visit(&h.waiting, func(r *Replica) bool {
		r.hedging = r.Owns() && r.hedge(now-grace) || r.campaign != nil && r.hedgeBid(now-grace)
		return r.hedging
	})
}

// hedge reports whether a call still waits, for answers that weren't due before the given time.
func (r *Replica) hedge(before time.Duration) (waits bool) {
	t, l := r.table, r.lead
	w, late := l.awaited(), false
	if w == nil || w.since >= before || l.provisional() {
		return w != nil
	}
	quorumTrip := r.quorumTrip(len(r.Header.Config.Voters) / 2)
	for _, k := range l.links {
		if k.isCopy() || k.lazy || !k.owes() || k.Match >= w.seq && k.Answered >= w.ask {
			continue
		}
		if trip := t.Health.RoundTrip(k.voter.Node); max(k.askedAt, w.since)+trip+turn.Grace(quorumTrip-trip) < before {
			t.hedges.slow[k.voter.Node], late = t.Now()+overdueFor, true
		}
	}
	if late && l.synced != nil && r.mayVote() {
		all := t.Now()-w.since > lateAfter
		r.replicate(all)
		return !all
	}
	return !late
}
