package overload

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestBirthsGoRoundARegionalWhoseDiskIsSlow(t *testing.T) {
	t.Parallel()
	for slow := range 3 {
		w := stage.NewTown(6, 1)
		failure := w.Try(func() {
			w.Open()
			edge := w.Machines[len(w.Machines)-1]
			births := func(n int) (ninthDecile time.Duration) {
				took := w.CallEach(w.Unborn(n), edge, "add", 5*time.Second)
				slices.Sort(took)
				return took[n*9/10]
			}
			births(700) // and so half of the shards
			regional := slices.DeleteFunc(slices.Clone(w.Machines), func(m *sim.Machine) bool { return m.Kind != member.Regional })[slow]
			before, owned := births(100), stage.Status(regional).Owned
			regional.DiskLag = 300 * ms
			first, during := births(100), births(100)
			t.Logf("%s: %v, then %v, then %v", regional.Name, before, first, during)
			if during > before*3/2 || stage.Status(regional).SyncMicros < 300_000 {
				w.Failf("births took %v, and take %v; its status has syncs of %d µs", before, during, stage.Status(regional).SyncMicros)
			}
			regional.DiskLag = 0
			if births(100); stage.Status(regional).Owned < owned {
				w.Failf("it owned %d shards, and has got back %d", owned, stage.Status(regional).Owned)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}

func TestAnEdgeWithMoreGroupsThanFitGivesThemBack(t *testing.T) {
	t.Parallel()
	w := stage.NewTown(12, 1)
	w.MemoryBytes = 30 << 10 // twenty groups
	failure := w.Try(func() {
		w.Open()
		from := w.Machines[len(w.Machines)-1]
		to := slices.MaxFunc(w.Machines[3:], func(a, b *sim.Machine) int {
			return int(w.City.RoundTrip(from.Profile, a.Profile) - w.City.RoundTrip(from.Profile, b.Profile))
		})
		players := w.Populate(from, 200)
		for range 3 {
			w.CallEach(players, to, "count", 5*time.Second)
		}
		if left := stage.Status(from).Owned; left > 20 {
			w.Failf("it still owns %d of %d", left, len(players))
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
