package moves

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// bearBesideDrain uses a name once one of its first voters is draining. A voter there, however brief, would hold the drain up.
func bearBesideDrain(s *stage.Stage, voters ...*sim.Machine) {
	s.SpareOn(voters...)
	s.SetStanding(member.Draining, s.A)
	s.Await(sim.RepairWithin, s.Weakness)
	s.Pass(time.Second)
	s.MustWriteAt(s.C, sim.ProgressWithin)
	if s.Within(200*ms, func() bool { return s.A.Disk.VoterOf(s.G.Group) != nil }) {
		s.Failf("the group was born on the node that is draining")
	}
	s.SetStanding(member.Active, s.A)
}

var _ = Stories.Tell(
	stage.Story{Name: "a spare name is used while one of its three nodes drains", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bearBesideDrain(s, s.Owner, s.A, s.B)
	}},

	stage.Story{Name: "a spare name is used while one of its five nodes drains", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bearBesideDrain(s, s.Owner, s.A, s.D, s.C, s.B)
	}},

	stage.Story{Name: "a spare name is used while one of its nodes drains and another is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.SetStanding(member.Draining, s.A)
		s.Pass(2 * time.Second)
		s.MustWriteAt(s.ByName["r1"], sim.FailOverWithin)
		s.SetStanding(member.Active, s.A)
	}},

	stage.Story{Name: "a node drains while the only holders of an unlisted group are out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		holders := s.BearUnlisted(s.SpareOn(s.A, s.D, s.C, s.ByName["r1"], s.B))
		for _, m := range holders {
			m.Crash()
		}
		s.Undo[len(s.Undo)-1]()
		s.SetStanding(member.Draining, s.A)
		s.Pass(3 * time.Second)
		for range 3 {
			s.Do(s.Owner, s.Dump())
		}
		s.SetStanding(member.Active, s.A)
	}},
)
