package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

// rig drives a store as a node's host does.
type rig struct {
	*Store
	posted chan func()
	failed chan error
}

// watching is a loop that only tells stores of their disks.
var watching = sync.OnceValue(func() *loop.Loop {
	l, err := loop.New()
	if err != nil {
		panic(err)
	}
	l.Start(func() time.Duration { return loop.Never })
	return l
})

func tryRig(files vfs.FS, dir string) (*rig, error) { return openRig(files, dir, false) }

func openRig(files vfs.FS, dir string, trusted bool) (*rig, error) {
	posted, failed := make(chan func(), 1<<16), make(chan error, 1)
	r := &rig{posted: posted, failed: failed}
	err := r.try(func() (err error) {
		r.Store, err = Open(Options{
			Dir: dir, FS: files, Trusted: trusted, MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler),
			Watch: watching().Watch, Post: func(f func()) { posted <- f }, Fail: func(err error) { failed <- err },
		})
		return err
	})
	return r, err
}

func newRig(t testing.TB, files vfs.FS, dir string) *rig {
	t.Helper()
	r, err := tryRig(files, dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// try gives the error of work, or the failure of the store under it.
func (r *rig) try(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case err := <-r.failed:
		return err
	}
}

func (r *rig) sync() {
	synced := false
	r.Sync(func() { synced = true })
	for r.EndTurn(); !synced; r.EndTurn() {
		(<-r.posted)()
	}
}

func (r *rig) mustClose(t testing.TB) {
	t.Helper()
	if err := r.try(r.Close); err != nil {
		t.Fatal(err)
	}
}

type model map[string]string

func read(from env.Reader) model {
	all := model{}
	from.Scan(nil, []byte{0xff}, func(key, value []byte) bool { all[string(key)] = string(value); return true })
	return all
}

func randomKey(r *rand.Rand) string { return fmt.Sprintf("d%03d", r.IntN(400))[:2+min(r.IntN(20), 2)] }

// write makes one random change to both the store and the model.
func (m model) write(r *rand.Rand, s *Store) {
	key := randomKey(r)
	switch n := r.IntN(100); {
	case n < 75:
		value := strings.Repeat(fmt.Sprint(r.Uint32()), r.IntN(1<<r.IntN(12)))
		buffer := []byte(key + value)
		s.Set(buffer[:len(key)], buffer[len(key):])
		clear(buffer)
		m[key] = value
	case n < 98:
		s.Delete([]byte(key))
		delete(m, key)
	default:
		to := key[:len(key)-1] + "9"
		s.DeleteRange([]byte(key), []byte(to))
		maps.DeleteFunc(m, func(k, _ string) bool { return key <= k && k < to })
	}
}

// probe makes one random Get and one random Scan.
func (m model) probe(t *testing.T, r *rand.Rand, reader env.Reader) {
	t.Helper()
	from, to, limit := randomKey(r), randomKey(r), 1+r.IntN(30)
	want, present := m[from]
	if got, ok := reader.Get([]byte(from)); ok != present || string(got) != want {
		t.Fatalf("Get(%s) = %.20q, %v; want %.20q, %v", from, got, ok, want, present)
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool { return k < from || k >= to })
	var got []string
	reader.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		if string(value) != m[string(key)] {
			t.Fatalf("Scan gave %s a wrong value", key)
		}
		got = append(got, string(key))
		return len(got) < limit
	})
	if keys = keys[:min(limit, len(keys))]; !slices.Equal(got, keys) {
		t.Fatalf("Scan(%s, %s) = %v, want %v", from, to, got, keys)
	}
}

func TestReadsAndSnapshotsMatchAModel(t *testing.T) {
	for seed := range uint64(3) {
		r, files, m := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem(), model{}
		s := newRig(t, files, "store")
		frozen, snapshot := model{}, s.Snapshot()
		for range 8000 {
			m.write(r, s.Store)
			m.probe(t, r, s)
			frozen.probe(t, r, snapshot)
			switch n := r.IntN(2000); {
			case n < 400:
				s.EndTurn()
			case n < 500:
				s.sync()
			case n < 510:
				snapshot.Close()
				frozen, snapshot = maps.Clone(m), s.Snapshot()
			case n == 510:
				s.EndTurn()
				s.mustClose(t) // with a snapshot open, as when a node stops in mid-copy
				s = newRig(t, files, "store")
				frozen, snapshot = maps.Clone(m), s.Snapshot()
			}
		}
		snapshot.Close()
		s.EndTurn()
		s.mustClose(t)
	}
}

func TestAPowerCutKeepsWholeTurnsAndEverySyncedOne(t *testing.T) {
	lostSome := false
	for seed := range uint64(4) {
		r, files, m := rand.New(rand.NewPCG(seed, 1)), newCrashable(), model{}
		s := newRig(t, files, "store")
		for range 12 {
			turns := []model{maps.Clone(m)} // the last one known to be synced, and all since
			syncing := -1
			for range r.IntN(400) {
				for range 1 + r.IntN(8) {
					m.write(r, s.Store)
				}
				turns = append(turns, maps.Clone(m))
				if syncing < 0 && r.IntN(4) == 0 {
					syncing = len(turns) - 1
					s.Sync(func() { turns, syncing = turns[syncing:], -1 })
				}
				if s.EndTurn(); s.writing && r.IntN(3) == 0 {
					(<-s.posted)()
				}
			}
			files = files.cut(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(3) * 50, RNG: r})
			s.mustClose(t)
			s = newRig(t, files, "store")
			m = read(s)
			kept := slices.IndexFunc(turns, func(turn model) bool { return maps.Equal(turn, m) })
			if kept < 0 {
				t.Fatalf("seed %d: the store holds none of the last %d turns", seed, len(turns))
			}
			lostSome = lostSome || kept < len(turns)-1
		}
		s.mustClose(t)
	}
	if !lostSome {
		t.Error("no cut lost anything, so none tested anything")
	}
}

// fill writes more than the store keeps in memory.
func fill(s *rig) model {
	r, m := rand.New(rand.NewPCG(7, 7)), model{}
	for i := range 3000 {
		key, value := fmt.Sprintf("d%05d", i), fmt.Sprint(r.Perm(600))
		s.Set([]byte(key), []byte(value))
		m[key] = value
		if s.EndTurn(); i%50 == 49 {
			s.sync()
		}
	}
	return m
}

// noReuse makes a new file in place of a reused one, into which errorfs would inject nothing.
type noReuse struct{ vfs.FS }

func (f noReuse) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(from); err != nil {
		return nil, err
	}
	return f.Create(to, category)
}

func TestAFullDiskStopsTheStoreAndIsNotDamage(t *testing.T) {
	full := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})
	files := newCrashable()
	var isFull atomic.Bool
	disk := func() vfs.FS {
		return noReuse{errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() {
				return full(op)
			}
			return nil
		}))}
	}
	s := newRig(t, disk(), "store")
	want := fill(s)
	isFull.Store(true)
	err := s.try(func() error { s.Set([]byte("e"), nil); s.sync(); return nil })
	if err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("a sync on a full disk gave %v", err)
	}
	files = files.cut(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	if _, err := tryRig(disk(), "store"); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("opening on a full disk gave %v", err)
	}
	s = newRig(t, files, "store")
	if !maps.Equal(read(s), want) {
		t.Error("data was lost")
	}
	s.mustClose(t)
}

func TestRunningOutOfRoomWhileMakingAStoreIsNotDamage(t *testing.T) {
	for room := int32(0); ; room++ {
		files := vfs.NewMem()
		var writes atomic.Int32
		s, err := tryRig(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), "store")
		if err == nil {
			_ = s.try(s.Close)
			return
		}
		newRig(t, files, "store").mustClose(t)
	}
}

func TestFilesArePrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s := newRig(t, nil, dir)
	fill(s)
	s.mustClose(t)
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info.Mode(), err)
		}
		return nil
	})
}

func TestOnlyTheLastFewStoresAreKeptAside(t *testing.T) {
	parent := t.TempDir()
	var asides []string
	for range keptAside + 2 {
		newRig(t, nil, filepath.Join(parent, "store")).mustClose(t)
		aside, err := SetAside(filepath.Join(parent, "store"))
		if err != nil {
			t.Fatal(err)
		}
		asides = append(asides, aside)
	}
	if kept, _ := filepath.Glob(filepath.Join(parent, "*")); !slices.Equal(kept, asides[2:]) {
		t.Errorf("kept %v of %v", kept, asides)
	}
}
