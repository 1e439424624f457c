package deploys

import (
	"errors"
	"testing"

	"tagalong/internal/tools/sim/stage"
)

func TestAMethodThatADeployClosesIsClosedInACut(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Strict, "closed-method-stays-open-in-cut", func(s *stage.Stage) error {
		req, _ := closeInCut(s)
		if s.CallAt(s.A, req).Err == nil {
			return errors.New("a player's call is served")
		}
		return nil
	})
}
