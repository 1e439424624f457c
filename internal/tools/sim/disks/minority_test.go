package disks

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// These stories put back whole volumes, which can't tell that they are copies, and no node's last seen count exposes them.

func TestSeedsInWhichTwoDisksOfFiveGoBad(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.TwoDisksFrom, *stage.Seeds/2)
	if summary.Stats["pairs of disks lost"] == 0 {
		t.Error("no seed had two bad disks at once")
	}
}
