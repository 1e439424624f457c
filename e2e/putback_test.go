package e2e

import (
	"errors"
	"os"
	"path/filepath"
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
