package outages

import (
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "a voter restarts while another is gone for good, and the group moves on without that one", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		s.D.Crash()
		s.Restart(s.A)
		s.Voter(s.G, s.Owner, s.A, s.B)
		s.Pass(3 * time.Second)
		s.Isolate(sim.Pick(s.Rand, s.Owner, s.B))
		s.Stranger().Must(s.Put(), s.A, sim.FailOverWithin)
	}},

	{Name: "all lose power while one follower alone holds a write, and it goes out again within a second", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(time.Second)
		free, lift := s.Once(s.Owner.StallDisk()), s.Drop(s.Owner, s.A, wire.Update)
		s.Begin(s.Owner, s.Put())
		s.Pass(150 * ms)
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		free()
		lift()
		for _, m := range s.Machines {
			s.After(s.UpTo(60*ms), m.Start)
		}
		s.Pass(70 * ms)
		for range 4 {
			s.Begin(sim.Pick(s.Rand, s.Owner, s.A, s.B, s.C), s.Put())
			s.Pass(s.UpTo(60 * ms))
		}
		s.Pass(800 * ms)
		s.Isolate(s.B)
		s.Stranger().Must(s.Put(), s.Owner, 8*time.Second)
	}, Catches: []string{"candidate awaits its own answer"}},

	{Name: "an owner of five restarts while a voter is gone for good", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		s.D.Crash()
		s.Restart(s.Owner)
		s.Stranger().Must(s.Put(), s.A, sim.FailOverWithin)
	}},

	{Name: "a voter stops as soon as another is ready after a restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.After(300*ms, s.Hold(s.Owner, s.A))
		s.Restart(s.A)
		s.Within(3*time.Second, func() bool { return sim.Ask(s.A.Process, (*node.Node).Status).Ready })
		s.Isolate(s.Owner)
		s.Stranger().Must(s.Put(), s.A, sim.FailOverWithin)
	}},
}...)
