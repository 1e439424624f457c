package node

import (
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
	bearing  map[state.Group]bool
	tidyDue  bool // a disk has been retired since the birthplaces were last tidied here
	tidying  bool
	tidiedAt time.Duration
}

func (n *Node) survivors(place catalog.Birthplace) []state.SeatID {
	return slices.DeleteFunc(slices.Clone(place.Seats), n.table.Retired)
}

// empty reports whether the directory has been told of all that was born at a place.
func (n *Node) empty(place catalog.Birthplace, done func(bool)) {
	seats := n.survivors(place)
	n.canvass(place.Function, place.Seats, seats, func(answered func(state.SeatID) bool) {
		done(len(slices.DeleteFunc(seats, answered)) == 0)
	})
}

// Missing implements route.Places. A lapsed name that is unused is born as a chosen one is.
func (p places) Missing(group state.Group) {
	place, lapsed := p.catalog.Lapsed(group)
	if !lapsed || p.lapses.bearing[group] || mutant.On("lapsed name is never born") {
		return
	}
	p.lapses.bearing[group] = true
	p.empty(place, func(emptied bool) {
		seats := p.FirstSeats(group)
		if !emptied && !mutant.On("lapsed name is born again beside a silent seat") || seats == nil {
			delete(p.lapses.bearing, group)
			return
		}
		first := directory.Entry{Born: state.NewBorn(group, p.mesh.Rand), Config: state.Config{Number: 1, Seats: seats}}
		first.Level = p.catalog.Current(place.Function).Manifest.Level
		p.router.Consult(directory.Birth, &directory.Request{Group: group, Entry: first, AtDefault: true}, 0, func(stored *directory.Entry, _ *call.Error) {
			if delete(p.lapses.bearing, group); stored != nil && stored.Born == first.Born {
				p.router.Births++
			}
		})
	})
}

// tidyBirthplaces has the root's owner drop those that have lost a disk. Or one silent node would cast doubt on every list, for good.
func (n *Node) tidyBirthplaces(now time.Duration) {
	const pause = 2 * time.Second
	l := &n.lapses
	if !l.tidyDue || l.tidying || now < l.tidiedAt+pause || !n.catalog.Mints() || mutant.On("birthplace outlasts its disks") {
		return
	}
	l.tidiedAt = now
	if root := n.table.Get(directory.Root); root == nil || !root.Owns() {
		return
	}
	var lost []state.SeatID
	for _, m := range n.catalog.Members() {
		if m.Incarnation > 1 {
			lost = append(lost, state.SeatID{Node: m.ID, Incarnation: m.Incarnation - 1})
		}
	}
	l.tidyDue, l.tidying = false, true
	n.catalog.Birthplaces("", lost, func(places []catalog.Birthplace, err *call.Error) {
		each := all(len(places)+1, func(err *call.Error) { l.tidyDue, l.tidying, l.tidiedAt = l.tidyDue || err != nil, false, n.mesh.Now() })
		for _, place := range places {
			n.empty(place, func(emptied bool) {
				if emptied {
					n.catalog.DropBirthplace(place, each)
				} else {
					each(call.Errorf(call.NoQuorum, "a seat is silent"))
				}
			})
		}
		each(err)
	})
}
