package clocks

import (
	"testing"
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The world can't pass within a turn, so the node's clocks go ahead of it.
func TestANodeThatIsPausedInATurnGivesTheTimeSince(t *testing.T) {
	const pause = 20 * time.Second
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		p := s.C.Process
		passed := sim.Ask(p, func(n *node.Node) time.Duration {
			before := n.Time()
			p.BootedAt, p.Skew = p.BootedAt+pause, p.Skew+pause
			after, _ := n.TimeByClocks()
			return after.Sub(before)
		})
		if passed < pause-time.Second {
			s.Failf("after a pause of %v, it says that %v have passed", pause, passed)
		}
	})
}
