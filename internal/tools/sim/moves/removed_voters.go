package moves

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// removeBesideOutage cuts off one of an unused name's edges, and cleanly removes others. It gives the machines that are left.
func removeBesideOutage(s *stage.Stage, count int) []*sim.Machine {
	edges := s.EdgesOf(s.Spare(s.C))
	s.Pass(time.Second)
	s.Isolate(edges[0])
	s.Pass(2 * time.Second)
	for _, m := range edges[1 : 1+count] {
		mustDrain(s, m)
		s.RemoveTogether(m)
	}
	s.Pass(5 * time.Second)
	return slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return slices.Contains(edges[:1+count], m) })
}

// replaceRemoved starts a new box under the name of the one that is off.
func replaceRemoved(s *stage.Stage) *sim.Machine {
	box := s.Machines[slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return m.Process == nil })]
	s.SetStanding(member.Active, box)
	box.ReplaceDisk(sim.NewDisk())
	box.Start()
	s.Pass(sim.RepairWithin)
	return box
}

var _ = Stories.Tell(
	stage.Story{Name: "one of an unused name's edges is out, and another is removed after a drain", Kind: stage.Strict, Play: func(s *stage.Stage) {
		left := removeBesideOutage(s, 1)
		weak := func(m *sim.Machine) bool { return stage.Status(m).UnderStrength > 0 }
		if !s.Within(sim.RepairWithin, func() bool { return !slices.ContainsFunc(left, weak) }) {
			s.Failf("a node stays under strength")
		}
	}},

	stage.Story{Name: "one of an unused name's edges is out, and another is removed after a drain and replaced", Kind: stage.Strict, Play: func(s *stage.Stage) {
		left := removeBesideOutage(s, 1)
		replaceRemoved(s)
		if slices.ContainsFunc(left, func(m *sim.Machine) bool { return stage.Status(m).UnderStrength > 0 }) {
			s.Failf("a node stays under strength")
		}
	}},

	stage.Story{Name: "edges are drained and taken back, bear a name, and are given up and replaced", Kind: stage.Strict, Play: func(s *stage.Stage) {
		defer func(g *sim.TrackedGroup, groups []*sim.TrackedGroup) { s.G, s.Groups = g, groups }(s.G, s.Groups)
		s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
		voters := s.Spare(s.C)
		edges := s.EdgesOf(voters)[:len(voters)/2+1]
		for i, m := range edges {
			lift := s.Drop(stage.Anyone, edges[(i+1)%len(edges)], wire.Query) // a drain is recorded only while a birthplace names its node
			mustDrain(s, m)
			s.SetStanding(member.Active, m)
			s.Pass(5 * time.Second)
			lift()
		}
		s.Spare(s.C)
		name := s.G.Group
		s.Isolate(edges...)
		s.MustWork(s.CallAt(edges[0], stage.Invoking(name, "add", `{"key":"n","n":1}`, "")).Err)
		s.RemoveTogether(edges...)
		for _, m := range edges {
			m.ReplaceDisk(sim.NewDisk())
		}
		s.Reinstate(edges...)
		s.Pass(2 * time.Second)
		for range 3 {
			if reply := s.CallAt(s.B, stage.Invoking(name, "dump", "{}", "")); reply.Err == nil {
				s.Failf("it begins again, as %s", reply.Result)
			}
		}
	}, Catches: []string{"an undone drain counts at a removal"}},
)
