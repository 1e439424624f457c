package disks

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithRecoveries(t *testing.T) {
	t.Parallel()
	stage.Sweep(t, sim.RecoveriesFrom, *stage.Seeds/4)
}
