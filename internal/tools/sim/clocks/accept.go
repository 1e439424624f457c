package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "the clocks are accepted after a long power cut, beside a regional that stays dead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		dead := s.ByName["r3"]
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		s.Pass(15 * time.Minute)
		for _, m := range s.Machines {
			if m != dead {
				m.Start()
			}
		}
		s.Pass(sim.ProgressWithin)
		s.MustWork(s.Command(sim.Pick(s.Rand, s.Regionals("r1", "r2")...), (*node.Node).AcceptClocks))
		s.AwaitClocks(s.Machines, 5*time.Second)
		dead.Start()
		s.AwaitClocks(s.Machines, 5*time.Second)
		s.Jump(time.Hour) // the root has not heard of the first
		s.Jump(0)
	}, Catches: []string{"only the root can end the wait for an operator"}},

	stage.Story{Name: "a jump is accepted while one regional's clock is slow, and another regional stalls", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.KeepsItsTime(a, func() {
			sim.SetClocks(s.Machines, time.Minute)
			s.B.Skew = -time.Hour
			resume := s.ByName["r2"].Pause()
			s.Await(sim.ProgressWithin, func() string {
				if err := s.Command(s.ByName["r1"], (*node.Node).AcceptClocks); err != nil {
					return err.Error()
				}
				return ""
			})
			s.Pass(6 * time.Second)
			resume()
			s.Pass(3 * time.Second)
		})
		s.DemandTime(s.Machines, time.Minute)
		s.Jump(0)
	}, Catches: []string{"a jump is accepted by clocks that disagree"}},

	stage.Story{Name: "every node restarts while one regional of four is drained and off, and another is dead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		s.WithFourRegionals()
		drained := s.ByName["r4"]
		s.Demand("draining", func(at *node.Node, done func(*call.Error)) { at.SetStanding(drained.Name, member.Draining, done) })
		s.Pass(10 * time.Second)
		for _, m := range s.Machines {
			m.CrashKeeping(len(m.Disk.TurnEnds))
		}
		s.Pass(3 * time.Second) // which only their clocks can tell
		for _, m := range s.Machines {
			if m != drained && m != s.B {
				m.Start()
			}
		}
		s.AwaitClocks(s.Machines, 5*time.Second)
		s.Nemesis.Drained = drained // so that it is reinstated
	}, Catches: []string{"a drained regional's clock is missed"}},

	stage.Story{Name: "a jump ahead is accepted while a lower bound waits for a cut-off node", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(5 * time.Minute))
		s.UseCopy(s.C)
		s.Isolate(s.C)
		for _, ahead := range []time.Duration{0, 8 * time.Minute} {
			sim.SetClocks(s.Machines, ahead)
			s.AcceptClocks(s.AllOf(member.Regional))
			if s.DeployBound(call.DefaultBound) == nil {
				s.Failf("the lower bound is deployed, though a copy may go by the old one for minutes")
			}
		}
		s.Heal()
		s.Jump(0)
	}, Catches: []string{"a jump ends the wait for a lower bound"}},

	stage.Story{Name: "a jump ahead is accepted during the roll call for a lower bound", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(5 * time.Minute))
		s.UseCopy(s.C)
		s.Isolate(s.C)
		passed := s.DeployBound(call.DefaultBound) == nil
		sim.SetClocks(s.Machines, 8*time.Minute)
		s.Pass(3 * time.Second)
		s.After(s.UpTo(2*time.Second), func() {
			sim.Ask(s.B.Process, func(at *node.Node) bool {
				at.AcceptClocks(func(*call.Error) {})
				return true
			})
		})
		if passed || s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) { at.PrepareBound("kv", call.DefaultBound, done) }) == nil {
			s.Failf("the wait is over, though a copy may go by the old one for minutes")
		}
		s.Heal()
		s.Jump(0)
	}, Catches: []string{"a jump in a roll call ends the wait for a lower bound"}},

	stage.Story{Name: "a slow call outlasts a jump back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Jump(3 * time.Hour)
		beginSlowly(a, sim.Pick(s.Rand, "now", "start"), "slow", twentySeconds)
		s.Jump(0)
		s.Pass(s.SlowTime)
		if _, err := a.Try(s.Owner, "now", sim.Argument{}, time.Time{}); err != nil {
			s.Failf("the group has stayed in the old time: %v", err)
		}
	}, Catches: []string{"a run outlasts an accepted jump"}},
)
