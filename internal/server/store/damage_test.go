package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/tools/localtest/damage"
)

// history is a store's contents after each sync. Each sync adds one key for good, so a hole shows.
type history []model

// live writes layers of both sorts, batches and tables, with restarts and flushes between, and leaves records in the log.
func live(t *testing.T, dir string, upgraded bool) (*rig, history) {
	if upgraded {
		unpackSample(t, firstCountedFormat-1, dir)
	}
	return liveThrough(t, nil, dir, "bbtbfbbrbtbfbb")
}

// liveThrough takes steps: a layer as a batch or a table, a flush, or a restart.
func liveThrough(t *testing.T, files vfs.FS, dir, steps string) (*rig, history) {
	r, s := rand.New(rand.NewPCG(5, 5)), newRig(t, files, dir)
	m, past := read(s), history{}
	write := func(bytes int) {
		key, value := fmt.Sprintf("e%04d", len(past)), strings.Repeat(fmt.Sprint(r.Int()%10), bytes)
		s.Set([]byte(key), []byte(value))
		m[key] = value
		s.sync()
		s.endRetirement(true)
		past = append(past, maps.Clone(m))
	}
	for i, step := range steps {
		switch step {
		case 'b':
			for layers := s.log.Layers; s.log.Layers == layers; {
				write(40_000)
			}
		case 't':
			write(700_000)
		case 'f':
			if err := s.db.Flush(); err != nil {
				t.Fatal(i, err)
			}
		case 'r':
			s.mustClose(t)
			s = newRig(t, files, dir)
		}
	}
	for range 6 {
		write(r.IntN(3 * blockBytes))
	}
	return s, past
}

// open gives what a store holds, or the error that it met in opening or in reading.
func open(dir string, files vfs.FS) (got model, err error) {
	s, err := tryRig(files, dir)
	if err != nil {
		return nil, err
	}
	err = s.try(func() error { got = read(s); return s.Close() })
	return got, err
}

// inMemory copies a folder, with one file harmed.
func inMemory(t *testing.T, folder map[string][]byte, victim string, harm damage.Harm) vfs.FS {
	files := vfs.NewMem()
	err := files.MkdirAll("store", 0o700)
	for name, content := range folder {
		if name == victim {
			if content = harm.To(content); content == nil {
				continue
			}
		}
		file, failure := files.Create("store/"+name, vfs.WriteCategoryUnspecified)
		if failure == nil {
			_, failure = file.Write(bytes.Clone(content)) // a file may spoil what it is given
			failure = errors.Join(failure, file.Close())
		}
		err = errors.Join(err, failure)
	}
	if err != nil {
		t.Error(err)
	}
	return files
}

func readFolder(t *testing.T, dir string) map[string][]byte {
	folder := map[string][]byte{}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if content, failure := os.ReadFile(filepath.Join(dir, entry.Name())); !os.IsNotExist(failure) {
			folder[entry.Name()], err = content, errors.Join(err, failure)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

func TestDamageToAnyFileIsRepairedOrReported(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("upgraded=", upgraded), func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "store")
			s, past := live(t, dir, upgraded)
			lastLog := fmt.Sprint("LOG-", s.log.file)
			s.mustClose(t)
			folder := readFolder(t, dir)
			outcomes := map[string]int{}
			for name, content := range folder {
				places := 4
				if strings.HasPrefix(name, "MANIFEST") || name == formatFile {
					places = 24
				}
				for _, harm := range damage.All(content, places) {
					got, err := open("store", inMemory(t, folder, name, harm))
					switch kept := slices.IndexFunc(past, func(m model) bool { return maps.Equal(m, got) }); {
					case errors.Is(err, ErrDamaged):
						outcomes["reported"]++
					case err == nil && kept == len(past)-1:
						outcomes["whole"]++
					case err == nil && kept >= 0 && name == lastLog && harm.ToTheEnd:
						outcomes["earlier"]++ // no trace is left of the last records
					default:
						t.Errorf("%s, %s: %d keys of %d, state %d of %d, error %v", name, harm.Name, len(got), len(past[len(past)-1]), kept+1, len(past), err)
					}
				}
			}
			if t.Log(outcomes); outcomes["reported"] == 0 || outcomes["whole"] == 0 {
				t.Error("the harms were all alike")
			}
		})
	}
}

func TestAFlipInTheManifestOfAnEarlierFormatIsReported(t *testing.T) {
	dir := t.TempDir()
	unpackSample(t, firstCountedFormat-1, dir)
	folder := readFolder(t, dir)
	found, err := pebble.Peek(dir, vfs.Default)
	if err != nil {
		t.Fatal(err)
	}
	name := filepath.Base(found.ManifestFilename)
	for at := range folder[name] {
		if got, err := open("store", inMemory(t, folder, name, damage.Flip(at))); !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d: %d keys, %v", at, len(got), err)
		}
	}
}

func TestOnlyTheLogsLastRecordMayBeTorn(t *testing.T) {
	const records = 9
	dir := filepath.Join(t.TempDir(), "store")
	s := newRig(t, nil, dir)
	for i := range records {
		s.Set(fmt.Append(nil, "d", i), []byte("value"))
		s.sync()
	}
	killed := readFolder(t, dir)
	s.mustClose(t)
	for torn := range records {
		for _, at := range []int{0, 8, labelAt, labelAt + 8, recordHeaderBytes + 3} {
			files := inMemory(t, killed, "LOG-0", damage.Flip(torn*blockBytes+at))
			for range 2 { // what the first opening does must not change the second
				got, err := open("store", files)
				if last := torn == records-1; last && (err != nil || len(got) != torn) || !last && !errors.Is(err, ErrDamaged) {
					t.Errorf("byte %d of record %d: %d keys, %v", at, torn, len(got), err)
				}
			}
		}
	}
}

func TestDamageFoundWhileRunningStopsTheStore(t *testing.T) {
	original := filepath.Join(t.TempDir(), "store")
	s, past := live(t, original, false)
	s.mustClose(t)
	for i := range damage.All([]byte("any file"), 1) {
		dir := filepath.Join(t.TempDir(), "store")
		if err := os.CopyFS(dir, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		s := newRig(t, nil, dir)
		var harm damage.Harm
		for name, content := range readFolder(t, dir) {
			if filepath.Ext(name) == ".sst" {
				harm = damage.All(content, 1)[i]
				if err := harm.ToFile(filepath.Join(dir, name)); err != nil && !os.IsNotExist(err) {
					t.Fatal(err)
				}
			}
		}
		var got model
		err := s.try(func() error { got = read(s); return s.Close() })
		if !errors.Is(err, ErrDamaged) && !maps.Equal(got, past[len(past)-1]) {
			t.Errorf("%s: %d keys, %v", harm.Name, len(got), err)
		}
		if _, err := SetAside(dir); err != nil {
			t.Fatal(err)
		}
		if got, err := open(dir, nil); err != nil || len(got) > 0 {
			t.Errorf("the store that took its place has %d keys: %v", len(got), err)
		}
	}
}
