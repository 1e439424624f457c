package sim

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
)

// demandNoWrongTime lets a node be behind if it knows that it lacks the time.
func (s *stage) demandNoWrongTime(machines []*machine) {
	for _, m := range machines {
		if m.process != nil && (m.timeAhead() > 0 || ask(m.process, (*node.Node).SureOfTime)) {
			s.demandTime([]*machine{m}, 0)
		}
	}
}

// restartCutOffEdges restarts some edges while none can reach a regional, and demands that no guess of theirs is ahead.
func (s *stage) restartCutOffEdges(skew time.Duration, restarted []*machine, beside ...*machine) {
	s.isolate(append(beside, restarted...)...)
	setClocks(restarted, skew)
	s.cutPower(restarted, time.Second)
	s.pass(time.Second)
	for range 10 {
		s.pass(500 * ms)
		s.demandNoWrongTime(restarted)
	}
	s.heal()
	s.pass(5 * time.Second)
	s.demandTime(s.machines, 0)
}

var _ = timeStories.tell(
	story{"two cut-off edges boot with clocks that are ahead, beside one that has kept the time", strict, func(s *stage) {
		s.restartCutOffEdges(3*time.Hour, []*machine{s.owner, s.a}, s.c)
	}, nil},

	story{"an edge boots alone with its clock ahead, and knows that its time is a guess", strict, func(s *stage) {
		s.isolate(s.a)
		s.a.skew = 3 * time.Hour
		s.cutPower([]*machine{s.a}, time.Second)
		if s.pass(10 * time.Second); ask(s.a.process, (*node.Node).SureOfTime) {
			s.failf("it would refuse tokens by a time that is %v ahead", s.a.timeAhead())
		}
		s.heal()
		if s.pass(5 * time.Second); !ask(s.a.process, (*node.Node).SureOfTime) {
			s.failf("it is back, and still can't say that a token has ended")
		}
		s.demandTime(s.machines, 0)
	}, nil},

	story{"cut-off edges restart with clocks that were ahead already", strict, func(s *stage) {
		edges := s.allOf(member.Edge)
		s.pass(10 * time.Second)
		setClocks(edges, 3*time.Hour)
		s.pass(3 * time.Second)
		s.restartCutOffEdges(3*time.Hour, edges[:1+s.rand.IntN(len(edges))])
	}, nil},

	story{"the power is cut while the time is some seconds ahead of the clocks, and one then leaps", strict, func(s *stage) {
		a := s.openAuction()
		s.jump(9 * time.Second)
		s.pass(time.Second)
		s.keepsItsTime(a, func() {
			setClocks(s.machines, 0)
			s.b.skew = 3 * time.Hour
			s.cutPower(s.machines, 100*ms)
		})
		a.lastsItsTime()
		s.pass(80 * time.Second) // in which the time goes back to the clocks
		s.demandTime(s.machines, 0)
	}, []string{"clocks that the time was following have no vote"}},
)
