package sandbox

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/function"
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

// Whoever guesses the 64 bits of a seed can do what the second node does here.
func TestASeedAloneTellsNothingOfAPrivateRun(t *testing.T) {
	t.Parallel()
	module, rigs := build(t, "testdata/probe"), []*rig{newRig(t, Config{}), newRig(t, Config{})}
	roll := func(node int, private bool) string {
		r := rigs[node]
		inv := r.invocation(r.load(module), "probe.dice", ``)
		inv.Seed, inv.Private = 7, private
		return string(r.call(inv).Result)
	}
	if first := roll(0, true); first == roll(1, true) || first != roll(0, true) {
		t.Error("a private run must repeat itself on its own node, as when a worker starts it again, and on no other")
	}
	if roll(0, false) != roll(1, false) {
		t.Error("another node can't repeat a causal run")
	}
}

func TestACausalWritesRandomnessHasMoreThanItsSeed(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	inv := r.invocation(r.load(build(t, "testdata/probe")), "probe.dice", ``)
	inv.Seed, inv.HashSeed, inv.Secret = 7, 1, function.Secret{1}
	if guess := rand.New(rand.NewChaCha8([32]byte{7})).Uint32(); strings.HasPrefix(string(r.call(inv).Result), fmt.Sprintf("[%d,", guess)) {
		t.Errorf("the seed alone foretold the roll %d", guess)
	}
}
