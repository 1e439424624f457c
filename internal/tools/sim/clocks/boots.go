package clocks

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func allBut(s *stage.Stage, spared ...*sim.Machine) []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return slices.Contains(spared, m) })
}

// lasts sets a key, and demands that it is there until its last seconds, whatever happens meanwhile.
func lasts(a stage.Auction, length time.Duration, meanwhile func()) {
	began := a.Now
	a.Call(a.B, "start", sim.Argument{Lat: length.Milliseconds()})
	meanwhile()
	if a.Pass(began + length - sim.TimesAgreeWithin - a.Now); !a.Call(a.B, "look", sim.Argument{}).Open {
		a.Failf("a key of %v has ended after %v", length, a.Now-began)
	}
}

func demandTokensByTrueTime(s *stage.Stage, machines []*sim.Machine, mayRefuseAll bool) {
	for _, m := range machines {
		if m.Process == nil {
			continue
		}
		if none := m.TimeOfTokens().IsZero(); none && !mayRefuseAll {
			s.Failf("%s takes no token", m.Name)
		} else if !none && tokensAreLate(m) > sim.TimesAgreeWithin {
			s.Failf("at %s a token would outlive its end by %v", m.Name, tokensAreLate(m))
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "every machine boots into clocks that are minutes ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		lasts(stage.NewAuction(s), 90*time.Second, func() {
			sim.SetClocks(sim.Pick(s.Rand, s.Machines, s.Regionals("r1", "r2")), sim.Between(s.Rand, 2*time.Minute, 9*time.Minute))
			s.CutPower(s.Machines, time.Second)
		})
		s.Jump(0)
	}, Catches: []string{"the clocks date a short stop", "the time catches up by an eighth"}},

	stage.Story{Name: "the power is cut for some seconds, and the time catches up with no operator", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		a := stage.NewAuction(s)
		s.CutPower(s.Machines, 8*time.Second)
		s.Pass(5 * time.Second)
		s.DemandLag(s.Machines)
		demandTokensByTrueTime(s, s.Machines, false)
		if _, err := a.Try(s.C, "start", twentySeconds, sim.Epoch.Add(s.Now)); err != nil {
			s.Failf("a caller that goes by its own clock is refused: %v", err)
		}
		lag := -s.B.TimeAhead()
		s.AwaitClocks(s.Machines, service.CatchUpAfter+lag*service.CatchUpPace+time.Minute)
	}, Catches: []string{"the time never catches up"}},

	stage.OnSquare("a caller that goes by its own clock writes a local key while the time lags", func(q stage.Square) {
		q.KeepsMemory = false
		q.CutPower(q.Machines, time.Minute)
		q.Pass(10 * time.Second)
		q.DemandLag(q.Machines)
		q.Set(q.At(q.Owner, "ann"), stage.Yes)
	}, "a right clock's ID is too far ahead of a time that lags"),

	stage.Story{Name: "the power is cut again while the time lags", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		s.CutPower(s.Machines, 2*time.Minute)
		s.Pass(12 * time.Second)
		s.KeepsMemory = s.Chance(0.5)
		s.CutPower(s.Machines, 20*time.Second)
		s.Pass(5 * time.Second)
		s.DemandLag(s.Machines)
		demandTokensByTrueTime(s, s.Machines, false)
	}, Catches: []string{"clocks that the time was catching up with have no vote"}},

	stage.Story{Name: "every process is down for a minute, on machines that run on", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		s.Pass(3 * time.Second)
		s.CutPower(s.Machines, time.Minute)
		s.Pass(5 * time.Second)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"a restart of every process leaves a lag"}},

	stage.Story{Name: "the regionals boot, and reach the edges that ran on only a while later", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		rejoin := s.Isolate(s.AllOf(member.Edge)...)
		s.CutPower(s.AllOf(member.Regional), 40*time.Second)
		s.Pass(sim.Between(s.Rand, 5*time.Second, 20*time.Second))
		rejoin()
		s.Pass(5 * time.Second)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"the regionals go on without the edges' word"}},

	stage.Story{Name: "edges that ran through a power cut return after the time has gone on without them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		a, away := stage.NewAuction(s), sim.Pick(s.Rand, s.AllOf(member.Edge), []*sim.Machine{s.C, s.D})
		s.Demand("move", stage.Moving(a.Name, s.B))
		s.Await(sim.ProgressWithin, func() string {
			s.B.Process.Post(func() { s.B.Process.Node.Reconfigure(a.Name, []string{"r1", "r2", "r3"}) })
			if s.Pass(time.Second); s.ByName["r1"].Disk.VoterOf(a.Name) == nil || s.ByName["r2"].Disk.VoterOf(a.Name) == nil {
				return "the group doesn't move"
			}
			return ""
		})
		s.Pass(3 * time.Second)
		rejoin := s.Isolate(away...)
		s.CutPower(allBut(s, away...), 25*time.Second)
		s.Pass(40 * time.Second)
		lasts(a, 45*time.Second, func() {
			hear := s.Drop(stage.Anyone, stage.Anyone, wire.Pong) // so that only the others' probes can tell them
			if rejoin(); s.Chance(0.5) {
				hear = s.Once(hear)
				hear()
			}
			defer hear()
			s.Pass(6 * time.Second)
			for _, m := range away {
				if sim.Ask(m.Process, (*node.Node).SureOfTime) && m.TimeAhead()-s.B.TimeAhead() > sim.TimesAgreeWithin {
					s.Failf("%s is back, and goes by a time that is %v ahead of the cluster's", m.Name, m.TimeAhead()-s.B.TimeAhead())
				}
			}
		})
		s.DemandLag(s.Machines)
	}, Catches: []string{"a time that lags leaps to that of edges which return", "a node that ran through a stop stays sure of its time"}},

	stage.Story{Name: "the clocks miss a power cut, and are set later", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const stop = 30 * time.Second
		s.KeepsMemory = false
		off := allBut(s, sim.Pick(s.Rand, nil, s.C))
		for _, m := range off {
			m.CrashKeeping(0)
		}
		s.Pass(stop)
		sim.SetClocks(off, -stop)
		s.Heal()
		s.Pass(time.Second)
		for range 20 {
			s.Pass(500 * ms)
			demandTokensByTrueTime(s, s.Machines, true)
		}
		sim.SetClocks(off, 0)
		s.Pass(stop + 5*time.Second) // in which the time of an edge that ran on stands still
		s.DemandLag(s.Machines)
		demandTokensByTrueTime(s, s.Machines, false)
	}, Catches: []string{"tokens go by clocks that missed the stop"}},

	stage.Story{Name: "the regionals and half of the edges are frozen, and a key is set before their dates are", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, frozen := stage.NewAuction(s), allBut(s, s.C, s.D)
		s.Demand("move", stage.Moving(a.Name, s.B))
		s.FreezeTogether(frozen)
		for _, m := range []*sim.Machine{s.C, s.D} { // or they would give up their time at once
			s.After(5*time.Second, s.Drop(stage.Anyone, m, wire.Pong))
		}
		s.Pass(s.UpTo(2 * time.Second))
		began := s.Now
		_, err := a.Try(s.B, "start", twentySeconds, time.Time{})
		sim.SetClocks(s.Machines, 0)
		if s.Pass(began + 15*time.Second - s.Now); err == nil && !a.Call(s.B, "look", sim.Argument{}).Open {
			s.Failf("a key of twenty seconds has ended after fifteen")
		}
		if s.Pass(25 * time.Second); err == nil {
			s.DemandLag(s.Machines)
		}
	}, Catches: []string{"regionals that were frozen leap when their dates are set"}},

	stage.Story{Name: "the regionals boot quickly, one after another", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		for _, m := range s.AllOf(member.Regional) {
			s.CutPower([]*sim.Machine{m}, 100*ms)
			s.Pass(4 * time.Second)
		}
		demandTokensByTrueTime(s, s.Machines, false)
	}, Catches: []string{"a quick boot of some regionals stops the tokens"}},
)
