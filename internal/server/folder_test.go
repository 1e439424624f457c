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

func TestAFolderThatANodeHasUsedBecomesPrivate(t *testing.T) {
	c := newCluster(t)
	c.e1.stop()
	dir := c.e1.cfg.DataDir
	if err := errors.Join(os.Chmod(dir, 0o755), os.Mkdir(filepath.Join(dir, "store.aside-1"), 0o700)); err != nil {
		t.Fatal(err)
	}
	c.e1.start().awaitReady()
	if got := must(os.Stat(dir)).Mode().Perm(); got != 0o700 {
		t.Errorf("it has mode %o", got)
	}
}
