package copies

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAGroupThatIsLostForGoodHoldsNothingUp(t *testing.T) {
	t.Parallel()
	for _, level := range []call.Level{call.Strict, call.Bounded, call.Causal} {
		t.Run(level.String(), func(t *testing.T) {
			stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
				s.Found()
				s.G = s.AddGroup("kv", level)
				e1, e2, r4 := s.ByName["e1"], s.ByName["e2"], s.ByName["r4"]
				s.MustWriteAt(e1, sim.ProgressWithin)
				s.SettleOn(e1, e2, r4)
				e3 := s.ByName["e3"]
				if level == call.Causal {
					s.OpenFar(s.G.Group, e3)
				}
				for range 5 {
					s.Stranger().Must(stage.WithNoID(s.Put()), e3, sim.ProgressWithin)
				}
				s.RemoveTogether(e1, e2)
				s.Pass(sim.RepairWithin / 4)
				s.Await(sim.RepairWithin, func() string {
					for _, m := range s.Machines {
						if m.Process != nil && stage.Status(m).UnderStrength > 0 {
							return m.Name + " goes on repairing"
						}
					}
					return ""
				})
				s.SetStanding(member.Draining, r4, e3)
				s.Await(sim.RepairWithin, func() string {
					if status := stage.Status(r4); status.Voters != 1 || status.Remnants != 1 {
						return "r4 doesn't say what it can't hand over"
					}
					if status := stage.Status(e3); status.Voters+status.Streams+status.Remnants != 0 {
						return "a site holds something back"
					}
					return ""
				})
			})
		})
	}
}

// loseNextVoters gives up two of a move's three next voters, once its joint config has reached the owner and each follower that isn't deaf.
// The deaf are then cut off, or they would take over at once. The move can't be revoked, as after some takeovers.
func loseNextVoters(s *stage.Stage, deaf ...*sim.Machine) {
	s.SettleApart()
	next := []*sim.Machine{s.C, s.D}
	acks := s.Hold(stage.Anyone, s.Owner, wire.Ack)
	s.Voter(s.G, s.Owner, s.C, s.D)
	s.Within(time.Second, func() bool {
		return !slices.ContainsFunc(next, func(m *sim.Machine) bool {
			voter := m.Disk.VoterOf(s.G.Group)
			return voter == nil || !voter.Header.Exists()
		})
	})
	for _, m := range append(next, deaf...) {
		s.Drop(stage.Anyone, m, wire.Update)
	}
	acks()
	s.Within(time.Second, func() bool { return s.AmidMove(s.Owner) })
	stage.Amend(s.Owner, s.G.Group, func(h *state.Header) { h.Revocable = false })
	s.Pass(300 * ms)
	for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
		if joint := m.Disk.VoterOf(s.G.Group).Header.Config.Joint(); joint == slices.Contains(deaf, m) {
			s.Failf("whether %s has the joint config: %v", m.Name, joint)
		}
	}
	for _, m := range deaf {
		s.Isolate(m)
	}
	s.RemoveTogether(next...)
}

func TestAGroupThatIsLostAmidAMoveHoldsNothingUp(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
		loseNextVoters(s)
		s.MustGiveUp(s.A)
	})
}

func TestAGroupThatIsLostAmidAMoveHoldsUpNoVoterThatMissedIt(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
		loseNextVoters(s, s.ByName["e3"])
		s.Restart(s.Owner)
		for _, undo := range s.Undo {
			undo()
		}
		s.MustGiveUp(s.A)
		if s.A.Disk.VoterOf(s.G.Group).Header.Config.Joint() {
			s.Failf("the voter has caught up")
		}
	})
}

func TestAGroupIsNotLostWhileVotersThatMissedTheJointConfigCanElect(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
		loseNextVoters(s, s.ByName["e3"], s.ByName["r4"])
		for _, undo := range s.Undo {
			undo()
		}
		for _, m := range []*sim.Machine{s.Owner, s.A} {
			s.Drop(m, stage.Anyone, wire.Prepare, wire.Update)
			s.Drop(stage.Anyone, m, wire.Prepare, wire.Update)
		}
		for range 600 {
			if s.Pass(100 * ms); stage.Status(s.Owner).Remnants > 0 {
				s.Failf("the owner takes its group for lost")
			}
		}
	})
}

func TestAGroupIsNotLostByAJointConfigThatOnlyItsOwnerHas(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
		loseNextVoters(s, s.ByName["e3"], s.ByName["r4"])
		for range 300 {
			if s.Pass(100 * ms); stage.Status(s.Owner).Remnants > 0 {
				s.Failf("the owner takes its group for lost")
			}
		}
		s.Owner.Crash()
		for _, undo := range s.Undo {
			undo()
		}
		s.MustWriteAt(s.A, sim.ProgressWithin)
	})
}
