package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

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
