package server

import (
	"testing"

	"tagalong/internal/member"
)

func TestANodeHasMoreThreadsThanItsBudgetOnlyOnASingleCore(t *testing.T) {
	for _, c := range []struct{ budget, cores, usual, want int }{{1, 1, 1, 2}, {4, 1, 1, 2}, {1, 8, 8, 1}, {4, 8, 8, 4}, {4, 8, 2, 2}} {
		if got := threadsFor(c.budget, c.cores, c.usual); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestOnlyALargeHeapInALargeBudgetGathersMoreGarbageThanItsSize(t *testing.T) {
	for _, mib := range []struct{ live, total, want int64 }{{8, 2048, 16}, {60, 2048, 60}, {128, 2048, 320}, {400, 2048, 512}, {800, 2048, 800}, {128, 512, 128}} {
		if got := heapGrowth(mib.live<<20, 4<<20, mib.total<<20) >> 20; got != mib.want {
			t.Errorf("%+v: got %d", mib, got)
		}
	}
}

func TestTheSmallestNodesCachesMakeRoomForItsModules(t *testing.T) {
	for budget, want := range map[int]int64{128: 4, 160: 12, 2048: 248} {
		if got := shareOut(member.Profile{MemoryMiB: budget}).store >> 20; got != want {
			t.Errorf("of %d MiB the store gets %d, not %d", budget, got, want)
		}
	}
}
