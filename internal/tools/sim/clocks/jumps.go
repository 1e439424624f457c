package clocks

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// outrunNewOwner has the time jump past a key's end, and moves its group from a node that knows to one that doesn't.
func outrunNewOwner(s *stage.Stage) {
	a := stage.NewAuction(s)
	a.Call(s.Owner, "start", sim.Argument{Lat: 30_000})
	if s.Chance(0.5) {
		a.Call(s.Owner, "repeat", stage.TenMinutes)
	}
	hear := s.Drop(stage.Anyone, s.A, wire.Pong)
	sim.SetClocks(s.Machines, time.Minute)
	s.Demand("accepting the clocks", (*node.Node).AcceptClocks)
	s.Await(sim.ProgressWithin, func() string {
		if a.Call(s.Owner, "look", sim.Argument{}).Open {
			return "the owner doesn't follow the clocks"
		}
		return ""
	})
	before := a.Call(s.Owner, "now", sim.Argument{})
	s.Pass(3 * time.Second)
	s.After(s.UpTo(4*time.Second), hear)
	s.Demand("move", stage.Moving(a.Name, s.A))
	if after := a.Call(s.A, "now", sim.Argument{}); after.Now < before.Now {
		s.Failf("the time has gone back by %d ms", before.Now-after.Now)
	}
	if a.Call(s.A, "look", sim.Argument{}).Open {
		s.Failf("an auction was over, and is open again")
	}
	a.Call(s.A, "stop", sim.Argument{Key: "alarm"})
	s.Jump(0)
}

var _ = Stories.Tell(
	stage.Story{Name: "most regionals' clocks, or all clocks, jump", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, skew := s.OpenAuction(), sim.Pick(s.Rand, 3*time.Hour, 3*time.Hour, 15*time.Second, -15*time.Second, -3*time.Hour)
		wrong := sim.Pick(s.Rand, s.Regionals("r1", "r2"), s.Machines)
		sim.SetClocks(wrong, skew)
		s.KeepTrueTime(s.Machines, 15*time.Second)
		if told := time.Duration(stage.Status(wrong[0]).ClockAheadMs) * ms; (told - skew).Abs() > time.Second {
			s.Failf("a clock that is %v ahead is said to be %v", skew, told)
		}
		if s.Chance(0.5) {
			sim.SetClocks(wrong, 0)
		}
		a.LastsItsTime()
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"the time jumps with the clocks"}},

	stage.Story{Name: "the clocks step by some seconds", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, skew := stage.NewAuction(s), sim.Pick(s.Rand, -8*time.Second, 8*time.Second)
		sim.SetClocks(s.Machines, skew)
		last := a.Call(s.Owner, "now", sim.Argument{}).Now
		for began := s.Now; s.Now < began+90*time.Second; {
			s.Pass(2 * time.Second)
			s.Demand("move", stage.Moving(a.Name, sim.Pick(s.Rand, s.Owner, s.A, s.B)))
			now := a.Call(s.Owner, "now", sim.Argument{}).Now
			if now < last || now > last+5000 {
				s.Failf("the time has jumped by %d ms", now-last)
			}
			last = now
		}
		s.DemandTime(s.Machines, skew)
	}, Catches: []string{"the time ignores the clocks"}},

	stage.Story{Name: "half of the regionals' clocks go wrong, and are put right", Kind: stage.Strict, Play: func(s *stage.Stage) {
		wrong, _ := s.WithFourRegionals()
		for _, skew := range []time.Duration{sim.Pick(s.Rand, -time.Hour, -12*time.Second, -8*time.Second, 8*time.Second, time.Hour), 0} {
			sim.SetClocks(wrong, skew)
			s.KeepTrueTime(s.Machines, 15*time.Second)
		}
	}, Catches: []string{"half of the clocks steer the time"}},

	stage.Story{Name: "a regional is cut off while its clock is some seconds ahead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.B.Skew = 8 * time.Second
		s.Isolate(s.B, s.C)
		s.KeepTrueTime(s.Machines, 20*time.Second)
	}, Catches: []string{"the clocks in hearing outvote the rest"}},

	stage.Story{Name: "a node is cut off while the time follows the clocks back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(15 * time.Second)
		away := sim.Pick(s.Rand, s.Machines...)
		end := s.Isolate(away)
		for _, m := range s.Machines {
			s.SetClock(m, -9*time.Second)
		}
		s.Pass(40 * time.Second)
		end()
		last := away.TimeAhead()
		for range 40 {
			s.Pass(100 * time.Millisecond)
			if step := last - away.TimeAhead(); step > 300*time.Millisecond {
				s.Failf("the time of %s steps back by %v", away.Name, step)
			}
			last = away.TimeAhead()
		}
		s.AwaitOneTime(s.Machines)
	}, Catches: []string{"a node that is ahead slows no more than the others"}},
	stage.Story{Name: "a node's monotonic clock leaps", Kind: stage.Strict, Play: func(s *stage.Stage) {
		m := sim.Pick(s.Rand, s.B, s.B, s.C)
		s.Pass(sim.Pick(s.Rand, 0, 10*time.Second))
		stage.Leap(m, 30*time.Second)
		s.KeepTrueTime(slices.DeleteFunc(slices.Clone(s.Machines), func(other *sim.Machine) bool { return other == m }), 20*time.Second)
		s.Jump(0)
	}, Catches: []string{"one regional takes the time ahead"}},

	stage.Story{Name: "a machine is told that it has slept for hours", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		stage.Leap(sim.Pick(s.Rand, s.Owner, s.B), 3*time.Hour)
		if err := a.EndedEarly(); err != nil {
			s.Failf("%v", err)
		}
		s.Pass(time.Second)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"a node is sure of how long it has slept"}},

	stage.Story{Name: "every node is paused for hours, and the monotonic clocks have drifted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range s.Machines {
			m.CrashKeeping(0)
			m.Rate = sim.Pick(s.Rand, 0.99, 1.01)
		}
		s.Heal()
		s.Pass(5 * time.Second)
		a := stage.NewAuction(s)
		a.Call(s.Owner, "start", sim.Argument{Lat: 100})
		s.Demand("move", stage.Moving(a.Name, s.Owner))
		for _, m := range s.Machines {
			s.After(3*time.Hour, m.Pause())
		}
		s.Pass(3 * time.Hour)
		for range 40 {
			now := time.UnixMilli(a.Call(s.Owner, "now", sim.Argument{}).Now)
			if off := now.Sub(sim.Epoch.Add(s.Now)); off.Abs() > 3*time.Second {
				s.Failf("a call has run at a time that is %v ahead", off)
			}
			s.Pass(100 * ms)
		}
	}, Catches: []string{"the time drifts in a long pause"}},

	stage.Story{Name: "every clock jumps while every node is paused", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := s.OpenAuction()
		s.After(time.Minute, func() { sim.SetClocks(s.Machines, 3*time.Hour) })
		s.Sleep(2 * time.Minute)
		s.DemandTime(s.Machines, 0)
		a.LastsItsTime()
	}, Catches: []string{"a pause counts as a restart"}},

	stage.Story{Name: "a node is frozen, and its date is never set", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Freeze(sim.Pick(s.Rand, s.B, s.C), func() { s.Pass(20 * time.Second) }, false)
		s.Pass(5 * time.Second)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"a frozen node stays behind"}},

	stage.Story{Name: "most regionals are frozen, and their dates are set a while later", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, frozen := stage.NewAuction(s), sim.Pick(s.Rand, s.Regionals("r2", "r3"), s.AllOf(member.Regional))
		s.FreezeTogether(frozen)
		before := a.Call(s.Owner, "now", sim.Argument{})
		s.After(6*time.Second, func() { sim.SetClocks(frozen, 0) })
		s.Demand("move", stage.Moving(a.Name, s.B))
		if after := a.Call(s.B, "now", sim.Argument{}); after.Now < before.Now {
			s.Failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		s.Pass(12 * time.Second)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"frozen regionals hold the time back", "a node steps back to the regionals"}},

	stage.Story{Name: "a group moves to a node that has yet to hear of an accepted jump", Kind: stage.Strict, Play: outrunNewOwner},

	stage.Story{Name: "a group moves to a node that has been frozen, and has yet to notice", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Freeze(s.A, func() { s.Pass(20 * time.Second) }, false)
		s.After(time.Second+s.UpTo(3*time.Second), s.Drop(stage.Anyone, s.A, wire.Pong))
		s.KeepsItsTime(a, func() { s.Demand("move", stage.Moving(a.Name, s.A)) })
	}},

	stage.Story{Name: "a regional is down while a jump back is accepted, and then the power is cut", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Jump(3 * time.Hour)
		s.Pass(time.Second)
		s.B.Crash()
		s.Jump(0)
		s.Pass(time.Second)
		s.After(4*time.Second, s.Drop(stage.Anyone, s.B, wire.Pong, wire.Changes))
		s.CutPower(s.Machines, time.Second)
		if s.Pass(2800 * ms); !sim.Ask(s.A.Process, (*node.Node).SureOfTime) {
			s.Failf("the cluster waits for a time that it has given up")
		}
		s.Pass(3200 * ms)
		s.DemandTime(s.Machines, 0)
	}, Catches: []string{"floors outlast an accepted jump"}},

	stage.Story{Name: "a copy is frozen while the cluster's time is ahead of the clocks", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Jump(time.Hour)
		sim.SetClocks(s.Machines, 0)
		s.UseCopy(s.C)
		s.Pass(5 * time.Second)
		stage.ReadAfterFreeze(s, s.C, false, true)
	}, Catches: []string{"every caller goes by the cluster's time"}},

	stage.Story{Name: "a bounded group is read while the clocks jump to and fro", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		s.Isolate(s.C)
		for range 12 {
			sim.SetClocks(s.Machines, sim.Pick(s.Rand, 0, -time.Hour, time.Hour, -900*ms, 5*time.Second))
			if s.Chance(0.3) {
				s.Demand("accepting the clocks", (*node.Node).AcceptClocks)
			}
			s.Do(s.Owner, s.Put())
			s.Pass(s.UpTo(500 * ms))
			s.Do(sim.Pick(s.Rand, s.C, s.C, s.D), s.Dump())
		}
		s.Heal()
		s.Jump(0)
	}},
)
