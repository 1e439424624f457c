package local

import "testing"

func TestOnlyACoreWithMostOfTheDisksInterruptsIsSpared(t *testing.T) {
	if core, found := diskCore([]uint64{3, 0, 900, 5}); !found || core != 2 {
		t.Errorf("got core %d, %v", core, found)
	}
	for _, spread := range [][]uint64{nil, {0, 0}, {400, 500, 300}} {
		if core, found := diskCore(spread); found {
			t.Errorf("%v gave core %d", spread, core)
		}
	}
}
