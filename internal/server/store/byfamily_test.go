package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/node/keyspace"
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

func TestALayerThatIsBusierThanTheLastNeedNotGrowItsTables(t *testing.T) {
	fill := func(l *layer, slots int) *layer {
		for slot := range slots {
			l.apply(opSet, keyspace.Data.Numbered(uint64(slot), "key"), nil)
		}
		return l
	}
	quiet := fill(newLayer(), 2000)
	busy := quiet.successor(4 * quiet.bytes)
	keys, families := len(busy.index), len(busy.families.places)
	if fill(busy, 7500); len(busy.index) != keys || len(busy.families.places) != families {
		t.Errorf("its tables grew from %d and %d places to %d and %d", keys, families, len(busy.index), len(busy.families.places))
	}
	if next := busy.successor(busy.bytes); len(next.index) != keys {
		t.Errorf("after a full layer with %d places, the next has %d", keys, len(next.index))
	}
}
