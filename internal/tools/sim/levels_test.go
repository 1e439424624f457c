package sim

import "testing"

func TestSeedsWhoseGroupsAreNotAtTheirFunctionsLevels(t *testing.T) {
	t.Parallel()
	summary := sweep(t, LevelsFrom, *seeds/5)
	// Local writes are so rare here that a batch may have none, so more seeds are played until one has.
	for played := *seeds / 5; summary.Stats["local writes"] == 0 && played < *seeds; played += 20 {
		summary.Stats["local writes"] = sweep(t, LevelsFrom+played, 20).Stats["local writes"]
	}
	for _, name := range []string{"strict answered", "bounded answered", "causal answered", "takeovers", "local writes"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
