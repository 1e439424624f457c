package consensus

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAMintedBirthWhoseFirstVoterIsOutRidesABid(t *testing.T) {
	t.Parallel()
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOn(s.Owner, s.A, s.D)
		s.Pass(time.Second)
		s.Owner.Crash()
		s.Within(sim.ProgressWithin, func() bool { return slices.Contains(stage.Status(s.A).Down, s.Owner.Name) })
		s.Drop(s.A, s.D, wire.Update) // so that only a prepare can carry the write
		s.Stranger().Must(s.Put(), s.A, time.Second)
	}}
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		if failure := s.Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}
