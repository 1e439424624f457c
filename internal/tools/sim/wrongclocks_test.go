package sim_test

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithWrongClocks(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.ClocksFrom, *stage.Seeds/10)
	for _, name := range []string{"freezes", "steps of the date", "boots", "cuts", "keys seen alive", "keys seen ended", "lives seen ended"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
