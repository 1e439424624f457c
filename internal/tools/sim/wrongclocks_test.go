package sim

import "testing"

func TestSeedsWithWrongClocks(t *testing.T) {
	t.Parallel()
	summary := sweep(t, ClocksFrom, *seeds/10)
	for _, name := range []string{"freezes", "steps of the date", "boots", "cuts", "keys seen alive", "keys seen ended", "lives seen ended"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
