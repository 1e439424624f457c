package sim_test

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithBackstops(t *testing.T) {
	t.Parallel()
	seeds := max(*stage.Seeds/15, 3)
	stage.Sweep(t, sim.BackstopsFrom+sim.RecoveriesFrom, seeds)
	for _, kind := range []uint64{0, sim.TwoDisksFrom} {
		if summary := stage.Sweep(t, sim.BackstopsFrom+kind, seeds); summary.Stats["backstops found"] == 0 {
			t.Errorf("no seed from %d had a backstop", sim.BackstopsFrom+kind)
		}
	}
}
