package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tagalong/internal/env"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBirthTellsACopyFromARestartOrARename(t *testing.T) {
	birthOf := func(dir string) uint64 {
		s := newRig(t, vfs.Default, dir)
		defer s.mustClose(t)
		s.Set([]byte("key"), []byte(dir))
		s.sync()
		return s.Birth()
	}
	first, renamed, copied := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "renamed"), filepath.Join(t.TempDir(), "copied")
	birth := birthOf(first)
	if birthOf(first) != birth {
		t.Error("a restart changes it")
	}
	if err := errors.Join(os.Rename(first, renamed), os.CopyFS(copied, os.DirFS(renamed))); err != nil {
		t.Fatal(err)
	}
	if birthOf(renamed) != birth {
		t.Error("a rename changes it")
	}
	if KeepsBirths("/proc/self/status") {
		t.Error("a file system with no times of birth is said to keep them")
	}
	if birthOf(copied) == birth {
		t.Error("a copy keeps it")
	}
}

func TestAStoreThatDropsItsLastRecordForgetsItsBirth(t *testing.T) {
	t.Parallel()
	const last = "the last record's value"
	start := -recordHeaderBytes - len(changes{}.add(opSet, []byte("k"), []byte(last))) + len(last)
	for part, at := range map[string]int{"value": 0, "hash": start, "length": start + 8, "label's hash": start + labelAt, "number": start + labelAt + 8} {
		dir := filepath.Join(t.TempDir(), "store")
		s := newRig(t, nil, dir)
		s.noteBirth()
		s.Set([]byte("k"), []byte(last))
		s.sync()
		s.closeIter()
		if err := errors.Join(s.log.close(), s.close()); err != nil { // as a crash does, with no closing record
			t.Fatal(err)
		}
		flipIn(t, dir, "LOG-?", last, at)
		for start := range 2 {
			if s = newRig(t, nil, dir); s.knowsBirth() {
				t.Errorf("after a flip in the last record's %s, start %d passes for whole", part, start+1)
			}
			s.mustClose(t)
		}
	}
}

func (r *rig) noteBirth() {
	r.Set([]byte{env.BirthKey}, []byte("born"))
	r.sync()
}

func (r *rig) knowsBirth() bool {
	_, known := r.Get([]byte{env.BirthKey})
	return known
}
