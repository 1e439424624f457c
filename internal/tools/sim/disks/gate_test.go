package disks

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithAnOperatorsSlips(t *testing.T) {
	t.Parallel()
	stage.Sweep(t, sim.SlipsFrom, *stage.Seeds/4)
}
