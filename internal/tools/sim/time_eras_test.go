package sim

import (
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// beforeEras founds another cluster, at a version whose headers name no era.
func (s *stage) beforeEras() *stage {
	p := calm(smallCity(city.Near, 1, 3, 4, 1))
	p.policy = placement.Static
	w := newWorld(p, rand.New(rand.NewPCG(s.rand.Uint64(), 1)), nil)
	for _, m := range w.machines {
		m.Versions.Latest = version.Second
	}
	w.found()
	return &stage{world: w, owner: w.byName["e4"], a: w.byName["e3"], b: w.byName["r3"]}
}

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
		s = s.beforeEras()
		a := newAuction(s)
		s.freeze(s.a, func() { s.pass(20 * time.Second) }, false)
		before := a.call(s.owner, "now", argument{})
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
