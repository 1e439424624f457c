package clocks

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// beginSlowly has a call run on a worker, for one to eight seconds.
func beginSlowly(a stage.Auction, method, id string, arg sim.Argument) {
	a.SlowCalls, a.SlowTime = 1, 8*time.Second
	a.Begin(a.Owner, method, id, arg, func(stage.AuctionState) {})
	a.Pass(20 * ms)
	a.SlowCalls = 0
}

// changeOwner is a move, or the owner's death.
func changeOwner(a stage.Auction) {
	sim.Pick(a.Rand, func() { a.Demand("move", stage.Moving(a.Name, a.A)) }, a.Owner.Crash)()
}

var _ = Stories.Tell(
	stage.Story{Name: "a bounded group leaves an owner whose clock is ahead, after a read of a key that has ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuctionAt(s, call.Bounded)
		a.Call(s.Owner, "start", sim.Argument{Lat: 800})
		s.Pass(50 * ms)
		s.Owner.Skew = 900 * ms
		over := !a.Call(s.Owner, "look", sim.Argument{}).Open
		if s.Owner.Crash(); over && a.Call(s.A, "bid", sim.Argument{Lat: 60_000}).Open {
			s.Failf("an auction was over, and is open again")
		}
	}},

	stage.Story{Name: "a key ends while a slow write renews it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuctionAt(s, sim.Pick(s.Rand, call.Strict, call.Bounded))
		a.Call(s.Owner, "start", sim.Argument{Lat: 200})
		beginSlowly(a, "bid", "bid", sim.Argument{Lat: 60_000})
		s.Pass(500 * ms)
		during := a.Call(s.Owner, "look", sim.Argument{})
		if s.Pass(s.SlowTime); !during.Open && a.Call(s.Owner, "look", sim.Argument{}).Open {
			s.Failf("an auction was over, and is open again")
		}
	}, Catches: []string{"a read's time passes that of a slow write"}},

	stage.Story{Name: "a read has the ID of a slow one that is under way", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		beginSlowly(a, "now", "poll", sim.Argument{})
		s.Pass(200 * ms)
		between := a.Call(s.Owner, "now", sim.Argument{})
		last := sim.Outcome(s.World, func(done func(stage.AuctionState)) { a.Begin(s.C, "now", "poll", sim.Argument{}, done) })
		if s.Pass(s.SlowTime); last.Now < between.Now {
			s.Failf("the time has gone back by %d ms", between.Now-last.Now)
		}
	}, Catches: []string{"reads under one ID share a time"}},

	stage.Story{Name: "a group leaves an owner whose clock is ahead, after a read of the time", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Owner.Skew = 900 * ms
		before := a.Call(s.Owner, "now", sim.Argument{})
		if changeOwner(a); a.Call(s.A, "now", sim.Argument{}).Now < before.Now {
			s.Failf("the time has gone back")
		}
	}, Catches: []string{"a new owner goes by its own clock", "a read keeps its time to itself"}},

	stage.Story{Name: "a group leaves an owner whose clock is ahead, after a read of a key that has ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		a.Call(s.Owner, "start", sim.Argument{Lat: 850})
		s.Owner.Skew = 900 * ms
		before := a.Call(s.Owner, "look", sim.Argument{})
		if changeOwner(a); before.Open || a.Call(s.A, "look", sim.Argument{}).Open {
			s.Failf("an auction should be over, and stay so")
		}
	}},

	stage.Story{Name: "a timer repeats while the clocks are ahead, and after they are put right", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, beat := stage.NewAuction(s), sim.Argument{Key: "beat", Lat: 5000, N: 5000}
		a.Call(s.Owner, "repeat", beat)
		s.Jump(3 * time.Hour)
		s.Pass(10 * time.Second)
		restarts := s.Chance(0.5)
		for _, m := range s.Machines {
			if m.Skew = 0; restarts {
				s.Restart(m)
			}
		}
		s.AcceptClocks(s.Machines)
		s.Pass(15 * time.Second)
		before := s.Stats["ticks"]
		if s.Pass(11 * time.Second); s.Stats["ticks"] < before+2 {
			s.Failf("the timer sleeps")
		}
		a.Call(s.A, "stop", beat)
	}, Catches: []string{"timer waits for a clock that was ahead"}},

	stage.Story{Name: "a timer is due among slow calls and a slow repeating timer", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a, beat := stage.NewAuction(s), sim.Argument{Key: "beat", Lat: 100, N: 100}
		a.Call(s.Owner, "repeat", beat)
		a.Call(s.Owner, "repeat", sim.Argument{Key: "alarm", Lat: 2000})
		s.SlowCalls, s.SlowTime = 1, 900*ms
		until := s.Now + 10*time.Second
		var bid func(stage.AuctionState)
		bid = func(stage.AuctionState) {
			if s.Now < until {
				a.Begin(s.Owner, "bid", "bid "+strconv.Itoa(s.Unique()), sim.Argument{}, bid)
			}
		}
		bid(stage.AuctionState{})
		bid(stage.AuctionState{})
		s.Pass(7 * time.Second)
		if a.Call(s.Owner, "ticks", sim.Argument{Key: "alarm"}).Ticks != 1 {
			s.Failf("the timer is five seconds late")
		}
		s.SlowCalls = 0
		s.Pass(until - s.Now + time.Second)
		a.Call(s.Owner, "stop", beat)
	}},

	stage.Story{Name: "a timer and a message pass the limit on their time", Kind: stage.Posting, Play: func(s *stage.Stage) {
		a, endless := stage.NewAuction(s), sim.Argument{Key: "endless", Item: sim.Poison, Lat: 100}
		a.Call(s.Owner, "repeat", endless)
		if s.Pass(2 * time.Second); stage.Status(s.Owner).Failed != 1 {
			s.Failf("the timer isn't listed as failed")
		}
		a.Call(s.Owner, "stop", endless)
		s.Send(s.Owner, call.Request{Group: s.G.Group, Method: "send", Argument: sim.Encode(sim.Argument{Player: "auction", Key: a.Name.Name, Item: sim.Poison})}, func(call.Reply) {})
		runs := stage.Status(s.Owner).Counters.Runs
		s.Within(time.Second, func() bool { return stage.Status(s.Owner).Counters.Runs > runs })
		s.SlowCalls, s.SlowTime = 1, 48*time.Second // which is longer than the sender waits
		if !s.Within(s.SlowTime+10*time.Second, func() bool { return stage.Status(s.Owner).Failed == 1 }) {
			s.Failf("the message isn't listed as failed")
		}
		s.SlowCalls = 0
		s.Pass(s.SlowTime)
		s.Discard(a.Name.Name, s.AwaitFailed(1))
	}},
)

// restartWithClock restarts a node beside an absent regional, with another clock than it had, and demands that it keeps the true time.
func restartWithClock(s *stage.Stage, m *sim.Machine, before, after time.Duration) {
	m.Skew = before
	s.Restart(m)
	s.Pass(5 * time.Second)
	s.ByName["r2"].Crash()
	s.Pass(2 * time.Second)
	m.Skew = after
	s.Restart(m)
	s.Pass(5 * time.Second)
	if off := sim.Ask(m.Process, (*node.Node).Time).Sub(sim.Epoch.Add(s.Now)); off.Abs() > time.Second {
		s.Failf("%s goes by a time that is %v ahead", m.Name, off)
	}
	m.Skew = 0
}

var _ = Stories.Tell(
	stage.Story{Name: "an edge restarts with its clock put right, while a regional is down", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartWithClock(s, s.C, -time.Hour, 0)
	}},

	stage.Story{Name: "a regional restarts with a wrong clock, while another is down", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartWithClock(s, s.ByName["r1"], 0, time.Hour)
	}},
)
