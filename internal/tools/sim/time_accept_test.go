package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
)

var _ = timeStories.tell(
	story{"the clocks are accepted after a long power cut, beside a regional that stays dead", strict, func(s *stage) {
		s.keepsMemory = false
		dead := s.byName["r3"]
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		s.pass(15 * time.Minute)
		for _, m := range s.machines {
			if m != dead {
				m.start()
			}
		}
		s.pass(progressWithin)
		s.mustWork(s.command(pick(s.rand, s.regionals("r1", "r2")...), (*node.Node).AcceptClocks))
		s.awaitClocks(s.machines, 5*time.Second)
		dead.start()
		s.awaitClocks(s.machines, 5*time.Second)
		s.jump(time.Hour) // the root has not heard of the first
		s.jump(0)
	}, []string{"only the root can end the wait for an operator"}},

	story{"a jump is accepted while one regional's clock is slow, and another regional stalls", strict, func(s *stage) {
		a := newAuction(s)
		s.keepsItsTime(a, func() {
			setClocks(s.machines, time.Minute)
			s.b.skew = -time.Hour
			resume := s.byName["r2"].pause()
			s.await(progressWithin, func() string {
				if err := s.command(s.byName["r1"], (*node.Node).AcceptClocks); err != nil {
					return err.Error()
				}
				return ""
			})
			s.pass(6 * time.Second)
			resume()
			s.pass(3 * time.Second)
		})
		s.demandTime(s.machines, time.Minute)
		s.jump(0)
	}, []string{"a jump is accepted by clocks that disagree"}},

	story{"every node restarts while one regional of four is drained and off, and another is dead", strict, func(s *stage) {
		s.keepsMemory = true
		s.withFourRegionals()
		drained := s.byName["r4"]
		s.demand("draining", func(at *node.Node, done func(*call.Error)) { at.SetStanding(drained.Name, member.Draining, done) })
		s.pass(10 * time.Second)
		for _, m := range s.machines {
			if m.crashKeeping(len(m.disk.turnEnds)); m != drained && m != s.b {
				m.start()
			}
		}
		s.awaitClocks(s.machines, 5*time.Second)
		s.nemesis.drained = drained // so that it is reinstated
	}, []string{"a drained regional's clock is missed"}},

	story{"a jump ahead is accepted while a lower bound waits for a cut-off node", bounded, func(s *stage) {
		s.mustWork(s.deployBound(5 * time.Minute))
		s.useCopy(s.c)
		s.isolate(s.c)
		for _, ahead := range []time.Duration{0, 8 * time.Minute} {
			setClocks(s.machines, ahead)
			s.acceptClocks(s.allOf(member.Regional))
			if s.deployBound(call.DefaultBound) == nil {
				s.failf("the lower bound is deployed, though a copy may go by the old one for minutes")
			}
		}
		s.heal()
		s.jump(0)
	}, []string{"a jump ends the wait for a lower bound"}},

	story{"a jump ahead is accepted during the roll call for a lower bound", bounded, func(s *stage) {
		s.mustWork(s.deployBound(5 * time.Minute))
		s.useCopy(s.c)
		s.isolate(s.c)
		passed := s.deployBound(call.DefaultBound) == nil
		setClocks(s.machines, 8*time.Minute)
		s.pass(3 * time.Second)
		s.after(s.upTo(2*time.Second), func() {
			ask(s.b.process, func(at *node.Node) bool {
				at.AcceptClocks(func(*call.Error) {})
				return true
			})
		})
		if passed || s.command(s.owner, func(at *node.Node, done func(*call.Error)) { at.PrepareBound("kv", call.DefaultBound, done) }) == nil {
			s.failf("the wait is over, though a copy may go by the old one for minutes")
		}
		s.heal()
		s.jump(0)
	}, []string{"a jump in a roll call ends the wait for a lower bound"}},

	story{"a slow call outlasts a jump back", strict, func(s *stage) {
		a := newAuction(s)
		s.jump(3 * time.Hour)
		a.beginSlowly(pick(s.rand, "now", "start"), "slow", twentySeconds)
		s.jump(0)
		s.pass(s.slowTime)
		if _, err := a.try(s.owner, "now", argument{}, time.Time{}); err != nil {
			s.failf("the group has stayed in the old time: %v", err)
		}
	}, []string{"a run outlasts an accepted jump"}},
)
