package outages

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAMachineThatGoesBackWithItsMemoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "machine-put-back-with-its-memory", stage.IsLost, stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.Put()
		// The simulator can't copy a process, so this one is killed first. Its watermark is what goes back.
		s.GoBackWithMemory(func() { s.Stranger().Must(put, s.Owner, sim.FailOverWithin) })
		s.StartAndUrge(s.B, 6*time.Second)
		s.MustHold(s.B, put)
	}})
}

func TestAMachineCrashBesideAnOutageStopsNoGroup(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "machine-crash-beside-outage-stops-births", "stuck: after 6s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Owner.Crash()
		s.Pass(time.Second)
		s.KeepsMemory = false
		s.Restart(s.A)
		s.MustWriteAt(s.B, sim.FailOverWithin)
	}})
}
