package sim

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// demandLag holds some nodes to a time that is not ahead, and that they know to be behind the clocks by as much as it is.
func (s *stage) demandLag(machines []*machine) {
	for _, m := range machines {
		if m.process == nil {
			continue
		}
		if lag := ask(m.process, (*node.Node).Lag); !ask(m.process, (*node.Node).SureOfTime) || m.timeAhead() > time.Second || (m.timeAhead()+lag).Abs() > timesAgreeWithin {
			s.failf("%s goes by a time that is %v ahead, and says that it lags by %v, or doubts it: %q", m.Name, m.timeAhead(), lag, m.status().TimeDoubt)
		}
	}
}

// demandNoLead is demandLag for a cluster in which no time has most regionals' clocks.
func (s *stage) demandNoLead(machines []*machine) {
	s.awaitOneTime(machines)
	for _, m := range machines {
		if !ask(m.process, (*node.Node).SureOfTime) || m.timeAhead() > time.Second {
			s.failf("%s goes by a time that is %v ahead, or doubts it: %q", m.Name, m.timeAhead(), m.status().TimeDoubt)
		}
	}
}

func (s *stage) allBut(spared ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(spared, m) })
}

// lasts sets a key, and demands that it is there until its last seconds, whatever happens meanwhile.
func (a auction) lasts(length time.Duration, meanwhile func()) {
	began := a.now
	a.call(a.b, "start", argument{Lat: length.Milliseconds()})
	meanwhile()
	if a.pass(began + length - timesAgreeWithin - a.now); !a.call(a.b, "look", argument{}).Open {
		a.failf("a key of %v has ended after %v", length, a.now-began)
	}
}

func (s *stage) demandTokensByTrueTime(machines []*machine, mayRefuseAll bool) {
	for _, m := range machines {
		if m.process == nil {
			continue
		}
		if none := m.timeOfTokens().IsZero(); none && !mayRefuseAll {
			s.failf("%s takes no token", m.Name)
		} else if !none && m.tokensAreLate() > timesAgreeWithin {
			s.failf("at %s a token would outlive its end by %v", m.Name, m.tokensAreLate())
		}
	}
}

var _ = timeStories.tell(
	story{"every machine boots into clocks that are minutes ahead", strict, func(s *stage) {
		s.keepsMemory = false
		newAuction(s).lasts(90*time.Second, func() {
			setClocks(pick(s.rand, s.machines, s.regionals("r1", "r2")), between(s.rand, 2*time.Minute, 9*time.Minute))
			s.cutPower(s.machines, time.Second)
		})
		s.jump(0)
	}, []string{"the clocks date a short stop", "the time catches up by an eighth"}},

	story{"the power is cut for some seconds, and the time catches up with no operator", strict, func(s *stage) {
		s.keepsMemory = false
		a := newAuction(s)
		s.cutPower(s.machines, 8*time.Second)
		s.pass(5 * time.Second)
		s.demandLag(s.machines)
		s.demandTokensByTrueTime(s.machines, false)
		if _, err := a.try(s.c, "start", twentySeconds, epoch.Add(s.now)); err != nil {
			s.failf("a caller that goes by its own clock is refused: %v", err)
		}
		lag := -s.b.timeAhead()
		s.awaitClocks(s.machines, service.CatchUpAfter+lag*service.CatchUpPace+time.Minute)
	}, []string{"the time never catches up"}},

	onSquare("a caller that goes by its own clock writes a local key while the time lags", func(q square) {
		q.keepsMemory = false
		q.cutPower(q.machines, time.Minute)
		q.pass(10 * time.Second)
		q.demandLag(q.machines)
		q.set(q.at(q.owner, "ann"), yes)
	}, "a right clock's ID is too far ahead of a time that lags"),

	story{"the power is cut again while the time lags", strict, func(s *stage) {
		s.keepsMemory = false
		s.cutPower(s.machines, 2*time.Minute)
		s.pass(12 * time.Second)
		s.keepsMemory = s.chance(0.5)
		s.cutPower(s.machines, 20*time.Second)
		s.pass(5 * time.Second)
		s.demandLag(s.machines)
		s.demandTokensByTrueTime(s.machines, false)
	}, []string{"clocks that the time was catching up with have no vote"}},

	story{"every process is down for a minute, on machines that run on", strict, func(s *stage) {
		s.keepsMemory = true
		s.pass(3 * time.Second)
		s.cutPower(s.machines, time.Minute)
		s.pass(5 * time.Second)
		s.demandTime(s.machines, 0)
	}, []string{"a restart of every process leaves a lag"}},

	story{"the regionals boot, and reach the edges that ran on only a while later", strict, func(s *stage) {
		s.keepsMemory = false
		rejoin := s.isolate(s.allOf(member.Edge)...)
		s.cutPower(s.allOf(member.Regional), 40*time.Second)
		s.pass(between(s.rand, 5*time.Second, 20*time.Second))
		rejoin()
		s.pass(5 * time.Second)
		s.demandTime(s.machines, 0)
	}, []string{"the regionals go on without the edges' word"}},

	story{"edges that ran through a power cut return after the time has gone on without them", strict, func(s *stage) {
		s.keepsMemory = false
		a, away := newAuction(s), pick(s.rand, s.allOf(member.Edge), []*machine{s.c, s.d})
		s.demand("move", moving(a.name, s.b))
		s.await(progressWithin, func() string {
			s.b.process.post(func() { s.b.process.node.Reconfigure(a.name, []string{"r1", "r2", "r3"}) })
			if s.pass(time.Second); s.byName["r1"].disk.voterOf(a.name) == nil || s.byName["r2"].disk.voterOf(a.name) == nil {
				return "the group doesn't move"
			}
			return ""
		})
		s.pass(3 * time.Second)
		rejoin := s.isolate(away...)
		s.cutPower(s.allBut(away...), 25*time.Second)
		s.pass(40 * time.Second)
		a.lasts(45*time.Second, func() {
			hear := s.drop(anyone, anyone, wire.Pong) // so that only the others' probes can tell them
			if rejoin(); s.chance(0.5) {
				hear = s.once(hear)
				hear()
			}
			defer hear()
			s.pass(6 * time.Second)
			for _, m := range away {
				if ask(m.process, (*node.Node).SureOfTime) && m.timeAhead()-s.b.timeAhead() > timesAgreeWithin {
					s.failf("%s is back, and goes by a time that is %v ahead of the cluster's", m.Name, m.timeAhead()-s.b.timeAhead())
				}
			}
		})
		s.demandLag(s.machines)
	}, []string{"a time that lags leaps to that of edges which return", "a node that ran through a stop stays sure of its time"}},

	story{"the clocks miss a power cut, and are set later", strict, func(s *stage) {
		const stop = 30 * time.Second
		s.keepsMemory = false
		off := s.allBut(pick(s.rand, nil, s.c))
		for _, m := range off {
			m.crashKeeping(0)
		}
		s.pass(stop)
		setClocks(off, -stop)
		s.heal()
		s.pass(time.Second)
		for range 20 {
			s.pass(500 * ms)
			s.demandTokensByTrueTime(s.machines, true)
		}
		setClocks(off, 0)
		s.pass(stop + 5*time.Second) // in which the time of an edge that ran on stands still
		s.demandLag(s.machines)
		s.demandTokensByTrueTime(s.machines, false)
	}, []string{"tokens go by clocks that missed the stop"}},

	story{"the regionals and half of the edges are frozen, and a key is set before their dates are", strict, func(s *stage) {
		a, frozen := newAuction(s), s.allBut(s.c, s.d)
		s.demand("move", moving(a.name, s.b))
		s.freezeTogether(frozen)
		for _, m := range []*machine{s.c, s.d} { // or they would give up their time at once
			s.after(5*time.Second, s.drop(anyone, m, wire.Pong))
		}
		s.pass(s.upTo(2 * time.Second))
		began := s.now
		_, err := a.try(s.b, "start", twentySeconds, time.Time{})
		setClocks(s.machines, 0)
		if s.pass(began + 15*time.Second - s.now); err == nil && !a.call(s.b, "look", argument{}).Open {
			s.failf("a key of twenty seconds has ended after fifteen")
		}
		if s.pass(25 * time.Second); err == nil {
			s.demandLag(s.machines)
		}
	}, []string{"regionals that were frozen leap when their dates are set"}},

	story{"the regionals boot quickly, one after another", strict, func(s *stage) {
		s.keepsMemory = false
		for _, m := range s.allOf(member.Regional) {
			s.cutPower([]*machine{m}, 100*ms)
			s.pass(4 * time.Second)
		}
		s.demandTokensByTrueTime(s.machines, false)
	}, []string{"a quick boot of some regionals stops the tokens"}},
)
