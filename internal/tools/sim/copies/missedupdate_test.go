package copies

import (
	"strings"
	"testing"

	"tagalong/internal/tools/sim/stage"
)

func TestASiteThatMissesALargeUpdateServesItsSessionsWhenCutOff(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "missed-update-strands-sessions", func(s *stage.Stage) error {
		return readAfterAMiss(s, stage.Putting("cause", strings.Repeat("x", 20_000)))
	})
}
