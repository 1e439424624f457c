package deploys

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

func TestADeployThatIsRefusedInAnOutageLowersNoBound(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Bounded, "refused-deploy-lowers-bound", func(s *stage.Stage) error {
		s.MustWork(s.DeployBound(20 * time.Second))
		s.Isolate(s.D)
		mustName(s, s.DeployBound(call.DefaultBound), s.D)
		return readWithinTheLongBound(s)
	})
}
