package core

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
)

// A call asks only the nearest quorum, since each further voter would cost it two frames and a sync. One spare is asked too while any
// of those is slow (liveness/slow.go). The rest are asked if one is late, and the calls that follow go round that node from the start.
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

// quorumAsked counts the voters that a call asks at once, from the nearest on. Those that are able include the answering.
type quorumAsked struct {
	needed, able, answering int
	slow                    bool // is any of the nearest quorum that answers
	tardy                   int  // of those and their spare
	spare                   *link
}

// wants reports whether the next voter is needed for the quorum, in place of one that is overdue, or as a spare.
// A far voter takes nobody's place: the call would be late with it too. A second spare is of use only when two are late together.
func (q *quorumAsked) wants(t *Table, k *link) bool {
	node := k.voter.Node
	return q.able < q.needed || q.answering < q.needed && t.Health.Timely(node) || k == q.spare || q.tardy > 1 && t.Health.Spare(node)
}

// oneMore is the same count, for a quorum that is a voter larger.
func (q quorumAsked) oneMore() *quorumAsked {
	q.needed++
	return &q
}

// count chooses the spare among the rest of the links, once the quorum is whole.
func (q *quorumAsked) count(r *Replica, k *link, rest []*link) {
	t, node := r.table, k.voter.Node
	if k.catchingUp() {
		return
	}
	if q.able++; t.overdue(node) {
		return
	}
	if q.answering++; q.answering <= q.needed && t.Health.Slow(node) {
		q.slow = true
		q.countTardy(t, k)
	}
	if q.answering == q.needed && q.slow {
		q.spare = r.spareBeside(node, rest)
		q.countTardy(t, q.spare)
	}
}

func (q *quorumAsked) countTardy(t *Table, k *link) {
	if k != nil && t.Health.Tardy(k.voter.Node) {
		q.tardy++
	}
}

func (k *link) catchingUp() bool { return k.transfer != nil || k.resends != 0 }

// spareBeside chooses the voter that is least likely to be late together with the quorum's farthest:
// one that isn't slow itself, and doesn't share that one's way (journal/decisions/slow-nodes/one-spare.md).
func (r *Replica) spareBeside(farthest member.ID, candidates []*link) (spare *link) {
	t, least := r.table, time.Duration(0)
	for _, k := range candidates {
		node := k.voter.Node
		if k.gone || !r.Header.Config.Has(k.voter) || !t.Live(k.voter) || k.catchingUp() || t.overdue(node) || !t.Health.Spare(node) {
			continue
		}
		risk := t.Health.RoundTrip(node) - t.Health.Between(node, farthest)
		if t.Health.Slow(node) {
			risk += lateAfter
		}
		if spare == nil || risk < least {
			spare, least = k, risk
		}
	}
	return spare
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
