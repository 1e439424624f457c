package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// standardStream, in place of a file's name, is standard input or output.
const standardStream = "-"

func readInput(cmd *cobra.Command, path string) ([]byte, error) {
	if path == standardStream {
		return io.ReadAll(cmd.InOrStdin())
	}
	return os.ReadFile(path)
}

// readText is readInput for a file that an editor may have saved with a byte order mark, or in UTF-16.
func readText(cmd *cobra.Command, path string) ([]byte, error) {
	text, err := readInput(cmd, path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	return text, err
}

// saveFile makes a private file that appears only when all of it is written, and that survives a power cut from then on.
// Write gives the path that it is to have in the end, which is the given one or another in that folder.
// MayReplace is asked about a file that has that name, before the work and again after it.
func saveFile(cmd *cobra.Command, path string, mayReplace func(path string) bool, write func(io.Writer) (string, error)) error {
	if path == standardStream {
		_, err := write(cmd.OutOrStdout())
		return err
	}
	if err := checkPlace(path, mayReplace); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }()
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(folder.Name()))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	final, err := write(file)
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = checkPlace(final, mayReplace)
	}
	if err == nil {
		err = publish(file.Name(), final, mayReplace(final))
	}
	if err != nil {
		return err
	}
	return folder.Sync()
}

func checkPlace(path string, mayReplace func(path string) bool) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	} else if err == nil && !mayReplace(path) {
		return errExists(path)
	}
	return nil
}

// publish renames a file. A link refuses a name that has been taken meanwhile, where the file system has links.
func publish(from, to string, replace bool) error {
	if !replace {
		if err := os.Link(from, to); err == nil {
			return os.Remove(from)
		} else if errors.Is(err, fs.ErrExist) {
			return errExists(to)
		}
	}
	return os.Rename(from, to)
}

func errExists(path string) error {
	return fmt.Errorf("%s exists: name another file, or give --overwrite", path)
}
