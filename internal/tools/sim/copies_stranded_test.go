package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func TestAGroupThatIsLostForGoodHoldsNothingUp(t *testing.T) {
	t.Parallel()
	for _, level := range []call.Level{call.Strict, call.Bounded, call.Causal} {
		t.Run(level.String(), func(t *testing.T) {
			playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
				s.found()
				s.g = s.addGroup("kv", level)
				e1, e2, r4 := s.byName["e1"], s.byName["e2"], s.byName["r4"]
				s.mustWriteAt(e1, progressWithin)
				s.settleOn(e1, e2, r4)
				e3 := s.byName["e3"]
				if level == call.Causal {
					s.openFar(s.g.Group, e3)
				}
				for range 5 {
					s.stranger().must(withNoID(s.put()), e3, progressWithin)
				}
				s.removeTogether(e1, e2)
				s.pass(repairWithin / 4)
				s.await(repairWithin, func() string {
					for _, m := range s.machines {
						if m.process != nil && m.status().UnderStrength > 0 {
							return m.Name + " goes on repairing"
						}
					}
					return ""
				})
				s.setStanding(member.Draining, r4, e3)
				s.await(repairWithin, func() string {
					if status := r4.status(); status.Voters != 1 || status.Remnants != 1 {
						return "r4 doesn't say what it can't hand over"
					}
					if status := e3.status(); status.Voters+status.Streams+status.Remnants != 0 {
						return "a site holds something back"
					}
					return ""
				})
			})
		})
	}
}

// settleApart founds a cluster, with a group on nodes that the root can spare.
func (s *stage) settleApart() {
	s.found()
	s.g = s.addGroup("kv", call.Strict)
	s.owner, s.a, s.b, s.c, s.d = s.byName["e4"], s.byName["e3"], s.byName["r4"], s.byName["e1"], s.byName["e2"]
	s.mustWriteAt(s.owner, progressWithin)
	s.settleOn(s.owner, s.a, s.b)
	s.pass(2 * time.Second)
}

// loseNextVoters gives up two of a move's three next voters, once its joint config has reached the owner and each follower that isn't deaf.
// The deaf are then cut off, or they would take over at once. The move can't be revoked, as after some takeovers.
func (s *stage) loseNextVoters(deaf ...*machine) {
	s.settleApart()
	next := []*machine{s.c, s.d}
	acks := s.hold(anyone, s.owner, wire.Ack)
	s.voter(s.g, s.owner, s.c, s.d)
	s.within(time.Second, func() bool {
		return !slices.ContainsFunc(next, func(m *machine) bool {
			voter := m.disk.voterOf(s.g.Group)
			return voter == nil || !voter.Header.Exists()
		})
	})
	for _, m := range append(next, deaf...) {
		s.drop(anyone, m, wire.Update)
	}
	acks()
	s.within(time.Second, func() bool { return s.amidMove(s.owner) })
	s.owner.amend(s.g.Group, func(h *state.Header) { h.Revocable = false })
	s.pass(300 * ms)
	for _, m := range []*machine{s.owner, s.a, s.b} {
		if joint := m.disk.voterOf(s.g.Group).Header.Config.Joint(); joint == slices.Contains(deaf, m) {
			s.failf("whether %s has the joint config: %v", m.Name, joint)
		}
	}
	for _, m := range deaf {
		s.isolate(m)
	}
	s.removeTogether(next...)
}

// mustGiveUp demands that the group is named as lost, and holds up neither repairs nor a drain.
func (s *stage) mustGiveUp(drained *machine) {
	s.pass(repairWithin)
	named := false
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		status := m.status()
		if status.UnderStrength > 0 {
			s.failf("%s goes on repairing: %+v", m.Name, status)
		}
		named = named || slices.Contains(status.SomeStranded, s.g.String())
	}
	if !named {
		s.failf("the group isn't named as lost")
	}
	s.setStanding(member.Draining, drained)
	s.await(repairWithin, func() string {
		if status := drained.status(); status.Voters != 1 || status.Remnants != 1 || status.UnderStrength > 0 {
			return drained.Name + " doesn't say what it can't hand over"
		}
		return ""
	})
}

func TestAGroupThatIsLostAmidAMoveHoldsNothingUp(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
		s.loseNextVoters()
		s.mustGiveUp(s.a)
	})
}

func TestAGroupThatIsLostAmidAMoveHoldsUpNoVoterThatMissedIt(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
		s.loseNextVoters(s.byName["e3"])
		s.restart(s.owner)
		for _, undo := range s.undo {
			undo()
		}
		s.mustGiveUp(s.a)
		if s.a.disk.voterOf(s.g.Group).Header.Config.Joint() {
			s.failf("the voter has caught up")
		}
	})
}

func TestAGroupIsNotLostWhileVotersThatMissedTheJointConfigCanElect(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
		s.loseNextVoters(s.byName["e3"], s.byName["r4"])
		for _, undo := range s.undo {
			undo()
		}
		for _, m := range []*machine{s.owner, s.a} {
			s.drop(m, anyone, wire.Prepare, wire.Update)
			s.drop(anyone, m, wire.Prepare, wire.Update)
		}
		for range 600 {
			if s.pass(100 * ms); s.owner.status().Remnants > 0 {
				s.failf("the owner takes its group for lost")
			}
		}
	})
}

func TestAGroupIsNotLostByAJointConfigThatOnlyItsOwnerHas(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
		s.loseNextVoters(s.byName["e3"], s.byName["r4"])
		for range 300 {
			if s.pass(100 * ms); s.owner.status().Remnants > 0 {
				s.failf("the owner takes its group for lost")
			}
		}
		s.owner.crash()
		for _, undo := range s.undo {
			undo()
		}
		s.mustWriteAt(s.a, progressWithin)
	})
}

var _ = copiesStories.tell(story{"a group leaves two disks that are then lost, before the directory has heard of the move", strict, func(s *stage) {
	s.drop(anyone, s.b, wire.Update)
	s.drop(anyone, anyone, wire.Consultation)
	s.voter(s.g, s.c, s.d, s.byName["r2"])
	s.pass(2 * time.Second)
	s.drop(s.c, anyone, wire.Call) // by which it would tell the directory in the end
	s.loseForGood(s.owner, s.a)
	s.await(repairWithin, func() string {
		if !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.status().Stranded > 0 }) {
			return "no node takes the group for lost"
		}
		return ""
	})
}, []string{"a group that was found lost stays so"}})
