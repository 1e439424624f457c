package liveness

import "testing"

func TestAnyTardinessOfARefugeRaisesTheBarForLeaving(t *testing.T) {
	for _, c := range []struct {
		own, refuge float64
		leaves      bool
	}{{0.09, 0, false}, {0.11, 0, true}, {0.11, 0.01, false}, {0.18, 0.02, false}, {0.21, 0.02, true}, {0.9, 1, false}} {
		if got := worthLeaving(c.own, c.refuge); got != c.leaves {
			t.Errorf("%v late, beside a refuge with %v: leaves is %v", c.own, c.refuge, got)
		}
	}
}
