package core

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// No commit and no election ever waits for a backstop. So its updates gather, and most writes share one with others of their group:
// a few groups have most of the calls. See journal/decisions/outages/whole-domains.md.
const (
	backstopLag   = 2 * time.Second // under ownerGrace, or a backstop would wake for work that is done
	backstopBytes = 16 << 10        // of a tail, from which nothing is gained by waiting
)

// A dueBackstop keeps its replica resident.
type dueBackstop struct {
	replica *Replica
	link    *link
}

// feedBackstop sends at once if the link is new, or has been rewound.
func (r *Replica) feedBackstop(k *link, header *state.Header) {
	switch t, tail := r.table, r.lead.tail; {
	case k.sentSeq >= header.Position.Seq || mutant.On("a backstop is sent no writes"):
	case k.sentSeq == 0 || tail != nil && tail.size > backstopBytes:
		r.send(k, header, true)
	case k.updateAt == 0:
		k.updateAt, r.Pins = t.Now()+backstopLag, r.Pins+1
		t.backstops = append(t.backstops, dueBackstop{r, k})
	}
}

func (t *Table) tickBackstops() {
	for len(t.backstops) > 0 && (t.backstops[0].link.updateAt <= t.Now() || t.Guard.Leaving()) {
		next := turn.Shift(&t.backstops)
		r, k := next.replica, next.link
		k.updateAt, r.Pins = 0, r.Pins-1
		if r.Owns() && r.lead.link(k.voter) == k && k.sentSeq < r.Header.Position.Seq && !mutant.On("a backstop's updates gather for ever") {
			k.sentSeq = 0
			r.atEndOfTurn()
		}
	}
}
