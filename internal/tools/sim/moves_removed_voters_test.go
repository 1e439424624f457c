package sim

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// removeBesideOutage cuts off one of an unused name's edges, and cleanly removes others. It gives the machines that are left.
func (s *stage) removeBesideOutage(count int) []*machine {
	edges := s.edgesOf(s.spare(s.c))
	s.pass(time.Second)
	s.isolate(edges[0])
	s.pass(2 * time.Second)
	for _, m := range edges[1 : 1+count] {
		s.mustDrain(m)
		s.removeTogether(m)
	}
	s.pass(5 * time.Second)
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(edges[:1+count], m) })
}

// replaceRemoved starts a new box under the name of the one that is off.
func (s *stage) replaceRemoved() *machine {
	box := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.process == nil })]
	s.setStanding(member.Active, box)
	box.replaceDisk(newDisk())
	box.start()
	s.pass(repairWithin)
	return box
}

var _ = movesStories.tell(
	story{"one of an unused name's edges is out, and another is removed after a drain", strict, func(s *stage) {
		left := s.removeBesideOutage(1)
		weak := func(m *machine) bool { return m.status().UnderStrength > 0 }
		if !s.within(repairWithin, func() bool { return !slices.ContainsFunc(left, weak) }) {
			s.failf("a node stays under strength")
		}
	}, nil},

	story{"one of an unused name's edges is out, and another is removed after a drain and replaced", strict, func(s *stage) {
		left := s.removeBesideOutage(1)
		s.replaceRemoved()
		if slices.ContainsFunc(left, func(m *machine) bool { return m.status().UnderStrength > 0 }) {
			s.failf("a node stays under strength")
		}
	}, nil},

	story{"edges are drained and taken back, bear a name, and are given up and replaced", strict, func(s *stage) {
		defer func(g *group, groups []*group) { s.g, s.groups = g, groups }(s.g, s.groups)
		s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
		voters := s.spare(s.c)
		edges := s.edgesOf(voters)[:len(voters)/2+1]
		for i, m := range edges {
			lift := s.drop(anyone, edges[(i+1)%len(edges)], wire.Query) // a drain is recorded only while a birthplace names its node
			s.mustDrain(m)
			s.setStanding(member.Active, m)
			s.pass(5 * time.Second)
			lift()
		}
		s.spare(s.c)
		name := s.g.Group
		s.isolate(edges...)
		s.mustWork(s.callAt(edges[0], invoking(name, "add", `{"key":"n","n":1}`, "")).Err)
		s.removeTogether(edges...)
		for _, m := range edges {
			m.replaceDisk(newDisk())
		}
		s.reinstate(edges...)
		s.pass(2 * time.Second)
		for range 3 {
			if reply := s.callAt(s.b, invoking(name, "dump", "{}", "")); reply.Err == nil {
				s.failf("it begins again, as %s", reply.Result)
			}
		}
	}, []string{"an undone drain counts at a removal"}},
)
