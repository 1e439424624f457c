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

// A minted name lapses when its first voters or its level will no longer do. Those voters bear no unlisted group once they know that,
// so when each that survives has entered the ones that it holds, a miss in the directory shows that the name is unused.
// But only if they are a majority, or were when the birthplace was dropped. Otherwise a group may have been lost with the rest.
type lapses struct {
	bearing map[state.Group]bool
	tidyDue bool // a birthplace may be spent
	tidying bool
	routine bool // the last attempt left only birthplaces that have lost no disk
	tidyAt  time.Duration
}

func (n *Node) survivors(voters []state.VoterID) []state.VoterID {
	return slices.DeleteFunc(slices.Clone(voters), n.anyLane().Table.Retired)
}

// empty reports whether the directory has been told of all that was born on some first voters.
func (n *Node) empty(function string, first []state.VoterID, done func(bool)) {
	voters := n.survivors(first)
	n.canvass(function, first, voters, func(answered func(state.VoterID) bool) {
		done(len(slices.DeleteFunc(voters, answered)) == 0)
	})
}

// lost is false of a disk that was retired empty: it can hide nothing.
func (n *Node) lost(voter state.VoterID) bool {
	return n.anyLane().Table.Retired(voter) && !n.catalog.Drained(voter)
}

func (n *Node) mostSurvive(voters []state.VoterID) bool {
	return (&state.Config{Voters: voters}).Quorum(func(voter state.VoterID) bool { return !n.lost(voter) })
}

// unused reports whether a lapsed name of some first voters can have no group that the directory lacks.
// Their word when the birthplace was dropped will do for their word now. If begun, a silent one may hold a beginning that can never commit.
func (n *Node) unused(function string, first []state.VoterID, done func(unused, begun bool)) {
	most, voters, fenced := n.mostSurvive(first), n.survivors(first), n.catalog.Fenced(first)
	n.canvass(function, first, voters, func(answered func(state.VoterID) bool) {
		if len(slices.DeleteFunc(voters, answered)) == 0 && (most || mutant.On("a minority's word shows that a name is unused")) {
			done(true, false)
			return
		}
		shut := fenced && (&state.Config{Voters: first}).Quorum(func(voter state.VoterID) bool { return answered(voter) || n.closedForGood(voter) })
		n.catalog.Cleared(first, func(cleared bool) { done(cleared || shut, !cleared && shut) })
	})
}

// thinned reports whether a name that hasn't lapsed is better born elsewhere.
func (n *Node) thinned(first *directory.Entry) bool {
	return first != nil && n.catalog.Thinned(first.Config.Voters)
}

// Missing implements route.Places. A lapsed or thinned name that is unused is born as a chosen one is. Failing that, a thinned one keeps its voters.
func (p places) Missing(group state.Group) { p.lane().Outside(func() { p.bearLapsed(group) }) }

func (p places) bearLapsed(group state.Group) {
	function := group.Public().Function
	minted, lapsed := p.catalog.Lapsed(group)
	own, _, _ := p.catalog.FirstEntry(group)
	if !lapsed && (minted == nil || !p.thinned(own)) || p.lapses.bearing[group] || mutant.On("lapsed name is never born") {
		return
	}
	p.lapses.bearing[group] = true
	p.unused(function, minted, func(unused, begun bool) {
		first := own
		if voters := p.FirstVoters(group); voters != nil && (unused || mutant.On("lapsed name is born again beside a silent voter")) {
			first = &directory.Entry{Born: state.Dated(state.NewBorn(group, p.mesh.Rand), p.mesh.Links.CatalogVersion), Config: state.Config{Number: 1, Voters: voters}}
			first.Level = p.catalog.Current(function).Manifest.Level
			if begun && !mutant.On("a second birth shares its voters with the first") {
				first.Config = state.SecondBirth.FirstConfig(voters)
			}
		}
		if first == nil {
			delete(p.lapses.bearing, group)
			return
		}
		p.consult(directory.Birth, &directory.Request{Group: group, Entry: *first, AtDefault: true}, 0, func(stored *directory.Entry, _ *call.Error) {
			if delete(p.lapses.bearing, group); stored != nil && stored.Born == first.Born && first != own { // whose owner counts it
				p.lane().Router.Births++
			}
		})
	})
}

// diskLeaves follows the loss or the drain of any disk.
func (l *lapses) diskLeaves() { l.tidyDue, l.routine, l.tidyAt = true, false, 0 }

// untidy reports whether this node has yet to drop birthplaces, which one more lost disk could otherwise take with it.
func (n *Node) untidy() bool {
	l, root := &n.lapses, n.laneOf(directory.Root).Table.Resident(directory.Root)
	return (l.tidying || l.tidyDue) && !l.routine && n.catalog.Mints() && root != nil && root.Owns() && !mutant.On("birthplace outlasts its disks")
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
	if root := n.laneOf(directory.Root).Table.Get(directory.Root); root == nil || !root.Owns() {
		l.tidyDue = true // it may come to own it
		return
	}
	if l.tidying, l.tidyDue = true, over; over {
		n.catalog.BeginEra(func(*call.Error) { l.tidying = false })
		return
	}
	n.catalog.SpentBirthplaces(func(places []catalog.Birthplace, unread *call.Error) {
		short := unread != nil || slices.ContainsFunc(places, func(p catalog.Birthplace) bool { return slices.ContainsFunc(p.Voters, n.lost) })
		n.dropEach(places, unread, func(err *call.Error) {
			if l.tidying = false; err != nil && !l.tidyDue {
				if l.tidyDue, l.routine = true, !short; l.routine {
					l.tidyAt = n.mesh.Now() + later
				}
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
		lost := !n.mostSurvive(place.Voters) && !mutant.On("lost birthplace is forgotten")
		n.empty("", place.Voters, func(emptied bool) {
			if emptied {
				n.catalog.DropBirthplace(place, lost, each)
			} else {
				each(call.Errorf(call.NoQuorum, "a voter is silent"))
			}
		})
	}
}
