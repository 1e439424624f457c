package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

var _ = timeStories.tell(
	story{"a group has seen a time that no node keeps any more", strict, func(s *stage) {
		a := newAuction(s)
		s.owner.leap(7 * time.Second)
		s.keepsItsTime(a, func() { s.demand("move", moving(a.name, s.a)) })
		s.jump(0)
	}, []string{"a group goes back with no operator"}},

	story{"a group that has gone back moves to a node that has yet to hear of the jump", strict, func(s *stage) {
		a := newAuction(s)
		s.jump(time.Hour)
		a.call(s.owner, "now", argument{})
		s.drop(anyone, s.a, wire.Changes)
		for _, m := range s.allOf(member.Regional) {
			s.drop(m, s.a, wire.Pong)
		}
		setClocks(s.machines, 0)
		if err := s.command(s.b, (*node.Node).AcceptClocks); err != nil {
			s.failf("accepting the clocks fails: %v", err)
		}
		s.pass(4 * time.Second)
		a.call(s.owner, "start", tenMinutes)
		s.a.campaign(&group{Group: a.name, level: call.Strict})
		s.pass(100 * ms)
		a.mustNotEnd(s.a)
	}, []string{"a node that has missed a jump serves the groups that have made it"}},

	story{"a group with no era moves to a node that has been frozen, and later goes back with the clocks", strict, func(s *stage) {
		a := newAuction(s)
		s.freeze(s.a, func() { s.pass(20 * time.Second) }, false)
		before := a.call(s.owner, "now", argument{})
		s.owner.amend(a.name, func(h *state.Header) { h.TimeEra = 0 })
		s.pass(300 * ms)
		hear := s.drop(anyone, s.a, wire.Pong)
		s.a.campaign(&group{Group: a.name, level: call.Strict})
		s.pass(20 * ms)
		if after, err := a.try(s.a, "now", argument{}, untold); err == nil && after.Now < before.Now {
			s.failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		hear()
		s.jump(-time.Hour)
		a.call(s.a, "now", argument{})
	}, []string{"a group goes back unasked"}},
)
