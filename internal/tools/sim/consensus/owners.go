package consensus

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "power fails everywhere just after replies from slow disks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SyncTime = 40 * ms
		s.After(300*ms, s.Owner.StallDisk())
		for range 4 {
			s.Begin(s.Owner, s.Put())
			s.Pass(s.UpTo(30 * ms))
			s.Begin(s.Owner, s.Dump())
			s.Do(s.C, s.Put())
			for _, m := range s.Machines {
				m.CrashKeeping(0)
			}
			s.Heal()
			s.Await(sim.ProgressWithin, s.Weakness)
		}
	}, Catches: []string{"ack before sync", "owner counts its unsynced copy"}},

	{Name: "the owner is heard but can't hear, then the reverse, then reaches only edges", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, cut := range []func(){
			func() { s.Drop(stage.Anyone, s.Owner) },
			func() { s.Drop(s.Owner, stage.Anyone) },
			func() {
				s.SettleOn(s.Owner, s.ByName["r2"], s.B)
				for _, name := range []string{"r1", "r2", "r3"} {
					s.Drop(s.Owner, s.ByName[name])
					s.Drop(s.ByName[name], s.Owner)
				}
			},
		} {
			cut()
			s.Stranger().Must(s.Put(), s.C, sim.FailOverWithin)
			s.Heal()
			s.Pass(2 * time.Second)
			s.SettleOn(s.Owner, s.A, s.B)
		}
	}},

	{Name: "answers to an old read reach a deposed owner", Kind: stage.Strict, Play: func(s *stage.Stage) {
		deliver := s.Hold(stage.Anyone, s.Owner, wire.Ack)
		s.Begin(s.Owner, s.Dump())
		s.Pass(20 * ms)
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare)
		s.Drop(s.Owner, stage.Anyone, wire.Update)
		s.A.Campaign(s.G)
		s.Pass(20 * ms)
		s.Do(s.A, s.Put())
		s.Begin(s.Owner, s.Dump())
		s.Pass(5 * ms)
		deliver()
		s.Pass(100 * ms)
	}, Catches: []string{"late answer confirms a later read", "read shares a confirmation in flight"}},

	{Name: "a voter repeats a read to an owner that doesn't know it is deposed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		stage.DeposeUnawares(s)
		s.Drop(s.B, s.A, wire.Call)
		s.Do(s.B, s.Dump())
	}, Catches: []string{"assent to another owner counts"}},

	{Name: "an answer to an owner's last run reaches its next", Kind: stage.Strict, Play: func(s *stage.Stage) {
		deliver := s.Delay(s.A, s.Owner, wire.Ack, func() { s.Begin(s.Owner, s.Dump()) })
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Restart(s.Owner)
		s.A.Campaign(s.G)
		s.Pass(50 * ms)
		s.Do(s.A, s.Put())
		s.Begin(s.Owner, s.Dump())
		s.Pass(5 * ms)
		deliver()
		s.Pass(100 * ms)
	}, Catches: []string{"ballot survives a restart"}},

	{Name: "a voter promises, crashes and hears from the old owner", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.A, s.Owner, wire.Prepare, wire.Update)
		s.Drop(s.Owner, s.A, wire.Update)
		speak := s.Drop(s.A, s.B, wire.Update)
		free := s.Once(s.B.StallDisk())
		s.A.Campaign(s.G)
		s.Pass(20 * ms)
		s.Restart(s.B)
		free()
		s.Do(s.Owner, s.Put())
		speak()
		stage.LoseOwner(s)
	}, Catches: []string{"promise before sync"}},

	{Name: "a winner crashes before its own promise is durable", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.A, s.Owner, wire.Prepare, wire.Update)
		s.Drop(s.Owner, s.B, wire.Update)
		free := s.Once(s.A.StallDisk())
		s.A.Campaign(s.G)
		s.Pass(30 * ms)
		s.Restart(s.A)
		free()
		s.Do(s.Owner, s.Put())
		stage.LoseOwner(s)
	}, Catches: []string{"lead before the own promise is synced"}},

	{Name: "a deposed owner returns with more writes than its heir", Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := s.Isolate(s.Owner)
		for range 1 + s.Rand.IntN(4) {
			s.Begin(s.Owner, s.Put())
			s.Pass(5 * ms)
		}
		s.Pass(3 * time.Second)
		s.Do(s.A, s.Put())
		s.Drop(s.A, s.B, wire.Update)
		s.Begin(s.A, s.Put())
		back()
		s.Pass(time.Second)
		s.Do(s.A, s.Put())
		s.Isolate(s.A)
		s.Pass(500 * ms)
		s.Do(s.Owner, s.Dump())
	}, Catches: []string{"count another ballot's position", "delta ignores the ballot"}},

	{Name: "a snapshot arrives after the writes that followed it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		catchUp := s.Drop(s.Owner, s.A, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Drop(s.Owner, s.B, wire.Update, wire.Prepare)
		s.Restart(s.Owner)
		s.Pass(100 * ms)
		catchUp()
		deliver := s.Delay(s.Owner, s.A, wire.Update, func() {
			s.Owner.Campaign(s.G) // a bid would carry the snapshot itself
			s.Begin(s.Owner, s.Dump())
		})
		s.Do(s.Owner, s.Put())
		deliver()
		s.Pass(2 * ms)
		stage.LoseOwner(s)
	}, Catches: []string{"snapshot over a higher position"}},

	{Name: "a handoff arrives after its target has promised to another", Kind: stage.Strict, Play: func(s *stage.Stage) {
		// A handoff to the first in succession travels alone, with no write to change the order.
		s.A.Campaign(s.G)
		s.Pass(200 * ms)
		s.Owner, s.A = s.A, s.Owner
		s.Drop(stage.Anyone, s.A, wire.Call, wire.Nudge)
		deliver := s.Delay(s.Owner, s.A, wire.Handoff, func() { s.Voter(s.G, s.A, s.Owner, s.B) })
		s.Drop(s.B, s.Owner, wire.Prepare, wire.Update)
		speak := s.Drop(s.B, s.A, wire.Update)
		s.Drop(s.A, s.B, wire.Update, wire.Prepare)
		s.Pass(50 * ms)
		s.B.Campaign(s.G)
		s.Pass(50 * ms)
		deliver()
		s.Pass(5 * ms)
		s.Do(s.A, s.Put())
		speak()
		s.Do(s.B, s.Dump())
	}, Catches: []string{"handoff below the promise"}},

	{Name: "a handoff races a takeover of the same round", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		speak := s.Drop(s.B, stage.Anyone, wire.Prepare)
		s.B.Campaign(s.G)
		s.A.Campaign(s.G)
		s.Pass(60 * ms)
		s.Drop(stage.Anyone, s.C, wire.Call)
		deliver := s.Delay(s.A, s.C, wire.Handoff, func() { s.Voter(s.G, s.C, s.A, s.B, s.Owner, s.D) })
		s.Pass(30 * ms)
		for _, m := range []*sim.Machine{s.A, s.C} {
			s.Drop(s.B, m, wire.Prepare, wire.Update)
		}
		speak()
		s.Pass(150 * ms)
		s.Do(s.B, s.Put())
		deliver()
		s.Pass(5 * ms)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"hop outranks run"}},

	{Name: "a handoff reaches a voter that has lost sight of its fellows", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r2 := s.ByName["r2"]
		deliver := s.Delay(s.Owner, s.C, wire.Handoff, func() { s.Voter(s.G, s.C, s.D, r2) })
		for _, m := range []*sim.Machine{s.D, r2} {
			s.Drop(s.C, m)
			s.Drop(m, s.C)
		}
		s.Pass(s.UpTo(2 * time.Second))
		if s.Chance(0.5) {
			deliver()
		}
		s.Stranger().Must(s.Put(), sim.Pick(s.Rand, s.A, s.B, s.D), sim.FailOverWithin)
	}},

	{Name: "a learner that is behind loses its bid, and only then hears that it has taken a promise", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.C, s.Owner, wire.Ack)
		s.Voter(s.G, s.Owner, s.C, s.B)
		s.Pass(500 * ms)
		s.Drop(stage.Anyone, s.C, wire.Update)
		s.Drop(stage.Anyone, s.B, wire.Update)
		s.Drop(s.A, s.B, wire.Prepare)
		s.A.Campaign(s.G)
		s.Do(s.A, s.Put())
		unheard := s.Drop(s.C, s.B, wire.Prepare)
		s.C.Campaign(s.G) // so that its next ballot is above the owner's
		s.Pass(400 * ms)
		unheard()
		promised, nudges := s.Hold(s.B, s.C, wire.Promise), stage.Link(s.C, stage.Anyone, true, []wire.Kind{wire.Nudge})
		s.Once(s.Sever(nudges))
		s.C.Campaign(s.G)
		s.Pass(20 * ms)
		promised()
		if s.Pass(50 * ms); len(nudges.Held) == 0 {
			s.Failf("stuck: %s waits for the learner, which has asked no other voter to take over", s.B.Name)
		}
	}, Catches: []string{"late promise is ignored"}},

	{Name: "a far entry's write meets one slow disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.Owner, s.B, wire.Update)
		s.After(200*ms, sim.Pick(s.Rand, s.Owner, s.A).StallDisk())
		s.Do(s.ByName["r1"], s.Put())
	}, Catches: []string{"owner offers before its sync", "vote before sync", "offer needs no votes"}},

	{Name: "an owner that false alarms have made patient is outranked by a voter that is gone", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(s.A, s.Owner)
		s.Drop(s.A, s.B, wire.Update)
		s.A.Campaign(s.G)
		s.Pass(200 * ms)
		s.Isolate(s.A)
		s.MakePatient(s.Owner, s.C, s.D, s.ByName["r1"], s.ByName["r2"])
		s.Stranger().Must(s.Put(), s.Owner, sim.FailOverWithin) // it is ahead once it has written, so no other voter can win
	}, Catches: []string{"voter defers without a limit"}},
}...)
