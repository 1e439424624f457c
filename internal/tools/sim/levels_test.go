package sim

import "testing"

func TestSeedsWhoseGroupsAreNotAtTheirFunctionsLevels(t *testing.T) {
	t.Parallel()
	summary := sweep(t, LevelsFrom, *seeds/5)
	for _, name := range []string{"strict answered", "bounded answered", "causal answered", "takeovers"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}
