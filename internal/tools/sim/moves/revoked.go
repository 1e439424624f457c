package moves

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// endMoveUnseen has the owner write the config of itself, c and d, of which a and b hear nothing.
func endMoveUnseen(s *stage.Stage) {
	s.MoveUntilJoint(s.Owner, s.Owner, s.C, s.D)
	s.Within(3*time.Second, func() bool { return !s.Owner.Disk.VoterOf(s.G.Group).Header.Config.Joint() })
}

func writeOnBothSides(s *stage.Stage) {
	s.Isolate(s.Owner, s.C, s.D)
	for range 4 {
		s.Do(s.Owner, s.Put())
		s.StandAndRead(s.A)
		s.StandAndRead(s.B)
	}
	s.Heal()
	s.SettleOn(s.Owner, s.C, s.B) // three edges are no set that a planner would choose, so no search looks for one
}

var _ = Stories.Tell(
	stage.Story{Name: "most of a move's next voters go out as its joint config is written", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.MoveUntilJoint(s.Owner, s.C, s.D, sim.Pick(s.Rand, s.Owner, s.ByName["r1"]))
		s.Isolate(s.C, s.D)
		s.MustWriteAt(s.A, 2*sim.FailOverWithin)
	}, Catches: []string{"a move is never taken back"}},

	stage.Story{Name: "the owner goes out too, once the old voters have the joint config", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.MoveUntilJoint(s.B, s.C, s.D, s.ByName["r1"])
		s.Isolate(s.C, s.D)
		s.Isolate(s.Owner)
		s.MustWriteAt(s.A, 2*sim.FailOverWithin)
	}},

	stage.Story{Name: "most of a move's next voters are destroyed as it is handed to one of them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Delay(s.Owner, s.C, wire.Handoff, func() { s.MoveUntilJoint(s.Owner, s.C, s.D, s.ByName["r1"]) })
		s.Destroy(s.C)
		s.Destroy(s.D)
		s.MustWriteAt(s.A, 2*sim.FailOverWithin)
	}},

	stage.Story{Name: "most of a move's next voters are destroyed, and removed with no override", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		s.MoveUntilJoint(s.Owner, s.C, s.D, s.ByName["r1"])
		s.Destroy(s.C)
		s.Destroy(s.D)
		s.MustWriteAt(s.Owner, 8*time.Second)
		for _, m := range []*sim.Machine{s.C, s.D} {
			if refusals := s.RemoveDead(s.B, m); len(refusals) > 0 {
				s.Failf("%s isn't removed: %v", m.Name, refusals)
			}
		}
		s.AwaitGate(30*time.Second, stage.PlainStatus)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.MustHold(s.Owner, put)
		s.SetStanding(member.Active, s.C, s.D)
	}},

	// The others hold just what they do when c and d are destroyed before that. So they mustn't go on then either.
	stage.Story{Name: "a next voter takes a move over, and ends it with just one other", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.HandOverAmidMove()
		inside := func(m *sim.Machine) bool { return m == s.C || m == s.D }
		s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return inside(from) != inside(to) && !s.AmidMove(s.C) }}))
		s.Within(time.Second, func() bool { return !s.AmidMove(s.D) })
		s.MustWriteAt(s.C, sim.FailOverWithin)
		for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
			if !s.AmidMove(m) {
				s.Failf("%s has heard of the move's end", m.Name)
			}
			s.StandAndRead(m)
		}
	}},

	stage.Story{Name: "an owner ends a move, unseen by the other old voters", Kind: stage.Strict, Play: func(s *stage.Stage) {
		endMoveUnseen(s)
		writeOnBothSides(s)
	}, Catches: []string{"a move is taken back without its owner"}},

	stage.Story{Name: "an owner ends a move unseen, and an old voter takes over with promises alone from the next ones", Kind: stage.Strict, Play: func(s *stage.Stage) {
		endMoveUnseen(s)
		lifts := []func(){s.Isolate(s.Owner), s.Drop(stage.Anyone, s.C, wire.Update), s.Drop(stage.Anyone, s.D, wire.Update)}
		s.A.Campaign(s.G)
		s.Pass(200 * ms)
		for _, lift := range lifts {
			lift()
		}
		writeOnBothSides(s)
	}, Catches: []string{"a move stays revocable past any takeover"}},
)
