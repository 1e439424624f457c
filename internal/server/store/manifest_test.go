package store

import (
	"bytes"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tagalong/internal/tools/localtest/damage"
)

func manifestIn(t testing.TB, files vfs.FS, dir string) string {
	found, err := pebble.Peek(dir, files)
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Base(found.ManifestFilename)
}

func become(content []byte) damage.Harm {
	return damage.Harm{To: func([]byte) []byte { return content }}
}

// checkAsUncounted checks a store as if it had no tally, which can then judge the verdict.
func checkAsUncounted(files vfs.FS) error {
	e := &engine{dir: "store", limits: limitsFor(4 << 20), files: newFiles(files), logger: slog.New(slog.DiscardHandler)}
	e.files.check = e.check
	return e.checkManifest()
}

func TestAStoreOfTheFirstReleaseOpensAfterAPowerCutInItsManifest(t *testing.T) {
	dir := t.TempDir()
	unpackSample(t, firstCountedFormat-1, dir)
	folder, name := readFolder(t, dir), manifestIn(t, vfs.Default, dir)
	want, err := open(dir, vfs.Default)
	if err != nil {
		t.Fatal(err)
	}
	for begun := 1; begun < 30; begun++ { // of a record
		for _, zeros := range []int{0, 100} {
			torn := string(folder[name]) + string(folder[name][:begun]) + strings.Repeat("\x00", zeros)
			if got, err := open("store", inMemory(t, folder, name, become([]byte(torn)))); err != nil || !maps.Equal(got, want) {
				t.Errorf("%d bytes and %d zeros: %d keys of %d, %v", begun, zeros, len(got), len(want), err)
			}
		}
	}
}

func TestATearInAnyEditOfAManifestPasses(t *testing.T) {
	var (
		disk    = vfs.NewCrashableMem()
		mu      sync.Mutex
		crashes []vfs.FS
	)
	s, _ := liveThrough(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
			if found, err := pebble.Peek("store", disk); err == nil && found.ManifestFilename == op.Path {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
			}
		}
		return nil
	})), "store", "bbtbfbttbbrbtbfbbtb")
	s.mustClose(t)
	if len(crashes) < 8 {
		t.Fatalf("only %d edits", len(crashes))
	}
	for i, crashed := range crashes {
		dir := filepath.Join(t.TempDir(), "store")
		if _, err := vfs.Clone(crashed, vfs.Default, "store", dir); err != nil {
			t.Fatal(err)
		}
		folder, name := readFolder(t, dir), manifestIn(t, crashed, "store")
		if err := checkAsUncounted(inMemory(t, folder, name, become(folder[name][:len(folder[name])-5]))); err != nil {
			t.Errorf("edit %d: %v", i, err)
		}
	}
}

func TestACutInAManifestThatLeavesAHoleIsNotTakenForATear(t *testing.T) {
	for _, steps := range []string{"btb", "ttb", "bfbfbfbfb", "bbtbfbbrbtbfbb", "tbtbtb"} {
		dir := filepath.Join(t.TempDir(), "store")
		s, _ := liveThrough(t, nil, dir, steps)
		s.mustClose(t)
		folder, name := readFolder(t, dir), manifestIn(t, vfs.Default, dir)
		for whole := folder[name]; len(whole) > 0; {
			cut := whole[:len(whole)-1]
			if files := inMemory(t, folder, name, become(cut)); checkAsUncounted(files) == nil {
				if _, err := open("store", files); err != nil && strings.Contains(err.Error(), "batches that it has flushed") {
					t.Errorf("%s, cut at %d of %d: it passed, though %v", steps, len(cut), len(folder[name]), err)
				}
			}
			end, _ := readEdits(cut)
			whole = whole[:end.offset]
		}
	}
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte("\x01\x02ab\x02\x07\x03\x09\x04\x0a"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		end, _ := readEdits(data)
		isTorn(data, end.offset)
		end.take(bytes.NewBuffer(data))
	})
}
