package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestTheWritesOfABoxThatReturnsAfterItsDiskWasRetiredAreKept(t *testing.T) {
	const group = "kv/kept"
	c := up(t)
	c.Create("r2", group, "causal")
	c.MustCall("r2", group, "add", addOne)
	keepOnRegionals(t, c, group)
	awaitCopy(t, c, group, "e1")
	c.MustCall("e1", group, "add", `{"key":"k","n":0}`)
	c.Fault("partition", "e1")
	localtest.Eventually(t, func() error {
		return c.Call("e1", group, "add", `{"key":"k","n":10}`, "Idempotency-Key", "ten").Failure()
	})
	c.MustCall("e1", group, "add", `{"key":"k","n":100}`)
	last := c.MustCall("e1", group, "add", `{"key":"k","n":1000}`)
	wantSaved(t, last, "local")

	// An empty folder takes the name, and then the first one is put back.
	c.Fault("kill", "e1")
	folder, first := c.Node("e1").DataDir, filepath.Join(t.TempDir(), "first")
	copyFolder := func(to, from string) {
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}
	copyFolder(first, folder)
	c.Fault("wipe", "e1")
	c.Fault("heal")
	c.Fault("start", "e1")
	awaitHealth(c)
	wantRefusal(t, c.Insist("e3", group, "count", countIt, last.Session()...), 410, "session_lost")
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	copyFolder(folder, first)
	c.Fault("start", "e1")

	kept := awaitFailed(t, c, 3)
	if w := kept[1]; w.Kind != "write" || w.Site != "e1" || w.Method != "add" || w.Argument != `{"key":"k","n":100}` || !strings.Contains(w.Cause, "retired") {
		t.Errorf("listed %+v", kept)
	}
	if table := c.Must("failed"); !strings.Contains(table, "write at e1") {
		t.Errorf("failed says:\n%s", table)
	}
	localtest.Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(folder, "salvage.json")); !os.IsNotExist(err) {
			return os.ErrExist
		}
		return nil
	})

	// They go with their group, and none runs unasked.
	awaitHealth(c)
	c.Move(group, "r3")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	c.Must("discard", group, "--all")
	awaitFailed(t, c, 0)
	c.Must("restore", "--overwrite", backup)
	c.Must("retry")
	awaitFailed(t, c, 3)
	awaitCount(t, c, group, 1, "r3")

	c.Must("retry", group, kept[0].ID)
	awaitCount(t, c, group, 11, "r3")
	wantJSON(t, c.MustCall("e3", group, "add", `{"key":"k","n":10}`, "Idempotency-Key", "ten"), `{"count":11}`)
	wantFailure(t, c.Run("retry", group, kept[0].ID), "may have run by now")
	if said := c.Must("discard", group, kept[1].ID); !strings.Contains(said, `"n":100}`) {
		t.Errorf("discard says:\n%s", said)
	}
	c.Must("retry", "kv", "--writes")
	awaitFailed(t, c, 0)
	awaitCount(t, c, group, 1011, c.Names()...)
}
