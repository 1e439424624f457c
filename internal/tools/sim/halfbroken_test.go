package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/member"
)

// unborn gives players whose groups have yet to be called.
func (t *town) unborn(n int) (players []*player) {
	for range n {
		t.born++
		players = append(players, &player{group: named("kv", strconv.Itoa(t.born))})
	}
	return players
}

func TestBirthsGoRoundARegionalWhoseDiskIsSlow(t *testing.T) {
	t.Parallel()
	for slow := range 3 {
		w := newTown(6, 1)
		failure := w.try(func() {
			w.open()
			edge := w.machines[len(w.machines)-1]
			births := func(n int) (ninthDecile time.Duration) {
				took := w.callEach(w.unborn(n), edge, "add", 5*time.Second)
				slices.Sort(took)
				return took[n*9/10]
			}
			births(700) // and so half of the shards
			regional := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Kind != member.Regional })[slow]
			before, owned := births(100), regional.status().Owned
			regional.diskLag = 300 * ms
			first, during := births(100), births(100)
			t.Logf("%s: %v, then %v, then %v", regional.Name, before, first, during)
			if during > before*3/2 || regional.status().SyncMicros < 300_000 {
				w.failf("births took %v, and take %v; its status has syncs of %d µs", before, during, regional.status().SyncMicros)
			}
			regional.diskLag = 0
			if births(100); regional.status().Owned < owned {
				w.failf("it owned %d shards, and has got back %d", owned, regional.status().Owned)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}

func TestAnEdgeWithMoreGroupsThanFitGivesThemBack(t *testing.T) {
	t.Parallel()
	w := newTown(12, 1)
	w.memoryBytes = 30 << 10 // twenty groups
	failure := w.try(func() {
		w.open()
		from := w.machines[len(w.machines)-1]
		to := slices.MaxFunc(w.machines[3:], func(a, b *machine) int {
			return int(w.city.RoundTrip(from.Profile, a.Profile) - w.city.RoundTrip(from.Profile, b.Profile))
		})
		players := w.populate(from, 200)
		for range 3 {
			w.callEach(players, to, "count", 5*time.Second)
		}
		if left := from.status().Owned; left > 20 {
			w.failf("it still owns %d of %d", left, len(players))
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
