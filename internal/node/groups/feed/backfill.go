package feed

import (
	"maps"
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

const firstRecheck, lastRecheck = 20 * time.Second, time.Hour

// backfill has every group that owes its feed a copy make one, whether or not it is written again.
//
// No node can tell which writes came after a deploy that it heard of late. So when it learns that a feed is on, as it also does at each start,
// it looks at all the groups that it was the last to own. Inherit sees to those that change hands.
type backfill struct {
	*Feeder
	sweeper *sweep.Sweeper
	audit   func(*core.Replica, func())

	catalog uint64            // the version that onSince is of
	onSince map[string]uint64 // the functions that have a feed, and the version that last turned it on

	due, sweeping  bool
	dueAt, recheck time.Duration
	begun          []func() // these let the pass go on, at the pace of the batches
	goOnAt         time.Duration
}

func (b *backfill) tick(now time.Duration) {
	if b.catalog != b.Links.CatalogVersion() {
		b.readCatalog()
	}
	if len(b.begun) > 0 && now >= b.goOnAt {
		for _, done := range b.begun {
			done()
		}
		b.begun, b.goOnAt = nil, now+shipEvery
	}
	if b.due && !b.sweeping && now >= b.dueAt && b.Time.Known() && !b.Health.Isolated() && !mutant.On("a feed waits for a group's next write") {
		b.due, b.sweeping = false, true
		b.sweeper.Begin(b.pass())
	}
}

func (b *backfill) readCatalog() {
	onSince := map[string]uint64{}
	for _, d := range b.Catalog.Functions() {
		if !d.Manifest.Feed {
			delete(onSince, d.Name)
		} else if onSince[d.Name] == 0 {
			onSince[d.Name] = d.Version
		}
	}
	if b.catalog = b.Links.CatalogVersion(); !maps.Equal(onSince, b.onSince) {
		b.onSince, b.due, b.dueAt, b.recheck = onSince, len(onSince) > 0, 0, 0
	}
}

// pass is followed by another if it finds any group, since that may have had no quorum.
func (b *backfill) pass() *sweep.Pass {
	self, onSince, history, found := b.Self, b.onSince, b.History(), false
	owes := func(voter *core.Voter) bool {
		return voter.Promised.Owner == self && (owesCopy(&voter.Header) || voter.Header.Predates(history))
	}
	return &sweep.Pass{
		AtOnce: sweep.FewAtOnce,
		Sieve:  func() func(*core.Voter) bool { return owes },
		Pick: func(name state.Group, voter *core.Voter) bool {
			return owes(voter) && onSince[name.Public().Function] != 0
		},
		Start: func(r *core.Replica, done func()) {
			if found = true; r.Owns() {
				b.Inherit(r)
				b.begun = append(b.begun, done)
			} else {
				b.audit(r, done)
			}
		},
		End: func() {
			if b.sweeping = false; found && !b.due {
				b.recheck = min(max(2*b.recheck, firstRecheck), lastRecheck)
				b.due, b.dueAt = true, b.Now()+b.recheck
			}
		},
	}
}
