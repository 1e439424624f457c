package moves

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAGroupOutlivesItsNextVotersOnceOneHasTakenItOver(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "handed-over-move-loses-group", "stuck: after 12s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.HandOverAmidMove()
		s.Destroy(s.C)
		s.Destroy(s.D)
		s.MustWriteAt(s.A, 2*sim.FailOverWithin)
	}})
}
