package clocks

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim/stage"
)

// The site can't tell such a caller from one that is right, after a freeze.
func TestACutOffSiteServesACallerThatIsAMinuteAhead(t *testing.T) {
	stage.ShowsAt(t, stage.Causal, "cut-off-site-refuses-fast-caller", func(s *stage.Stage) error {
		if err := askTheTimeFromAhead(s, time.Minute); err != nil {
			return err
		}
		return nil
	})
}
