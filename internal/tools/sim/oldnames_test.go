package sim

import "testing"

func TestANameFromBeforeAPowerCutBearsTwoOutages(t *testing.T) {
	t.Parallel()
	mustShow(t, "old-crash-blocks-minted-names", "stuck: after 6s, put", story{kind: strict, play: func(s *stage) {
		s.blind = false // which would skip the surveys
		voters := s.spareBeforePowerCut()
		s.isolate(s.edgesOf(voters)[1:3]...)
		s.mustWriteAt(voters[0], failOverWithin)
	}})
}
