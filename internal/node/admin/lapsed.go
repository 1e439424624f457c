package admin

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

func (s *Service) survivors(voters []state.VoterID) []state.VoterID {
	return slices.DeleteFunc(slices.Clone(voters), s.lanes.Retired)
}

// empty reports whether the directory has been told of all that was born on some first voters.
func (s *Service) empty(function string, first []state.VoterID, done func(bool)) {
	voters := s.survivors(first)
	s.canvass(function, first, voters, func(answered func(state.VoterID) bool) {
		done(len(slices.DeleteFunc(voters, answered)) == 0)
	})
}

// lost is false of a disk that was retired empty: it can hide nothing.
func (s *Service) lost(voter state.VoterID) bool {
	return s.lanes.Retired(voter) && !s.catalog.Drained(voter)
}

func (s *Service) mostSurvive(voters []state.VoterID) bool {
	return (&state.Config{Voters: voters}).Quorum(func(voter state.VoterID) bool { return !s.lost(voter) })
}

// unused reports whether a lapsed name of some first voters can have no group that the directory lacks.
// Their word when the birthplace was dropped will do for their word now. If begun, a silent one may hold a beginning that can never commit.
func (s *Service) unused(function string, first []state.VoterID, done func(unused, begun bool)) {
	most, voters, depleted := s.mostSurvive(first), s.survivors(first), s.catalog.Depleted(first)
	s.canvass(function, first, voters, func(answered func(state.VoterID) bool) {
		if len(slices.DeleteFunc(voters, answered)) == 0 && (most || mutant.On("a minority's word shows that a name is unused")) {
			done(true, false)
			return
		}
		shut := depleted && (&state.Config{Voters: first}).Quorum(func(voter state.VoterID) bool { return answered(voter) || s.closedForGood(voter) })
		s.catalog.Cleared(first, func(cleared bool) { done(cleared || shut, !cleared && shut) })
	})
}

// Thinned reports whether a name that hasn't lapsed is better born elsewhere.
func (s *Service) Thinned(first *directory.Entry) bool {
	return first != nil && s.catalog.Thinned(first.Config.Voters)
}

// BearLapsed has a lapsed or thinned name that is unused born as a chosen one is, on firstVoters. Failing that, a thinned one keeps its voters.
// Born is called for a birth that no owner will count.
func (s *Service) BearLapsed(group state.Group, firstVoters func(state.Group) []state.VoterID, born func()) {
	function := group.Public().Function
	minted, lapsed := s.catalog.Lapsed(group)
	own, _, _ := s.catalog.FirstEntry(group)
	if !lapsed && (minted == nil || !s.Thinned(own)) || s.lapses.bearing[group] || mutant.On("lapsed name is never born") {
		return
	}
	s.lapses.bearing[group] = true
	s.unused(function, minted, func(unused, begun bool) {
		first := own
		if voters := firstVoters(group); voters != nil && (unused || mutant.On("lapsed name is born again beside a silent voter")) {
			first = &directory.Entry{Born: state.Dated(state.NewBorn(group, s.mesh.Rand), s.mesh.Links.CatalogVersion), Config: state.ConfigOf(1, voters)}
			first.Level = s.catalog.Current(function).Manifest.Level
			if begun && !mutant.On("a second birth shares its voters with the first") {
				first.Config = state.SecondBirth.FirstConfig(voters)
			}
		}
		if first == nil {
			delete(s.lapses.bearing, group)
			return
		}
		s.lanes.Consult(directory.Birth, &directory.Request{Group: group, Entry: *first, AtDefault: true}, 0, func(stored *directory.Entry, _ *call.Error) {
			if delete(s.lapses.bearing, group); stored != nil && stored.Born == first.Born && first != own {
				born()
			}
		})
	})
}

// Untidy reports whether this node has yet to drop birthplaces, which one more lost disk could otherwise take with it.
func (s *Service) Untidy() bool {
	l, ownsRoot := &s.lapses, s.lanes.OwnsResidentRoot()
	return (l.tidying || l.tidyDue) && !l.routine && s.catalog.Mints() && ownsRoot && !mutant.On("birthplace outlasts its disks")
}

// tidyBirthplaces has the root's owner begin each era, and drop the birthplaces that are spent. Or the root would grow for ever,
// and one silent node beside a lost disk would cast doubt on every list.
func (s *Service) tidyBirthplaces(now time.Duration) {
	const soon, later = 2 * time.Second, 30 * time.Second
	l := &s.lapses
	if l.tidying || now < l.tidyAt || !s.catalog.Mints() || mutant.On("birthplace outlasts its disks") {
		return
	}
	l.tidyAt = now + soon
	over := s.catalog.EraIsOver() && s.mesh.Time.Known()
	if !over && !l.tidyDue {
		return
	}
	if !s.lanes.OwnsRoot() {
		l.tidyDue = true // it may come to own it
		return
	}
	if l.tidying, l.tidyDue = true, over; over {
		s.catalog.BeginEra(func(*call.Error) { l.tidying = false })
		return
	}
	s.catalog.SpentBirthplaces(func(places []catalog.Birthplace, unread *call.Error) {
		short := unread != nil || slices.ContainsFunc(places, func(p catalog.Birthplace) bool { return slices.ContainsFunc(p.Voters, s.lost) })
		s.dropEach(places, unread, func(err *call.Error) {
			if l.tidying = false; err != nil && !l.tidyDue {
				if l.tidyDue, l.routine = true, !short; l.routine {
					l.tidyAt = s.mesh.Now() + later
				}
			}
		})
	})
}

// dropEach gives the first error, if any place is left.
func (s *Service) dropEach(places []catalog.Birthplace, err *call.Error, done func(*call.Error)) {
	const atOnce = 32
	batch := places[:min(len(places), atOnce)]
	if len(batch) == 0 {
		done(err)
		return
	}
	each := all(len(batch), func(failed *call.Error) { s.dropEach(places[len(batch):], cmp.Or(err, failed), done) })
	for _, place := range batch {
		lost := !s.mostSurvive(place.Voters) && !mutant.On("lost birthplace is forgotten")
		s.empty("", place.Voters, func(emptied bool) {
			if emptied {
				s.catalog.DropBirthplace(place, lost, each)
			} else {
				each(call.Errorf(call.NoQuorum, "a voter is silent"))
			}
		})
	}
}
