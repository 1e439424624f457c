package local

import (
	"testing"

	"golang.org/x/sys/unix"
)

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

func TestNodesWithOneCoreGetDifferentOnes(t *testing.T) {
	var machine unix.CPUSet
	for core := range 16 {
		machine.Set(2 * core)
	}
	disk, taken := []uint64{0, 0, 900}, map[unix.CPUSet]bool{}
	if shared := coresFor(4, machine, disk); shared.Count() != 15 || shared.IsSet(2) {
		t.Errorf("a larger node got %x", shared[0])
	}
	for range 15 {
		one := coresFor(1, machine, disk)
		if one.Count() != 1 || one.IsSet(2) || one[0]&machine[0] == 0 || taken[one] {
			t.Errorf("a small node got %x", one[0])
		}
		taken[one] = true
	}
}
