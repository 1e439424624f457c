package sim_test

import (
	"testing"

	"tagalong/internal/tools/sim"
)

// These are the seeds that .ci/run plays.
const firstInCI, lastInCI = 1001, 4000

func TestEveryTwoFeaturesMeetUnlessOneRulesOutTheOther(t *testing.T) {
	t.Parallel()
	meetings := map[[2]string]int{}
	for seed := uint64(firstInCI); seed <= lastInCI; seed++ {
		drawn := sim.FeaturesOf(seed)
		for i, a := range drawn {
			for _, b := range drawn[:i] {
				meetings[[2]string{a.Name, b.Name}]++
			}
		}
	}
	pairs := 0
	for i, a := range sim.Features {
		for _, b := range sim.Features[:i] {
			pairs++
			if n := meetings[[2]string{a.Name, b.Name}]; (n == 0) != a.RulesOut(b) {
				t.Errorf("%d seeds have both %s and %s", n, a.Name, b.Name)
			}
		}
	}
	t.Logf("%d of %d pairs meet", len(meetings), pairs)
}
