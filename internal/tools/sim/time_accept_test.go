package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/node"
)

func TestTheClocksCanBeAcceptedBesideADeadRegional(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "dead-regional-blocks-time-accept", func(s *stage) (broken error) {
		s.keepsMemory = false
		dead := s.byName["r3"]
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		s.pass(15 * time.Minute)
		for _, m := range s.machines {
			if m != dead {
				m.start()
			}
		}
		s.pass(progressWithin)
		if err := s.command(s.byName["r1"], (*node.Node).AcceptClocks); err != nil {
			broken = fmt.Errorf("two regionals of three can't accept their clocks: %w", err)
		}
		dead.start()
		s.acceptClocks(s.machines)
		return broken
	})
}
