package node

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A minted name lapses when its first seats or its level will no longer do. Those seats bear no unlisted group once they know that,
// so when each that survives has entered the ones that it holds, a miss in the directory shows that the name is unused.
type lapses struct {
	bearing map[state.Group]bool
	tidyDue bool // a birthplace may be spent
	tidying bool
	tidyAt  time.Duration
}

func (n *Node) survivors(seats []state.SeatID) []state.SeatID {
	return slices.DeleteFunc(slices.Clone(seats), n.table.Retired)
}

// empty reports whether the directory has been told of all that was born on some first seats.
func (n *Node) empty(function string, first []state.SeatID, done func(bool)) {
	seats := n.survivors(first)
	n.canvass(function, first, seats, func(answered func(state.SeatID) bool) {
		done(len(slices.DeleteFunc(seats, answered)) == 0)
	})
}

// Missing implements route.Places. A lapsed name that is unused is born as a chosen one is.
func (p places) Missing(group state.Group) {
	function := group.Public().Function
	minted, lapsed := p.catalog.Lapsed(group)
	if !lapsed || p.lapses.bearing[group] || mutant.On("lapsed name is never born") {
		return
	}
	p.lapses.bearing[group] = true
	p.empty(function, minted, func(emptied bool) {
		seats := p.FirstSeats(group)
		if !emptied && !mutant.On("lapsed name is born again beside a silent seat") || seats == nil {
			delete(p.lapses.bearing, group)
			return
		}
		first := directory.Entry{Born: state.NewBorn(group, p.mesh.Rand), Config: state.Config{Number: 1, Seats: seats}}
		first.Level = p.catalog.Current(function).Manifest.Level
		p.router.Consult(directory.Birth, &directory.Request{Group: group, Entry: first, AtDefault: true}, 0, func(stored *directory.Entry, _ *call.Error) {
			if delete(p.lapses.bearing, group); stored != nil && stored.Born == first.Born {
				p.router.Births++
			}
		})
	})
}

// tidyBirthplaces has the root's owner begin each era, and drop the birthplaces that are spent. Or the root would grow for ever,
// and one silent node beside a lost disk would cast doubt on every list.
func (n *Node) tidyBirthplaces(now time.Duration) {
	const soon, later = 2 * time.Second, 30 * time.Second
	l := &n.lapses
	if l.tidying || now < l.tidyAt || !n.catalog.Mints() || mutant.On("birthplace outlasts its disks") {
		return
	}
	l.tidyAt = now + soon
	over := n.catalog.EraIsOver() && n.mesh.Health.TimeKnown()
	if !over && !l.tidyDue {
		return
	}
	if root := n.table.Get(directory.Root); root == nil || !root.Owns() {
		l.tidyDue = true // it may come to own it
		return
	}
	if l.tidying, l.tidyDue = true, over; over {
		n.catalog.BeginEra(func(*call.Error) { l.tidying = false })
		return
	}
	n.catalog.SpentBirthplaces(func(places []catalog.Birthplace, unread *call.Error) {
		n.dropEach(places, unread, func(err *call.Error) {
			if l.tidying = false; err != nil && !l.tidyDue {
				l.tidyDue, l.tidyAt = true, n.mesh.Now()+later
			}
		})
	})
}

// dropEach gives the first error, if any place is left.
func (n *Node) dropEach(places []catalog.Birthplace, err *call.Error, done func(*call.Error)) {
	const atOnce = 32
	batch := places[:min(len(places), atOnce)]
	if len(batch) == 0 {
		done(err)
		return
	}
	each := all(len(batch), func(failed *call.Error) { n.dropEach(places[len(batch):], cmp.Or(err, failed), done) })
	for _, place := range batch {
		n.empty("", place.Seats, func(emptied bool) {
			if emptied {
				n.catalog.DropBirthplace(place, each)
			} else {
				each(call.Errorf(call.NoQuorum, "a seat is silent"))
			}
		})
	}
}
