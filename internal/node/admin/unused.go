package admin

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
)

// refuseUnused gives NotFound for a minted name that has no group. Any call would begin one, since it can't take a miss in the directory for absence.
func (s *Service) refuseUnused(name call.Group, done func(*call.Error)) {
	group := state.GroupOf(name)
	birth, shaped := minted.Parse(group)
	if !shaped || s.lanes.KnowsRoute(group) {
		done(nil)
		return
	}
	unlessListed := func(otherwise func()) {
		s.lanes.Consult(directory.Get, &directory.Request{Group: group}, call.DefaultTimeout, func(entry *directory.Entry, err *call.Error) {
			if entry == nil && err == nil {
				otherwise()
			} else {
				done(err)
			}
		})
	}
	conclude := func(allEntered bool) {
		if allEntered {
			unlessListed(func() { done(call.Errorf(call.NotFound, "there is no group %q: its name is unused", name)) })
		} else {
			done(call.Errorf(call.NoQuorum, "too few of the nodes that %q was minted for have said whether it is used", name))
		}
	}
	unlessListed(func() {
		if first, _, unsure := s.catalog.FirstEntry(group); first != nil {
			s.canvass(name.Function, birth.Voters, s.survivors(birth.Voters), func(answered func(state.VoterID) bool) { conclude(first.Config.Quorum(answered)) })
		} else if _, lapsed := s.catalog.Lapsed(group); lapsed {
			s.unused(name.Function, birth.Voters, func(unused, _ bool) { conclude(unused) })
		} else { // it is a chosen name, unless this node lacks the key
			done(unsure)
		}
	})
}
