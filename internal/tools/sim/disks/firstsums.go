package disks

import (
	"slices"

	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// stopAsFirstRelease stops every machine, and takes the checksums of all replicas away.
func stopAsFirstRelease(s *stage.Stage) {
	for _, m := range s.Machines {
		m.CrashKeeping(len(m.Disk.TurnEnds))
		m.Disk.ForgetChecksums()
	}
}

func mustBeUnconfirmed(s *stage.Stage, g *sim.TrackedGroup) {
	s.Await(sim.ProgressWithin, func() string {
		return unless(slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return slices.Contains(stage.Status(m).Unconfirmed, g.String()) }), "no node names the group")
	})
}

var _ = Stories.Tell(
	stage.Story{Name: "the owner has lost a key before it had a checksum", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		stopAsFirstRelease(s)
		lose(s, s.Owner, put)
		s.Heal()
		s.MustWriteAt(s.Owner, sim.ProgressWithin)
		s.MustHold(s.Owner, put)
	}, Catches: []string{"a first checksum is taken on trust"}},

	stage.Story{Name: "replicas with no checksums have stopped at three different writes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.WriteWithout(s.B)
		s.Drop(stage.Anyone, s.A, wire.Update)
		s.Begin(s.Owner, s.Put())
		s.Pass(100 * ms)
		stopAsFirstRelease(s)
		s.Heal()
		mustBeUnconfirmed(s, s.G)
	}},

	stage.Story{Name: "two replicas with no checksums differ, and the third lags", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(stage.Anyone, s.B, wire.Update)
		put := s.PutEverywhere()
		stopAsFirstRelease(s)
		lose(s, s.A, put)
		s.Heal()
		mustBeUnconfirmed(s, s.G)
		if reply := s.ReplyTo(s.A, s.Dump()); reply.Err == nil {
			s.Failf("a read gives %s", reply.Result)
		}
		mustRecover(s, s.G.Group, service.Recovery{}, service.NotRecovered, "is damaged")
		mustRecover(s, s.G.Group, service.Recovery{Force: true}, service.WasRecovered, "may be missing or wrong")
		mustDeleteRuined(s)
	}},
)
