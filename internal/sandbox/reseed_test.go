package sandbox

import (
	"strings"
	"testing"
)

func TestMapOrderSelectAndHashSeedsDifferFromCallToCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/shuffle"))
	for _, c := range [][2]string{{"first", ""}, {"select", ""}, {"hash", ""}, {"hash", strings.Repeat("x", 500)}} {
		results := map[string]bool{}
		for seed := range uint64(40) {
			inv := r.invocation(hash, "shuffle."+c[0], c[1])
			inv.Seed = seed
			results[string(r.call(inv).Result)] = true
		}
		if len(results) < 6 {
			t.Errorf("40 calls of %s, after %d draws, gave %v", c[0], len(c[1]), results)
		}
	}
}
