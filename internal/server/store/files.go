package store

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// files is the file system as a store uses it: what it makes is private, and after a failure it changes no name,
// because a new store may by then have taken the folder's place.
type files struct {
	vfs.FS
	real  bool
	check func(error) // stops the store, unless the error is nil

	hurried atomic.Bool // compactions take no rests

	mu     sync.RWMutex
	frozen bool
}

func newFiles(base vfs.FS) *files {
	if base == nil {
		return &files{FS: vfs.Default, real: true}
	}
	return &files{FS: base}
}

// freeze reports whether it was the first to do so.
func (f *files) freeze() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := !f.frozen
	f.frozen = true
	return first
}

// enter never returns once the files are frozen.
func (f *files) enter() (leave func()) {
	f.mu.RLock()
	if f.frozen {
		f.mu.RUnlock()
		select {}
	}
	return f.mu.RUnlock
}

func (f *files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	leave := f.enter()
	file, err := f.FS.Create(name, category)
	leave()
	if err == nil && f.real {
		_ = unix.Fchmod(int(file.Fd()), 0o600) // the folder is private in any case
	}
	if err == nil && category == compactionWrites {
		file = &pacedFile{gather(file), &f.hurried, time.Now()}
	}
	return f.guard(name, file, err)
}

// guard keeps from Pebble the failures of its own logs. It meets those with a panic that can't be recovered,
// and a disk that fills is no reason for a node to end without saying why.
func (f *files) guard(name string, file vfs.File, err error) (vfs.File, error) {
	if filepath.Ext(name) != ".log" {
		return file, err
	}
	f.check(err)
	return guardedFile{file, f.check}, nil
}

// OpenDir guards a folder too: Pebble panics if it can't sync one as it changes manifests.
func (f *files) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{dir, f.check}, nil
}

type guardedFile struct {
	vfs.File
	check func(error)
}

func (g guardedFile) Write(data []byte) (int, error) {
	n, err := g.File.Write(data)
	g.check(err)
	return n, nil
}

func (g guardedFile) Sync() error     { g.check(g.File.Sync()); return nil }
func (g guardedFile) SyncData() error { g.check(g.File.SyncData()); return nil }
func (g guardedFile) Close() error    { g.check(g.File.Close()); return nil }

func (f *files) MkdirAll(dir string, _ os.FileMode) error { return f.FS.MkdirAll(dir, 0o700) }

func (f *files) Remove(name string) error {
	defer f.enter()()
	return f.FS.Remove(name)
}

func (f *files) Rename(from, to string) error {
	defer f.enter()()
	return f.FS.Rename(from, to)
}

func (f *files) Link(from, to string) error {
	defer f.enter()()
	return f.FS.Link(from, to)
}

func (f *files) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	leave := f.enter()
	file, err := f.FS.ReuseForWrite(from, to, category)
	leave()
	return f.guard(to, file, err)
}

// Lock does nothing: the node locks its whole folder, and a failed store could never let go.
func (f *files) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
