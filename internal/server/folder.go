package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"tagalong/internal/server/store"
)

// folder is a node's data folder, locked against other processes.
type folder struct {
	dir   string
	lock  *os.File
	birth uint64 // of the lock
}

func lockFolder(dir string) (*folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	makePrivate(dir)
	// A folder that is new must outlast a power cut, like all that goes in it. One that can't be read isn't new.
	if err := syncDir(filepath.Dir(filepath.Clean(dir))); err != nil && !errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the data folder: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("the data folder %s is in use by another node", dir)
		}
		return nil, fmt.Errorf("lock the data folder %s: %w", dir, err)
	}
	return &folder{dir, lock, store.FileBirth(lock.Name())}, nil
}

// makePrivate closes a folder that is the node's alone. One that holds other things is the operator's, and stays as it is.
func makePrivate(dir string) {
	entries, err := os.ReadDir(dir)
	if err == nil && !slices.ContainsFunc(entries, isForeign) {
		_ = os.Chmod(dir, 0o700) // a volume may be another user's; all that goes in it is private in any case
	}
}

func isForeign(e os.DirEntry) bool {
	name, _, _ := strings.Cut(e.Name(), ".aside-")
	return !slices.Contains([]string{"lost+found", "lock", "credentials.json", "DISPLACED", "WENT-BACK", "salvage.json", "login-keys.json", "boot", "leases", "store", "cache"}, name)
}

func (f *folder) unlock() {
	_ = unix.Flock(int(f.lock.Fd()), unix.LOCK_UN) // a child in mid-fork would otherwise keep it
	_ = f.lock.Close()
}

func (f *folder) boot() string        { return filepath.Join(f.dir, "boot") }
func (f *folder) credentials() string { return filepath.Join(f.dir, "credentials.json") }
func (f *folder) displaced() string   { return filepath.Join(f.dir, "DISPLACED") }
func (f *folder) leases() string      { return filepath.Join(f.dir, "leases") }
func (f *folder) salvage() string     { return filepath.Join(f.dir, "salvage.json") }
func (f *folder) store() string       { return filepath.Join(f.dir, "store") }
func (f *folder) wentBack() string    { return filepath.Join(f.dir, "WENT-BACK") }

func (f *folder) loginKeys() privateFile { return privateFile(filepath.Join(f.dir, "login-keys.json")) }

// A privateFile is the path of a file that another package reads and writes whole.
type privateFile string

func (f privateFile) Read() ([]byte, error)      { return os.ReadFile(string(f)) }
func (f privateFile) Write(content []byte) error { return writePrivate(string(f), content) }

// writePrivate replaces a file atomically and durably.
func writePrivate(path string, content []byte) error {
	parent := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(parent)); err != nil {
		return err
	}
	return syncDir(parent)
}

// overwrite writes a small record over one of the same size, with no sync.
func overwrite(path string, record []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(record)
	return errors.Join(err, file.Close())
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
