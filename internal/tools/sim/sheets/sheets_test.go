package sheets

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithSheets(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.SheetsFrom, *stage.Seeds/5)
	for _, name := range []string{"local writes", "stale IDs", "writes settled", "sessions given up", "sessions lost with a sheet"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
