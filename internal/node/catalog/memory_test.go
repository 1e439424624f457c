package catalog

import (
	"fmt"
	"runtime"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/frames"
)

// checkOldVersions has a catalog take 1,000 versions with 100 methods each, of which the given ones differ.
func checkOldVersions(firstMethod func(version uint64) string) error {
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	k := &Catalog{Links: new(frames.Links), functions: map[string][]function.Deployment{}, versions: map[string]uint64{}, early: map[string]uint64{}}
	before := live()
	for version := uint64(1); version <= 1000; version++ {
		methods := map[string]function.Method{firstMethod(version): {}}
		for i := range 99 {
			methods[fmt.Sprint("method", i)] = function.Method{}
		}
		d := function.Deployment{Name: "f", Version: version, Manifest: function.Manifest{Level: call.Strict, Methods: methods}}
		k.add([]entry{{Name: fmt.Sprint(functionNames, "f/", version), Version: version, Value: toJSON(storedDeployment{Deployment: d})}})
	}
	if kept := live() - before; kept > 1<<20 || len(k.Versions("f")) != 1000 {
		return fmt.Errorf("%d versions take %d KiB", len(k.Versions("f")), kept>>10)
	}
	return nil
}

func TestVersionsWithTheSameMethodsTakeLittleMemory(t *testing.T) {
	if err := checkOldVersions(func(uint64) string { return "first" }); err != nil {
		t.Error(err)
	}
}

func TestVersionsWithOtherMethodsTakeLittleMemory(t *testing.T) {
	if err := checkOldVersions(func(version uint64) string { return fmt.Sprint("first", version) }); err != nil {
		t.Error(err)
	}
}
