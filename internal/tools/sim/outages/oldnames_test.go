package outages

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestANameFromBeforeAPowerCutBearsTwoOutages(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "old-crash-blocks-minted-names", "stuck: after 6s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Blind = false // which would skip the surveys
		voters := s.SpareBeforePowerCut()
		s.Isolate(s.EdgesOf(voters)[1:3]...)
		s.MustWriteAt(voters[0], sim.FailOverWithin)
	}})
}
