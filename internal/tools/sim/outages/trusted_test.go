package outages

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithTrustedDisks(t *testing.T) {
	t.Parallel()
	stage.Sweep(t, sim.TrustedDisksFrom, *stage.Seeds/4)
}
