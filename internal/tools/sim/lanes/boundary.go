package lanes

import (
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "a voter crashes just after its ack, and the owner's disk goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.Owner.Disk.AfterCrash(0)
		s.Drop(s.Owner, s.B, wire.Update)
		deliver := s.Delay(s.A, s.Owner, wire.Ack, func() { s.Begin(s.Owner, s.Put()) })
		s.A.CrashKeeping(0)
		deliver()
		s.Pass(10 * ms)
		s.Drop(s.A, stage.Anyone, wire.Update, wire.Prepare, wire.Promise)
		s.Owner.ReplaceDisk(copied)
		s.A.Start()
		s.Owner.Start()
		s.Pass(200 * ms)
		s.Isolate(s.A)
		s.B.Campaign(s.G)
		s.Pass(500 * ms)
		s.Do(s.B, s.Dump())
	}, Catches: []string{"a lane's unconfirmed writes are merged after the sync has started"}},
}...)
