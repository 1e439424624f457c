package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/tools/localtest/damage"
)

func TestABadBlockCostsNoKey(t *testing.T) {
	t.Parallel()
	dir, held := storeToMend(t)
	for _, key := range []string{"g" + keyInSlot(100), keyInSlot(100), keyInSlot(slotInPieces)} {
		flipIn(t, dir, "*.sst", held[key][:32], 0)
		if blocks, err := Rebuild(Options{Dir: dir}); blocks != 1 || err != nil {
			t.Fatalf("at %q, %d blocks are rebuilt: %v", key, blocks, err)
		}
		if got, err := open(dir, nil); err != nil || !maps.Equal(got, held) {
			t.Fatalf("after a bad block at %q, it has %d keys of %d: %v", key, len(got), len(held), err)
		}
	}
}

// tableWithParity gives a folder of those two files.
func tableWithParity(t *testing.T, size int) map[string][]byte {
	folder := map[string][]byte{"1.sst": make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(folder["1.sst"])
	f := newFiles(inMemory(t, folder, "", damage.Harm{}))
	err := f.writeParity("store/1")
	if err == nil {
		folder["1.parity"], err = readFile(f, "store/1.parity", 1<<20)
	}
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

func rebuiltTable(t *testing.T, files vfs.FS) []byte {
	_, failure := Rebuild(Options{Dir: "store", FS: files})
	again, _ := Rebuild(Options{Dir: "store", FS: files})
	table, err := readFile(files, "store/1.sst", 1<<20)
	if err := errors.Join(failure, err); err != nil || again > 0 {
		t.Fatalf("a second try rebuilds %d blocks: %v", again, err)
	}
	return table
}

func TestAnyRunOfBadBlocksUpToAStripeIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, blockBytes, stripeBytes - 1, stripeBytes + 1, bulkBytes + 5000} {
		folder := tableWithParity(t, size)
		for at := 0; at < size; at += blockBytes {
			for _, harm := range []damage.Harm{damage.Flip(at), damage.Zero(at, min(at+stripeBytes, size))} {
				if !bytes.Equal(rebuiltTable(t, inMemory(t, folder, "1.sst", harm)), folder["1.sst"]) {
					t.Errorf("%d bytes, %s: it isn't as it was", size, harm.Name)
				}
			}
		}
	}
}

// badSector is a disk that fails each read of one byte of a table, until the table is written.
type badSector struct {
	vfs.FS
	at int64
}

type fileOnBadSector struct {
	vfs.File
	disk *badSector
}

func (d *badSector) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	return fileOnBadSector{file, d}, err
}

func (f fileOnBadSector) ReadAt(into []byte, from int64) (int, error) {
	if from <= f.disk.at && f.disk.at < from+int64(len(into)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, from)
}

func (d *badSector) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	d.at = -1
	return d.FS.OpenReadWrite(name, category, opts...)
}

func TestABlockThatCannotBeReadIsRebuilt(t *testing.T) {
	const at = 100_000
	folder := tableWithParity(t, 3*at)
	if !bytes.Equal(rebuiltTable(t, &badSector{inMemory(t, folder, "1.sst", damage.Flip(at)), at}), folder["1.sst"]) {
		t.Error("it isn't as it was")
	}
}

func FuzzDamagedParitySpoilsNoTable(f *testing.F) {
	f.Add(uint16(0), []byte("in the XOR"))
	f.Add(uint16(stripeBytes), []byte("in the checksums"))
	f.Add(uint16(0), make([]byte, stripeBytes+40))
	f.Add(uint16(stripeBytes), make([]byte, 100))
	f.Fuzz(func(t *testing.T, at uint16, junk []byte) {
		folder := tableWithParity(t, 40_000)
		sound := folder["1.parity"]
		folder["1.parity"] = slices.Concat(sound[:min(int(at), len(sound))], junk, sound[min(int(at)+len(junk), len(sound)):])
		if !bytes.Equal(rebuiltTable(t, inMemory(t, folder, "", damage.Harm{})), folder["1.sst"]) {
			t.Error("a sound table is changed")
		}
	})
}

func TestParityFilesComeAndGoWithTheirTables(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	stems := func(ext string) []string {
		paths, _ := filepath.Glob(filepath.Join(dir, "*"+ext))
		for i := range paths {
			paths[i] = strings.TrimSuffix(paths[i], ext)
		}
		return paths
	}
	closeAndCheck := func(s *rig) {
		t.Helper()
		if s.mustClose(t); len(stems(tableExt)) == 0 || !slices.Equal(stems(tableExt), stems(parityExt)) {
			t.Fatalf("the tables are %v, and those with parity %v", stems(tableExt), stems(parityExt))
		}
	}
	s, _ := live(t, dir, false)
	closeAndCheck(s)

	// An earlier release makes tables without parity, and leaves that of the tables which it deletes.
	if err := os.Rename(stems(parityExt)[0]+parityExt, filepath.Join(dir, "000001"+parityExt)); err != nil {
		t.Fatal(err)
	}
	s = newRig(t, nil, dir)
	s.awaitParity()
	closeAndCheck(s)
}

func (r *rig) awaitParity() {
	r.parity.mu.Lock()
	defer r.parity.mu.Unlock()
	r.parity.awaitIdle()
}
