package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// stallable is a file system whose matching operations wait while gate is locked.
func stallable(files vfs.FS, gate *sync.RWMutex, pattern string) vfs.FS {
	return noReuse{errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if match, _ := filepath.Match(pattern, filepath.Base(op.Path)); match && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	}))}
}

func TestARestartReplaysBothFilesIfPebbleLackedALayer(t *testing.T) {
	var gate sync.RWMutex
	r, files, m := rand.New(rand.NewPCG(3, 3)), newCrashable(), model{}
	s := newRig(t, stallable(files, &gate, "*.log"), "store")
	gate.Lock()
	for s.retired == nil || s.log.offset < 10*blockBytes {
		m.write(r, s.Store)
		s.sync()
		m.probe(t, r, s)
	}
	after := newRig(t, files.cut(vfs.CrashCloneCfg{}), "store")
	if !maps.Equal(read(after), m) {
		t.Error("synced writes were lost")
	}
	gate.Unlock()
	s.mustClose(t)
	after.mustClose(t)
}

func TestAStalledDiskAcknowledgesNothingAndBoundsMemory(t *testing.T) {
	var gate sync.RWMutex
	s := newRig(t, stallable(vfs.NewMem(), &gate, "LOG-*"), "store")
	gate.Lock()
	stalled, synced, most := true, false, 0
	s.Sync(func() { synced = true })
	value := make([]byte, 10_000)
	for i := range 1000 {
		s.Set(fmt.Append(nil, "d", i), value)
		most = max(most, s.layers[0].bytes, len(s.unlogged))
		if stalled && most > overrun*s.layerBytes {
			if len(s.posted) > 0 {
				t.Fatal("a stalled write ended")
			}
			stalled = false
			go gate.Unlock() // the next EndTurn must wait for this
		}
		s.EndTurn()
	}
	if limit := overrun*s.layerBytes + 2*len(value); stalled || most > limit {
		t.Errorf("%d bytes gathered, and the limit is %d", most, limit)
	}
	for !synced {
		(<-s.posted)()
	}
	s.mustClose(t)
}

func TestWritesLargerThanTheLogSurvive(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s, m := newRig(t, nil, dir), model{}
	for i := range 6 {
		key, value := fmt.Sprint("d", i), bytes.Repeat([]byte{byte(i)}, i*minLogBytes)
		s.Set([]byte(key), value)
		m[key] = string(value)
		if s.sync(); i%2 == 1 {
			s.mustClose(t)
			s = newRig(t, nil, dir)
		}
		if !maps.Equal(read(s), m) {
			t.Fatalf("wrong contents after write %d", i)
		}
	}
	s.mustClose(t)
}

func FuzzChanges(f *testing.F) {
	f.Add([]byte(changes{}.add(opSet, []byte("a"), []byte("1")).add(opDeleteRange, []byte("a"), []byte("b")).add(opDelete, []byte("c"), nil)))
	f.Add([]byte{byte(opSet), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		l := newLayer()
		if err := changes(data).applyTo(l); err != nil && !errors.Is(err, ErrDamaged) {
			t.Error(err)
		}
		for key := range l.all {
			if isReserved(key) {
				t.Errorf("a record set the key %q", key)
			}
		}
	})
}

func TestADiskThatFillsAsPebbleChangesLogsStopsTheStore(t *testing.T) {
	var full atomic.Bool
	files := newCrashable()
	s := newRig(t, noReuse{errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && filepath.Ext(op.Path) == ".log" {
			return &fs.PathError{Op: "create", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))}, "store")
	full.Store(true)
	if err := s.try(func() error { fill(s); return nil }); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestAFolderThatCannotBeSyncedAsPebbleChangesManifestsStopsTheStore(t *testing.T) {
	var marked atomic.Bool
	_, err := tryRig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(filepath.Base(op.Path), "marker.manifest") {
			marked.Store(true)
		} else if op.Kind == errorfs.OpFileSync && op.Path == "store" && marked.Load() {
			return &fs.PathError{Op: "sync", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})), "store")
	if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestADirectWriteThatIsRefusedIsMadePlainly(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s := newRig(t, nil, dir)
	defer s.mustClose(t)
	// No device takes a direct write of this length or at this place.
	const text, offset = "odd", 1
	s.log.writer.start(1, []byte(text), offset, true)
	if _, err := s.log.writer.ended(true); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(filepath.Join(dir, "LOG-1")); err != nil || string(data[offset:][:len(text)]) != text {
		t.Fatalf("the write is not in the file: %v", err)
	}
}
