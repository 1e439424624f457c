package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatWasMadeForANodeBecomesPrivate(t *testing.T) {
	for holds, want := range map[string]fs.FileMode{".": 0o700, "lost+found": 0o700, "the operator's own": 0o755} {
		dir := t.TempDir()
		if err := errors.Join(os.Chmod(dir, 0o755), os.MkdirAll(filepath.Join(dir, holds), 0o700)); err != nil {
			t.Fatal(err)
		}
		must(lockFolder(dir)).unlock()
		if got := must(os.Stat(dir)).Mode().Perm(); got != want {
			t.Errorf("holding %s, it has mode %o", holds, got)
		}
	}
}
