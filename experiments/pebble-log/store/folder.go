package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 1
	formatFile    = "FORMAT"
	formatLine    = "tagalong store %d\n"
	keptAside     = 3
)

// checkFormat reports whether dir holds a store. The format file is written last when a store is made.
func checkFormat(files vfs.FS, dir string) (exists bool, err error) {
	file, err := files.Open(files.PathJoin(dir, formatFile))
	if errors.Is(err, fs.ErrNotExist) {
		if names, _ := files.List(dir); len(names) > 0 {
			return false, fmt.Errorf("%w: %s has no %s file", ErrDamaged, dir, formatFile)
		}
		return false, nil
	}
	if err != nil {
		return false, err
	}
	text, err := io.ReadAll(io.LimitReader(file, 100))
	if err := errors.Join(err, file.Close()); err != nil {
		return false, err
	}
	var version int
	if _, err := fmt.Sscanf(string(text), formatLine, &version); err != nil {
		return false, fmt.Errorf("%w: the %s file in %s holds %q", ErrDamaged, formatFile, dir, text)
	}
	if version > formatVersion {
		return false, fmt.Errorf("the store in %s has format %d, and this program reads up to %d: run a newer tagalong", dir, version, formatVersion)
	}
	return true, nil
}

func writeFormat(files vfs.FS, dir string) error {
	path := files.PathJoin(dir, formatFile)
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, formatLine, formatVersion)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+".new", path); err != nil {
		return err
	}
	return syncDir(files, dir)
}

func syncDir(files vfs.FS, dir string) error {
	file, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SetAside renames a closed or failed store, so that an empty one can take its place, and says where it went.
// Only the last few are kept.
func SetAside(dir string) (string, error) {
	parent, prefix := filepath.Dir(dir), filepath.Base(dir)+".aside-"
	entries, err := os.ReadDir(parent)
	if err != nil {
		return "", err
	}
	kept := 1
	for _, entry := range slices.Backward(entries) {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		if kept++; kept > keptAside {
			if err := os.RemoveAll(filepath.Join(parent, entry.Name())); err != nil {
				return "", err
			}
		}
	}
	aside := filepath.Join(parent, prefix+time.Now().UTC().Format("20060102-150405.000000"))
	if err := os.Rename(dir, aside); err != nil {
		return "", err
	}
	return aside, syncDir(vfs.Default, parent)
}
