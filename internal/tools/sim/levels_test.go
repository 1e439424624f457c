package sim_test

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWhoseGroupsAreNotAtTheirFunctionsLevels(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.LevelsFrom, *stage.Seeds/5)
	for _, name := range []string{"strict answered", "bounded answered", "causal answered", "takeovers"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
