package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "a new voter takes over in a joint config that the old voters never saw", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range []*sim.Machine{s.A, s.B} {
			s.Drop(stage.Anyone, m, wire.Update)
		}
		s.Voter(s.G, s.C, s.D, s.ByName["r2"])
		s.Pass(400 * ms) // for the learners to catch up, and be sent the joint config
		s.C.Campaign(s.G)
		s.Pass(100 * ms)
		s.Do(s.C, s.Put())
		s.Heal()
		s.Isolate(s.A, s.B)
		s.A.Campaign(s.G)
		s.Do(s.A, s.Dump())
	}},

	{Name: "an owner restarts in a joint config that the old voters never saw", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range []*sim.Machine{s.A, s.B} {
			s.Drop(stage.Anyone, m, wire.Update, wire.Release)
		}
		s.Voter(s.G, s.Owner, s.D, s.ByName["r2"])
		s.Pass(600 * ms)
		s.Restart(s.Owner)
		s.Pass(200 * ms)
		s.Do(s.Owner, s.Put())
		s.Do(s.Owner, s.Put())
		s.Heal()
		s.Isolate(s.A, s.B)
		s.A.Campaign(s.G)
		s.Do(s.A, s.Dump())
	}, Catches: []string{"change before the opening write commits"}},

	{Name: "a group leaves and returns while a slow write runs", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SlowCalls, s.SlowTime = 1, 3*time.Second
		s.Begin(s.Owner, s.Add(0))
		s.Pass(5 * ms)
		s.SlowCalls = 0
		s.A.Campaign(s.G)
		s.Do(s.A, s.Add(0))
		s.Owner.Campaign(s.G)
		s.Pass(3 * time.Second)
	}, Catches: []string{"slow write outlives its ballot"}},

	{Name: "a joint config stays on its owner's disk, and an heir that has only taught the same learner fails", Kind: stage.Strict, Play: func(s *stage.Stage) {
		learner := s.ByName["r1"]
		s.Drop(s.Owner, s.A, wire.Update)
		mute := s.Drop(s.Owner, s.B, wire.Update)
		s.Voter(s.G, s.Owner, s.A, learner)
		s.Pass(600 * ms)
		s.Drop(s.A, s.Owner)
		s.Drop(s.A, s.B, wire.Update)
		s.A.Campaign(s.G)
		s.Pass(30 * ms)
		s.Voter(s.G, s.A, s.B, learner)
		s.Pass(400 * ms)
		s.Isolate(s.A)
		mute()
		s.Stranger().Must(s.Put(), s.B, sim.FailOverWithin)
	}, Catches: []string{"learner outruns the voters"}},

	{Name: "a birth is cut short, and then the disks are replaced one by one", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.G = s.AddGroup("kv", call.Strict)
		s.Begin(s.C, s.Put())
		s.Pass(s.UpTo(40 * ms))
		s.C.Crash()
		s.Pass(time.Second)
		s.C.Start()
		for _, m := range s.Machines {
			s.Await(sim.RepairWithin, s.Weakness)
			s.Pass(time.Second)
			s.Await(sim.RepairWithin, s.Weakness)
			m.ReplaceDisk(sim.NewDisk())
			m.Start()
		}
	}, Catches: []string{"repair overlooks unborn groups"}},

	{Name: "a forced move names a node that has just said that it has no voter", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.C, s.A, s.B)
		s.Do(s.D, s.Dump())
		hear := s.Drop(stage.Anyone, s.D, wire.Hint)
		s.SettleOn(s.Owner, s.A, s.B)
		hear()
		s.Restart(s.C)
		s.Pass(2 * time.Second)
		began := s.Now
		if err := s.Command(s.D, func(at *node.Node, done func(*call.Error)) { at.Move(s.G.Group, s.C.Name, done) }); err != nil || s.Now-began > time.Second {
			s.Failf("the move took %v: %v", s.Now-began, err)
		}
	}},

	{Name: "a group is deleted while a voter is down, and stays so", Kind: stage.Strict, Play: func(s *stage.Stage) {
		sim.Pick(s.Rand, s.Owner, s.A, s.B).Crash()
		s.Demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(s.G.Group, done) })
		s.Groups = nil
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Await(sim.ProgressWithin, s.Weakness)
		for _, m := range s.Machines {
			reply := s.CallAt(m, call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}")})
			if reply.Err == nil || reply.Err.Code != call.NotFound {
				s.Failf("at %s, a deleted group gives %s, %v", m.Name, reply.Result, reply.Err)
			}
		}
		s.Await(sim.RepairWithin, func() string { return s.NeedlessVoter(s.G, nil) })
	}},

	{Name: "forced moves cross", Kind: stage.Strict, Play: func(s *stage.Stage) {
		moved := 0
		const moves = 5
		for range moves {
			at, to := sim.Pick(s.Rand, s.ByName["r1"], s.ByName["r2"], s.B).Process, sim.Pick(s.Rand, s.Owner, s.A, s.B, s.C)
			at.Post(func() { at.Node.Move(s.G.Group, to.Name, func(*call.Error) { moved++ }) })
			s.Pass(s.UpTo(5 * ms))
		}
		if !s.Within(3*time.Second, func() bool { return moved == moves }) {
			s.Failf("only %d of the moves have ended", moved)
		}
	}},
}...)
