package copies

import (
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "an owner starts with its clock ahead, and is called at once", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		a.Call(s.Owner, "start", stage.TenMinutes)
		s.Owner.Skew = 3 * time.Hour
		s.Restart(s.Owner)
		s.Pass(s.UpTo(30 * ms))
		if bid := a.Call(s.Owner, "bid", stage.TenMinutes); !bid.Open {
			s.Failf("a write finds a key absent that has ten minutes to live")
		}
	}},

	stage.Story{Name: "every node but one regional restarts into a jump", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		sim.SetClocks(s.Machines, 3*time.Hour)
		s.CutPower(slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == s.B }), s.UpTo(5*time.Second))
		a.LastsItsTime()
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"a node that starts ignores the regionals' time"}},

	stage.Story{Name: "every node but two edges restarts into a jump, and those answer late", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		sim.SetClocks(s.Machines, 3*time.Hour)
		s.CutPower(append(s.AllOf(member.Regional), s.Owner, s.A), s.UpTo(5*time.Second))
		s.After(s.UpTo(time.Second), s.Isolate(s.C, s.D))
		a.LastsItsTime()
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"a node that starts ignores the edges' time", "a node resumes before its neighbours can answer"}},

	stage.Story{Name: "every node restarts but one edge, whose time is ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		stage.Leap(s.C, 50*time.Second)
		others := slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == s.C })
		s.CutPower(others, time.Second)
		s.Pass(3 * time.Second)
		s.KeepTrueTime(others, 5*time.Second)
		s.Jump(0)
	}, Catches: []string{"one edge sets the time", "one edge shows how far the time has come"}},

	stage.Story{Name: "the power is cut for days", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		sim.Pick(s.Rand, s.Machines...).Skew = sim.Pick(s.Rand, -time.Hour, time.Hour, -10*365*24*time.Hour)
		s.CutPower(s.Machines, 72*time.Hour)
		a.AwaitsOperator()
		if state, err := a.Try(s.A, "look", sim.Argument{}, time.Time{}); err == nil {
			s.Failf("a key that may have ended is read as %+v", state)
		}
		s.Demand("accepting the clocks", (*node.Node).AcceptClocks)
		s.Pass(time.Second)
		if a.Call(s.A, "look", sim.Argument{}).Open {
			s.Failf("a key that was saved for ten minutes has lasted for days")
		}
		s.Pass(time.Second)
		s.DemandTime(s.Machines, 0)
	}},

	stage.Story{Name: "the power is cut, and half of the regionals boot with slow clocks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		slow, _ := s.WithFourRegionals()
		var stop time.Duration
		s.KeepsItsTime(stage.NewAuction(s), func() {
			sim.SetClocks(slow, -time.Hour)
			stop = s.UpTo(time.Minute)
			s.CutPower(s.Machines, stop)
			s.Pass(3 * time.Second)
		})
		demandLagWithin(s, stop)
	}, Catches: []string{"the time has no floor"}},

	stage.Story{Name: "half of the regionals restart with slow clocks, beside one that is unheard", Kind: stage.Strict, Play: func(s *stage.Stage) {
		slow, right := s.WithFourRegionals()
		s.KeepsItsTime(stage.NewAuction(s), func() {
			sim.SetClocks(slow, -time.Hour)
			s.Drop(right[0], stage.Anyone, wire.Pong)
			for _, m := range append(slow[:2:2], s.Owner) {
				s.Restart(m)
				s.Pass(5 * time.Second)
			}
		})
		s.DemandTime(s.Machines, 0)
	}},

	stage.Story{Name: "the power is cut, and half of the regionals boot with clocks that are ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		wrong, right := s.WithFourRegionals()
		sim.SetClocks(wrong, time.Hour)
		s.CutPower(s.Machines, time.Second)
		s.After(s.UpTo(4*time.Second), s.Drop(right[0], stage.Anyone, wire.Pong))
		s.Pass(10 * time.Second)
		demandLagWithin(s, time.Second)
	}},

	stage.Story{Name: "the power is cut, and the first regional to boot has its clock ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		s.B.Skew = 3 * time.Hour
		s.B.Start()
		s.Pass(5 * time.Second)
		s.Heal()
		a.LastsItsTime()
	}},

	stage.Story{Name: "the power is cut in an idle cluster, and every clock is then behind the stop", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Pass(40 * time.Second)
		sim.SetClocks(s.Machines, sim.Pick(s.Rand, -10*365*24*time.Hour, -time.Hour-30*time.Second))
		s.CutPower(s.Machines, time.Hour)
		a.AwaitsOperator()
		s.Jump(0)
	}, Catches: []string{"an idle regional keeps no floor"}},

	stage.Story{Name: "edges go on without the regionals, and then all restart with slow clocks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Await(sim.ProgressWithin, func() string {
			s.Owner.Process.Post(func() { s.Owner.Process.Node.Reconfigure(a.Name, []string{s.Owner.Name, s.A.Name, s.C.Name}) })
			s.Pass(time.Second)
			if s.C.Disk.VoterOf(a.Name) == nil {
				return "the group doesn't move"
			}
			return ""
		})
		for _, m := range s.AllOf(member.Regional) {
			m.CrashKeeping(0)
		}
		s.Pass(25 * time.Second)
		s.KeepsItsTime(a, func() {
			sim.SetClocks(s.Machines, sim.Pick(s.Rand, -time.Hour, -20*time.Second))
			s.CutPower(s.Machines, time.Second)
			a.AwaitsOperator()
			sim.SetClocks(s.Machines, 0)
			s.Pass(2 * time.Second)
		})
		s.Jump(0)
	}, Catches: []string{"edges keep no floor"}},

	stage.Story{Name: "an edge restarts with a slow clock, and is cut off alone or with one whose time is ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(10 * time.Second)
		s.Do(s.Owner, s.Put())
		stage.Leap(s.C, 50*time.Second)
		s.Isolate(sim.Pick(s.Rand, []*sim.Machine{s.Owner}, []*sim.Machine{s.Owner, s.C})...)
		s.Owner.Skew = -time.Hour
		s.Restart(s.Owner)
		for range 10 {
			if s.Pass(500 * ms); s.Owner.TimeAhead() < -2*time.Second || s.Owner.TimeAhead() > 7*time.Second {
				s.Failf("it goes by a time that is %v ahead", s.Owner.TimeAhead())
			}
		}
		s.Heal()
		s.Jump(0)
	}},

	stage.Story{Name: "the power is cut in three metros, and all the clocks of one are wrong", Kind: stage.Strict, Play: func(s *stage.Stage) {
		far := &stage.Stage{World: sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, 12, 3, 1)), rand.New(rand.NewPCG(s.Rand.Uint64(), 1)), nil)}
		far.Found()
		metro := sim.Pick(s.Rand, far.Machines...).Metro
		sim.SetClocks(slices.DeleteFunc(slices.Clone(far.Machines), func(m *sim.Machine) bool { return m.Metro != metro }), sim.Pick(s.Rand, -time.Minute, time.Hour))
		far.CutPower(far.Machines, 10*time.Minute)
		far.Pass(3 * time.Second)
		far.DemandLag(far.Machines)
	}, Catches: []string{"a regional reads only its neighbours' clocks"}},

	stage.Story{Name: "four regionals found a cluster together, each with another clock", Kind: stage.Strict, Play: func(s *stage.Stage) {
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Near, 1, 4, 2, 1)), rand.New(rand.NewPCG(s.Rand.Uint64(), 1)), nil)
		for _, m := range w.Machines {
			m.Skew = w.DrawSkew()
		}
		w.Found()
		w.AwaitOneTime(w.Machines)
	}},

	stage.Story{Name: "four regionals found a cluster together, with clocks that are under a minute apart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for range 10 {
			w := sim.NewWorld(sim.Calm(sim.SmallCity(sim.Pick(s.Rand, city.Near, city.Far), 1+s.Rand.IntN(3), 4, 3, 1)), rand.New(rand.NewPCG(s.Rand.Uint64(), 1)), nil)
			w.SyncTime = sim.Between(w.Rand, ms, 40*ms)
			for _, m := range w.Machines {
				m.Skew = w.UpTo(time.Minute)
			}
			w.Found()
			w.AwaitOneTime(w.Machines)
		}
	}},

	stage.Story{Name: "a node starts, and at first hears only a regional whose time is ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(10 * time.Second)
		stage.Leap(s.B, 50*time.Second)
		s.After(3*time.Second, s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return to == s.C && from != s.B }})))
		s.Restart(s.C)
		if s.Pass(5 * time.Second); sim.Ask(s.C.Process, (*node.Node).SureOfTime) {
			s.DemandTime([]*sim.Machine{s.C}, 0)
		}
		s.Pass(50 * time.Second) // in which its time stands still
		s.DemandTime([]*sim.Machine{s.C}, 0)
		s.Jump(0)
	}},

	stage.Story{Name: "a cluster is founded by a regional whose clock is wrong", Kind: stage.Strict, Play: func(s *stage.Stage) {
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Near, 1, 3, 2, 1)), rand.New(rand.NewPCG(s.Rand.Uint64(), 1)), nil)
		founder := w.ByName[w.Seeds[0].Name]
		founder.Skew = sim.Pick(s.Rand, -time.Hour, time.Hour)
		founder.Boot(true)
		for _, m := range w.Machines {
			w.Pass(3 * time.Second)
			m.Start()
		}
		w.Await(sim.ProgressWithin, w.Weakness)
		w.Pass(3 * time.Second)
		(&stage.Stage{World: w}).DemandTime(w.Machines, 0)
	}, Catches: []string{"the founder's clock sets the time"}},
)
