package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAWatermarkLastsAsLongAsItsFolder(t *testing.T) { lastsAsLongAsItsFolder(t, watermarks) }

func TestALogOfPromisesLastsAsLongAsItsFolder(t *testing.T) { lastsAsLongAsItsFolder(t, promiseLogs) }

func lastsAsLongAsItsFolder(t *testing.T, m memo) {
	dir, err := os.MkdirTemp(sharedMemory, "test")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	folder, booted := t.TempDir(), bootTime()
	files := func() []string { return must(filepath.Glob(filepath.Join(dir, "*"))) }

	must(m.open(dir, folder, "e1", booted))[0] = 7
	if must(m.open(dir, folder, "e1", booted))[0] != 7 {
		t.Error("the next run doesn't find it")
	}
	if booted = booted.Add(time.Minute); must(m.open(dir, folder, "e1", booted))[0] != 0 {
		t.Error("it outlasts a jump of the machine's clock")
	}
	must(m.open(dir, folder, "e1", booted))[0] = 7
	must(0, os.Chmod(files()[0], 0o666))
	if _, err := m.open(dir, folder, "e1", booted); err == nil {
		t.Error("it is trusted though anyone could have written it")
	}
	must(0, os.Chmod(files()[0], 0o600))
	must(0, os.Remove(folder))
	if must(m.open(dir, t.TempDir(), "e1", booted))[0] != 0 || len(files()) != 1 {
		t.Errorf("another folder shares it, or it outlasts its own: %v", files())
	}
}
