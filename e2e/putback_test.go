package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestUpServesAFolderThatWasPutBack(t *testing.T) {
	t.Parallel()
	dir, copies := t.TempDir(), t.TempDir()
	city := localtest.WriteFile(t, "city.toml", localtest.SmallCity())
	addThen := func(want int64, change func(store, copied string) error) {
		p := localtest.Start(t, "up", "--dir", dir, "--city", city)
		c := localtest.Await(t, p, dir)
		if got := c.MustCall("e1", "kv/a", "add", `{"key":"k","n":1}`).Int("count"); got != want {
			t.Fatalf("the count is %d, not %d", got, want)
		}
		names := c.Names()
		p.Stop(syscall.SIGTERM)
		for _, name := range names {
			if err := change(filepath.Join(dir, name, "store"), filepath.Join(copies, name)); err != nil {
				t.Fatal(err)
			}
		}
	}
	addThen(1, func(store, copied string) error { return os.CopyFS(copied, os.DirFS(store)) })
	addThen(2, func(store, copied string) error { return errors.Join(os.RemoveAll(store), os.Rename(copied, store)) })
	addThen(2, func(_, _ string) error { return nil })
}

func TestAWipedNodeRejoinsAfterALossWasAccepted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := localtest.Start(t, "up", "--dir", dir, "--city", localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	accept := []string{"accept-loss", "first"}
	for _, name := range localtest.Await(t, p, dir).Names() {
		accept = append(accept, filepath.Join(dir, name))
	}
	p.Stop(syscall.SIGTERM)
	if result := localtest.Run(t, accept...); result.Code != 0 {
		t.Fatal(result)
	}
	c := localtest.Resume(t, dir)
	for _, step := range []string{"kill", "wipe", "start"} {
		c.Fault(step, "e1")
	}
	c.AwaitReady("e1")
	c.MustCall("e1", "kv/a", "add", `{"key":"k","n":1}`)
}

func TestStoresOfDifferentMomentsAreRescued(t *testing.T) {
	t.Parallel()
	dir, early := t.TempDir(), t.TempDir()
	p := localtest.Start(t, "up", "--dir", dir, "--city", localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	c := localtest.Await(t, p, dir)
	c.Must("players", "ban", "cheat")
	c.MustCall("e1", "kv/a", "add", `{"key":"k","n":1}`)
	c.MustCall("e1", "kv/erased", "add", `{"key":"k","n":1}`)
	c.Must("delete", "kv/erased")
	b := openBazaar(t, c, false)
	b.close()
	names := c.Names()
	p.Stop(syscall.SIGTERM)
	// The regionals' stores are from before a write, and the edges' from after it.
	var stores []string
	for _, name := range names {
		store := filepath.Join(dir, name, "store")
		if name[0] == 'r' {
			if err := os.CopyFS(filepath.Join(early, name), os.DirFS(store)); err != nil {
				t.Fatal(err)
			}
			store = filepath.Join(early, name)
		}
		stores = append(stores, store)
	}
	c = localtest.Resume(t, dir)
	c.MustCall("e1", "kv/a", "add", `{"key":"k","n":1}`)
	c.Stop(syscall.SIGTERM)

	file := filepath.Join(t.TempDir(), "backup")
	if r := localtest.Run(t, "rescue", file, dir); r.Code != 1 || !strings.Contains(r.Stderr, "no node's store") {
		t.Errorf("a folder that is no store gives %v", r)
	}
	if r := localtest.Run(t, append([]string{"rescue", file}, stores...)...); r.Code != 0 {
		t.Fatal(r)
	}
	fresh := localtest.Up(t, "")
	fresh.Must("restore", file)
	b.audit(t, fresh)
	if got := fresh.MustCall("e1", "kv/a", "add", `{"key":"k","n":1}`).Int("count"); got != 3 {
		t.Errorf("the count is %d, not 3", got)
	}
	if listed := fresh.Must("list", "kv"); strings.Contains(listed, "erased") || !strings.Contains(fresh.Must("players", "bans"), "cheat") {
		t.Errorf("a deleted group is back, or a ban is gone: %s", listed)
	}
}
