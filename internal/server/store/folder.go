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
	formatVersion      = 3
	firstLoggedFormat  = 2 // format 1 was Pebble alone
	firstCountedFormat = 3 // which added the tally of layers, and the labels of records
	formatFile         = "FORMAT"
	unfinishedFile     = "UNFINISHED" // the first file of a new store, which in the end becomes its format file
	formatLine         = "tagalong store %d\n"
	keptAside          = 3
)

// formatText has its line twice, so that no flipped bit makes one format of another. Later formats must keep to that.
func formatText(version int) string {
	line := fmt.Sprintf(formatLine, version)
	if version < firstCountedFormat {
		return line
	}
	return line + line
}

// Exists reports whether dir holds a store.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, formatFile))
	return err == nil
}

// readFormat gives the format of the store in dir, or zero if there is none.
func readFormat(files vfs.FS, dir string) (version int, err error) {
	text, err := readFile(files, files.PathJoin(dir, formatFile), 100)
	if errors.Is(err, fs.ErrNotExist) {
		if names, _ := files.List(dir); len(names) > 0 && !slices.Contains(names, unfinishedFile) {
			return 0, fmt.Errorf("%w: %s has no %s file", ErrDamaged, dir, formatFile)
		}
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(text), formatLine, &version); err != nil || version < 1 || string(text) != formatText(version) {
		return 0, fmt.Errorf("%w: the %s file in %s holds %q", ErrDamaged, formatFile, dir, text)
	}
	if version > formatVersion {
		return 0, fmt.Errorf("the store in %s has format %d, and this program reads up to %d: run a newer tagalong", dir, version, formatVersion)
	}
	return version, nil
}

// beginStore leaves dir with nothing but the sign of an unfinished store, so that running out of room,
// or of power, while making one isn't later taken for damage.
func beginStore(files vfs.FS, dir string) error {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := files.List(dir)
	for _, name := range names {
		if name != unfinishedFile {
			err = errors.Join(err, files.RemoveAll(files.PathJoin(dir, name)))
		}
	}
	if err != nil {
		return err
	}
	file, err := files.Create(files.PathJoin(dir, unfinishedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncDir(files, dir), syncDir(files, files.PathDir(dir)))
}

func writeFormat(files vfs.FS, dir string) error {
	if err := replaceFile(files, files.PathJoin(dir, unfinishedFile), files.PathJoin(dir, formatFile), []byte(formatText(formatVersion))); err != nil {
		return err
	}
	return syncDir(files, dir)
}

func readFile(files vfs.FS, path string, limit int64) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, limit))
	return content, errors.Join(err, file.Close())
}

// replaceFile goes by way of a draft, so that a crash leaves the file whole or as it was.
func replaceFile(files vfs.FS, draft, path string, content []byte) error {
	file, err := files.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return files.Rename(draft, path)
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
