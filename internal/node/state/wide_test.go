package state

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"tagalong/internal/function"
)

// The model is every add that no delete had seen. Each site runs only what its own view allows, as a call would.
func TestConcurrentAddsSumExactlyPast64Bits(t *testing.T) {
	passed := 0
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		g, want := newCausalGroup(4), new(big.Int)
		deleter := g.sites[3]
		for _, s := range g.sites[:3] {
			for range 1 + r.IntN(4) {
				n := []int64{math.MaxInt64, math.MinInt64, int64(r.Uint64()), r.Int64(), 1}[r.IntN(5)]
				if e, _ := (Values{s.view(), g.now}).Entry("k"); second(e.Add(n, 0)) == nil {
					g.run(s, g.newID(), addTo(n, 0))
					want.Add(want, big.NewInt(n))
				}
			}
		}
		if seed%2 == 0 {
			g.run(deleter, g.newID(), deletion)
		}
		g.converge(g.sites...)
		e, _ := Values{g.keys, g.now}.Entry("k")
		if _, err := e.Count(); g.shows() != want.String() || (err == nil) != want.IsInt64() {
			t.Fatalf("seed %d: the group shows %s, not %s; counting it gives %v", seed, g.shows(), want, err)
		}
		if !want.IsInt64() {
			passed++
		}
		g.run(deleter, g.newID(), deletion)
		if g.converge(deleter); g.shows() != "absent" {
			t.Fatalf("seed %d: a delete that saw all leaves %s", seed, g.shows())
		}
	}
	if passed < 20 {
		t.Errorf("only %d sums passed 64 bits", passed)
	}
}

func second[T any](_ T, err error) error { return err }

func TestACountPast64BitsSurvivesAnArchive(t *testing.T) {
	g := newCausalGroup(2)
	for _, s := range g.sites {
		g.run(s, g.newID(), addTo(math.MaxInt64, 0))
	}
	g.converge(g.sites...)
	archive, into := NewArchive(&g.header), newCausalGroup(0)
	into.change(func(d *Draft) { _ = d.Import(archive.Part(g.keys, ""), 1, into.now) })
	if got := into.shows(); got != "18446744073709551614" {
		t.Errorf("the import shows %s", got)
	}
}

func TestAddsSpanAnyTwoCounts(t *testing.T) {
	counts := []int64{math.MinInt64, -1, 0, 1, math.MaxInt64}
	for _, from := range counts {
		for _, to := range counts {
			sum := big.NewInt(from)
			for _, e := range adds(function.Effect{}, from, to) {
				sum.Add(sum, big.NewInt(e.N))
			}
			if sum.Cmp(big.NewInt(to)) != 0 {
				t.Errorf("from %d to %d, the adds come to %s", from, to, sum)
			}
		}
	}
}
