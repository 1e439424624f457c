package clocks

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var twentySeconds = sim.Argument{Lat: 20_000}

// mustNotEnd allows a node to refuse.
func mustNotEnd(a stage.Auction, entry *sim.Machine) {
	if state, err := a.Try(entry, "look", sim.Argument{}, time.Time{}); err == nil && !state.Open {
		a.Failf("a key has ended early at %s", entry.Name)
	}
}

// startsForGood demands that a key lasts if its write is acknowledged, once the nodes have heard each other again.
func startsForGood(a stage.Auction, entry *sim.Machine, sent time.Time) {
	_, err := a.Try(entry, "start", twentySeconds, sent)
	a.Heal()
	sim.SetClocks(a.Machines, 0)
	if a.Pass(5 * time.Second); err == nil && !a.Call(a.A, "look", sim.Argument{}).Open {
		a.Failf("a key of twenty seconds has ended after five")
	}
}

// leaveAhead cuts some nodes off while the time follows the clocks back by nine seconds.
func leaveAhead(s *stage.Stage, away ...*sim.Machine) (rejoin func()) {
	rejoin = s.Isolate(away...)
	for _, m := range s.Machines {
		s.SetClock(m, -9*time.Second)
	}
	s.Pass(80 * time.Second)
	return rejoin
}

// loseProbes keeps from machines that are about to be frozen the probes that would tell them the time as they wake. They may ask each other.
func loseProbes(s *stage.Stage, span time.Duration, frozen ...*sim.Machine) {
	s.After(span+50*ms, s.Once(s.Sever(&sim.Cut{Only: sim.KindsOf(wire.Ping), Blocks: func(from, to *sim.Machine) bool {
		return slices.Contains(frozen, to) && !slices.Contains(frozen, from)
	}})))
}

// restartMinutesAhead stops every node, a while after the clocks have gone wrong.
func restartMinutesAhead(s *stage.Stage, after time.Duration) {
	a := s.OpenAuction()
	sim.SetClocks(sim.Pick(s.Rand, s.Machines, s.Regionals("r1", "r2")), sim.Between(s.Rand, 20*time.Second, 9*time.Minute))
	s.Pass(after)
	s.CutPower(s.Machines, time.Second)
	a.AwaitsOperator()
	sim.SetClocks(s.Machines, 0)
	a.LastsItsTime()
}

var _ = Stories.Tell(
	stage.Story{Name: "an owner sets a key as it wakes from a freeze of all its clocks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		loseProbes(s, 25*time.Second, s.Owner)
		s.Freeze(s.Owner, func() { s.Pass(25 * time.Second) }, false)
		s.After(s.UpTo(100*ms), s.Drop(stage.Anyone, s.Owner, wire.Pong))
		startsForGood(a, s.Owner, sim.Pick(s.Rand, time.Time{}, sim.Untold, sim.Epoch))
	}, Catches: []string{"a run needs no corroboration of its time"}},

	stage.Story{Name: "an owner begins a slow write as it wakes from a freeze of all its clocks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		loseProbes(s, 25*time.Second, s.Owner)
		s.Freeze(s.Owner, func() { s.Pass(25 * time.Second) }, false)
		beginSlowly(a, "start", "slow", twentySeconds)
		if s.Pass(s.SlowTime + 2*time.Second); !a.Call(s.A, "look", sim.Argument{}).Open {
			s.Failf("a key of twenty seconds has ended after ten")
		}
		s.Owner.Skew = 0
	}, Catches: []string{"a run outlasts a leap of the time"}},

	stage.Story{Name: "an owner sets a key as it wakes from a freeze, along with its neighbours", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, frozen, sent := stage.NewAuction(s), s.AllOf(member.Edge), sim.Untold
		if s.Chance(0.5) {
			frozen, sent = append(frozen, sim.Pick(s.Rand, s.AllOf(member.Regional)...)), time.Time{}
		}
		loseProbes(s, 30*time.Second, frozen...)
		s.FreezeTogether(frozen)
		startsForGood(a, s.Owner, sent)
	}, Catches: []string{"corroborators of one kind will do"}},

	stage.Story{Name: "an owner sets a key as it wakes from a freeze along with a regional, and the other regionals are slow to speak", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, regional := stage.NewAuction(s), sim.Pick(s.Rand, s.AllOf(member.Regional)...)
		frozen := append(s.AllOf(member.Edge), regional)
		for _, m := range s.AllOf(member.Regional) {
			if m != regional {
				s.After(30*time.Second+sim.Between(s.Rand, 50*ms, 150*ms), s.Hold(m, stage.Anyone))
			}
		}
		s.FreezeTogether(frozen)
		startsForGood(a, s.Owner, time.Time{})
	}, Catches: []string{"two corroborators outweigh a caller that is ahead"}},

	stage.Story{Name: "an owner wakes from a freeze, is probed, and sets a key for a caller that lags by as much", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Freeze(s.Owner, func() { s.Pass(25 * time.Second) }, false)
		s.Pass(ms) // in which it reads what has come, but can have no answer
		if _, err := a.Try(s.Owner, "start", twentySeconds, callerAhead(s, s.Owner.Skew)); err == nil {
			s.Pass(5 * time.Second)
			mustNotEnd(a, s.A)
		}
		s.Owner.Skew = 0
	}},

	stage.Story{Name: "an owner wakes from a freeze, and at once sets a key for a caller that lags by as much", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		loseProbes(s, 25*time.Second, s.Owner)
		s.Freeze(s.Owner, func() { s.Pass(25 * time.Second) }, false)
		startsForGood(a, s.Owner, callerAhead(s, s.Owner.Skew))
	}, Catches: []string{"a caller's clock is corroboration enough"}},

	stage.Story{Name: "an owner wakes from a freeze with an entry that has noticed it, and sets a key for a caller that lags by as much", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		a.Call(s.C, "look", sim.Argument{})
		loseProbes(s, 30*time.Second, s.Owner, s.C)
		s.FreezeTogether([]*sim.Machine{s.Owner, s.C})
		s.C.Skew = 0
		startsForGood(a, s.C, callerAhead(s, s.Owner.Skew))
	}, Catches: []string{"an entry in doubt is a corroborator"}},

	stage.Story{Name: "a far site wakes from a freeze, and at once sets a key for a caller that lags by as much", Kind: stage.Causal, Play: func(s *stage.Stage) {
		sign := signAt(s, s.C)
		s.OpenFar(sign, s.C)
		loseProbes(s, 25*time.Second, s.C)
		s.Freeze(s.C, func() { s.Pass(25 * time.Second) }, false)
		s.Expect(s.C.Name, showing(sign, callerAhead(s, s.C.Skew)), "{}")
		lastsTwentySeconds(s, sign)
		s.C.Skew = 0
	}},

	stage.Story{Name: "a resting node wakes from a freeze of all its clocks, and checks tokens", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(10 * time.Second)
		m := sim.Pick(s.Rand, s.Machines...)
		s.Freeze(m, func() { s.Pass(frozenFor) }, false)
		if s.Pass(250 * ms); tokensAreLate(m) > time.Second {
			s.Failf("a token would outlive its end by %v", tokensAreLate(m))
		}
		m.Skew = 0
	}, Catches: []string{"a probe of a silent peer tells no time"}},

	stage.Story{Name: "every regional is frozen with its date, and checks tokens", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.FreezeTogether(s.AllOf(member.Regional))
		if s.Pass(3 * time.Second); tokensAreLate(s.B) > 2*time.Second {
			s.Failf("a token would outlive its end by %v", tokensAreLate(s.B))
		}
		sim.SetClocks(s.Machines, 0)
	}, Catches: []string{"a node in doubt takes tokens that its peers' time has ended"}},

	stage.Story{Name: "most regionals are frozen with the edges that they hear, while one runs on with the others", Kind: stage.Strict, Play: func(s *stage.Stage) {
		regionals, edges := s.AllOf(member.Regional), s.AllOf(member.Edge)
		frozen := slices.Concat(regionals[1:], edges[:1])
		rejoin := s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { // as in two metros
			return slices.Contains(frozen, from) != slices.Contains(frozen, to) && (from.Kind == member.Edge || to.Kind == member.Edge)
		}})
		s.FreezeTogether(frozen)
		s.Pass(3 * time.Second)
		for range 50 {
			if s.Pass(100 * time.Millisecond); tokensAreLate(regionals[1]) > 2*time.Second {
				s.Failf("a token would outlive its end by %v", tokensAreLate(regionals[1]))
			}
		}
		sim.SetClocks(s.Machines, 0)
		rejoin()
	}, Catches: []string{"tokens ignore a regional that ran on"}},

	stage.Story{Name: "a life span begins as its owner wakes from a freeze", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 20*time.Second)
		g := stage.Named("brief", "match")
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Strict, done) })
		s.Demand("move", stage.Moving(g, s.Owner))
		s.Pass(5 * time.Second)
		loseProbes(s, 25*time.Second, s.Owner)
		s.Freeze(s.Owner, func() { s.Pass(25 * time.Second) }, s.Chance(0.3))
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		s.Pass(10 * time.Second)
		s.Expect(s.A.Name, stage.Invoking(g, "count", `{"key":"n"}`, ""), `{"count":1}`)
		s.MustEnd(g)
	}, Catches: []string{"a life span begins with no corroboration"}},

	stage.Story{Name: "a cut-off node wakes from a freeze with its date set", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.C)
		s.Freeze(s.C, func() { s.Pass(25 * time.Second) }, true)
		for range 10 {
			if sim.Ask(s.C.Process, (*node.Node).SureOfTime) {
				s.Failf("it goes by a time that is %v ahead", s.C.TimeAhead())
			}
			s.Pass(time.Second)
		}
	}, Catches: []string{"a step of the date raises no doubt"}},

	stage.Story{Name: "a key is set at one of two regionals that were frozen, and moves on", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.FreezeTogether(s.Regionals("r2", "r3"))
		s.Pass(5 * time.Second)
		s.Demand("move", stage.Moving(a.Name, s.B))
		a.Call(s.B, "start", twentySeconds)
		s.Demand("move", stage.Moving(a.Name, s.A))
		mustNotEnd(a, s.A)
		sim.SetClocks(s.Machines, 0)
	}, Catches: []string{"frozen regionals outvote all other nodes"}},

	stage.Story{Name: "a key is set at a regional after all of them were frozen, and their dates are then set", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.FreezeTogether(s.AllOf(member.Regional))
		s.Pass(3 * time.Second)
		s.Demand("move", stage.Moving(a.Name, s.B))
		startsForGood(a, s.B, time.Time{})
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"frozen regionals ignore the edges"}},

	stage.Story{Name: "a key moves to a node that is ahead after a cut", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		rejoin := leaveAhead(s, s.C)
		a.Call(s.Owner, "start", sim.Argument{Lat: 8000})
		hear := s.Drop(stage.Anyone, s.C, wire.Pong)
		rejoin()
		s.Within(time.Second, func() bool { return !stage.Status(s.C).Isolated })
		if sim.Ask(s.C.Process, (*node.Node).SureOfTime) {
			s.Failf("it is back, and goes by a time that is %v ahead of the others'", s.C.TimeAhead()-s.B.TimeAhead())
		}
		hear()
		s.Demand("move", stage.Moving(a.Name, s.C))
		mustNotEnd(a, s.C)
		s.KeepsItsTime(a, func() { s.Demand("move", stage.Moving(a.Name, s.Owner)) })
	}, Catches: []string{"a node that was cut off trusts its time", "a node serves while its time stands still"}},

	stage.Story{Name: "a regional and most edges are ahead after a cut", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, away := stage.NewAuction(s), s.ByName["r1"]
		rejoin := leaveAhead(s, away, s.A, s.C, s.D)
		rejoin()
		s.Demand("move", stage.Moving(a.Name, s.B))
		a.Call(s.B, "start", sim.Argument{Lat: 6000})
		s.Demand("move", stage.Moving(a.Name, s.C))
		mustNotEnd(a, s.C)
		s.Pass(2 * time.Second)
		s.DemandTime([]*sim.Machine{s.B, s.Owner}, -9*time.Second)
	}, Catches: []string{"a node serves by a time that others dispute", "a node leaps to a time that it has left"}},

	stage.Story{Name: "the time follows the regionals' clocks back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		sim.SetClocks(s.AllOf(member.Regional), -5*time.Second)
		var last time.Time
		for range 4000 {
			now := sim.Ask(s.C.Process, (*node.Node).Time)
			if now.Before(last) {
				s.Failf("the time of an edge has fallen by %v", last.Sub(now))
			}
			last = now
			s.Pass(10 * ms)
		}
		s.Jump(0)
	}, Catches: []string{"a node's time falls"}},

	stage.Story{Name: "every node is frozen, and wakes with its date set", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.FreezeTogether(s.Machines)
		sim.SetClocks(s.Machines, 0)
		for range 100 {
			if late := tokensAreLate(s.C); late > time.Second {
				s.Failf("a token would outlive its end by %v", late)
			}
			s.Pass(100 * ms)
		}
		s.Jump(0)
	}, Catches: []string{"tokens go by the cluster's time alone"}},

	stage.Story{Name: "the power is cut, and the regionals' clocks then disagree", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		s.B.Skew, s.ByName["r1"].Skew, s.ByName["r2"].Skew = sim.Pick(s.Rand, 3*time.Hour, 9*time.Minute), -24*time.Hour, sim.Pick(s.Rand, -24*time.Hour, 5*time.Minute)
		s.CutPower(s.Machines, time.Second)
		a.AwaitsOperator()
		sim.SetClocks(s.Machines, 0) // which does as well
		a.LastsItsTime()
	}, Catches: []string{"one regional sets the time", "clocks that disagree set the time"}},

	stage.Story{Name: "every node restarts into clocks that are hours ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		sim.SetClocks(s.Machines, 3*time.Hour)
		s.CutPower(s.Machines, time.Second)
		a.AwaitsOperator()
		if err := s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.HoldMessages(s.G.Group, time.Minute, done) }); err == nil {
			s.Failf("messages are held until a date that no node bears out")
		}
		s.Jump(0)
		a.LastsItsTime()
	}, Catches: []string{"a call runs by an unchecked clock", "clocks are believed after a stop of any length", "an operator's write needs no time"}},

	stage.Story{Name: "every process restarts into clocks that are minutes ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		restartMinutesAhead(s, 0)
	}, Catches: []string{"a clock may outrun the uptime in a restart"}},

	stage.Story{Name: "the power is cut while the clocks are minutes ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		restartMinutesAhead(s, 6*time.Second)
	}, Catches: []string{"a clock that was ahead before a stop dates it"}},

	stage.Story{Name: "a bound is lowered while the cluster waits for its time", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(20 * time.Second))
		s.CutPower(s.Machines, time.Hour)
		s.Pass(5 * time.Second)
		if s.DeployBound(call.DefaultBound) == nil {
			s.Failf("its notice is dated an hour ago, and the jump will end the wait for it")
		}
		s.AcceptClocks(s.Machines)
		s.MustWork(s.DeployBound(call.DefaultBound))
	}},

	stage.Story{Name: "the edges are back first after a power cut, and one regional's clock has stood still", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const stop = 40 * time.Second
		a, edges := stage.NewAuction(s), s.AllOf(member.Edge)
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		s.Pass(stop)
		sim.SetClocks(edges, sim.Pick(s.Rand, 0, -stop, -24*time.Hour))
		s.B.Skew = -stop
		for _, back := range [][]*sim.Machine{edges, s.Regionals("r2", "r3"), s.Regionals("r1")} {
			for _, m := range back {
				m.Start()
			}
			s.Pass(5 * time.Second)
			demandTokensByTrueTime(s, s.Machines, true)
		}
		startsForGood(a, s.Owner, time.Time{})
		s.DemandLag(s.Machines)
	}, Catches: []string{"a node that hears too few regionals goes on from its floor"}},

	stage.Story{Name: "a frozen copy is read by a caller whose clock lags", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		if readsStaleAfterFreeze(s, frozenFor+2*time.Second) {
			s.Failf("a read has missed a write from before the freeze")
		}
	}, Catches: []string{"a caller's clock counts however it lags"}},

	stage.Story{Name: "a copy is frozen for as long as the cluster's time is ahead of the clocks", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Jump(frozenFor)
		sim.SetClocks(s.Machines, 0)
		if s.Pass(5 * time.Second); readsStaleAfterFreeze(s, 0) {
			s.Failf("a read has missed a write from before the freeze")
		}
	}, Catches: []string{"every caller goes by the cluster's time"}},
)

func tokensAreLate(m *sim.Machine) time.Duration {
	return sim.Epoch.Add(m.Now).Sub(m.TimeOfTokens())
}

const frozenFor = 15 * time.Second

// readsStaleAfterFreeze freezes a copy with all its clocks.
func readsStaleAfterFreeze(s *stage.Stage, callerLags time.Duration) bool {
	read := stage.Invoking(s.G.Group, "count", `{"key":"n"}`, "")
	for range 20 {
		read.Sent = sim.Ask(s.C.Process, (*node.Node).Time)
		s.CallAt(s.C, read)
		s.Pass(100 * ms)
	}
	s.Isolate(s.C)
	began := s.Now
	s.Freeze(s.C, func() {
		s.Stranger().Must(s.Add(0), s.A, sim.FailOverWithin)
		s.Pass(began + frozenFor - s.Now)
	}, false)
	read.Sent, read.Timeout = sim.Epoch.Add(s.Now-callerLags), time.Second
	return s.CallAt(s.C, read).Err == nil
}
