package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFamiliesAreFoundAsInAMapWhileTheirTableGrowsAndShrinks(t *testing.T) {
	var table byFamily[int]
	model, r := map[family]int{}, rand.New(rand.NewPCG(1, 2))
	families := make([]family, 2000)
	for i := range families {
		families[i] = family(r.Uint64() | 1) // slots in order would hardly collide
	}
	for step := range 200_000 {
		f, filling := families[r.IntN(len(families))], step/20_000%2 == 0
		want, had := model[f]
		if got := table.get(f); had != (got != nil) || had && *got != want {
			t.Fatalf("step %d: family %d has %v, and should have %d (%v)", step, f, got, want, had)
		}
		if filling && step%4 != 0 {
			*table.add(f) += step
			model[f] += step
		} else if had {
			table.remove(f)
			delete(model, f)
		}
		if step%1000 == 0 && !slices.Equal(slices.Sorted(table.all), slices.Sorted(maps.Keys(model))) {
			t.Fatalf("step %d: the table lists other families than it was given", step)
		}
	}
	if table.count != len(model) || len(table.places) > 256 {
		t.Errorf("%d families are counted as %d, and have %d places", len(model), table.count, len(table.places))
	}
}
