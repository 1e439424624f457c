package clocks

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// demandNoWrongTime lets a node be behind if it knows that it lacks the time.
func demandNoWrongTime(s *stage.Stage, machines []*sim.Machine) {
	for _, m := range machines {
		if m.Process != nil && (m.TimeAhead() > 0 || sim.Ask(m.Process, (*node.Node).SureOfTime)) {
			s.DemandTime([]*sim.Machine{m}, 0)
		}
	}
}

// restartCutOffEdges restarts some edges while none can reach a regional, and demands that no guess of theirs is ahead.
func restartCutOffEdges(s *stage.Stage, skew time.Duration, restarted []*sim.Machine, beside ...*sim.Machine) {
	s.Isolate(append(beside, restarted...)...)
	sim.SetClocks(restarted, skew)
	s.CutPower(restarted, time.Second)
	s.Pass(time.Second)
	for range 10 {
		s.Pass(500 * ms)
		demandNoWrongTime(s, restarted)
	}
	s.Heal()
	s.Pass(5 * time.Second)
	s.DemandTime(s.Machines, 0)
}

var _ = Stories.Tell(
	stage.Story{Name: "two cut-off edges boot with clocks that are ahead, beside one that has kept the time", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartCutOffEdges(s, 3*time.Hour, []*sim.Machine{s.Owner, s.A}, s.C)
	}},

	stage.Story{Name: "an edge boots alone with its clock ahead, and knows that its time is a guess", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.A)
		s.A.Skew = 3 * time.Hour
		s.CutPower([]*sim.Machine{s.A}, time.Second)
		if s.Pass(10 * time.Second); sim.Ask(s.A.Process, (*node.Node).SureOfTime) {
			s.Failf("it would refuse tokens by a time that is %v ahead", s.A.TimeAhead())
		}
		s.Heal()
		if s.Pass(5 * time.Second); !sim.Ask(s.A.Process, (*node.Node).SureOfTime) {
			s.Failf("it is back, and still can't say that a token has ended")
		}
		s.DemandTime(s.Machines, 0)
	}},

	stage.Story{Name: "cut-off edges restart with clocks that were ahead already", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := s.AllOf(member.Edge)
		s.Pass(10 * time.Second)
		sim.SetClocks(edges, 3*time.Hour)
		s.Pass(3 * time.Second)
		restartCutOffEdges(s, 3*time.Hour, edges[:1+s.Rand.IntN(len(edges))])
	}},

	stage.Story{Name: "the power is cut while the time is some seconds ahead of the clocks, and one then leaps", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		s.Jump(9 * time.Second)
		s.Pass(time.Second)
		s.KeepsItsTime(a, func() {
			sim.SetClocks(s.Machines, 0)
			s.B.Skew = 3 * time.Hour
			s.CutPower(s.Machines, 100*ms)
		})
		a.LastsItsTime()
		s.Pass(80 * time.Second) // in which the time goes back to the clocks
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"clocks that the time was following have no vote"}},
)
