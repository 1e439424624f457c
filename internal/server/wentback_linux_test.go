package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tagalong/internal/service"
)

func TestFoldersThatAllGoBackServeOnlyOnceTheLossIsAccepted(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	boxes, copies := []*box{c.r1, c.r2, c.r3, c.e1}, t.TempDir()
	whileStopped := func(change func(dir, copied string) error) {
		for _, b := range boxes {
			b.stop()
		}
		for _, b := range boxes {
			must(0, change(b.cfg.DataDir, filepath.Join(copies, b.cfg.Self.Name)))
			b.start()
		}
	}
	whileStopped(func(dir, copied string) error { return os.CopyFS(copied, os.DirFS(filepath.Join(dir, "store"))) })
	c.add(c.r1.awaitReady(), "team", 2)

	whileStopped(func(dir, copied string) error {
		return errors.Join(os.RemoveAll(filepath.Join(dir, "store")), os.Rename(copied, filepath.Join(dir, "store")))
	})
	areStopped := func() {
		for _, b := range boxes[:3] {
			b.awaitStatus("refuses its peers' word", func(s service.Status) bool { return len(s.WentBackWith) >= 2 })
		}
	}
	areStopped()
	whileStopped(func(_, _ string) error { return nil })
	areStopped()

	whileStopped(func(dir, _ string) error { return os.RemoveAll(filepath.Join(dir, "WENT-BACK")) })
	c.add(c.r1.awaitReady(), "team", 2)
}
