package server

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/node/state"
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
	areStopped()

	for _, refused := range []error{AcceptLoss("first", c.r1.cfg.DataDir, time.Now()), AcceptLoss("two words", copies, time.Now()), AcceptLoss("first", copies, time.Now())} {
		if refused == nil {
			t.Error("a running node's folder, a bad stamp or a folder of no node is taken")
		}
	}
	twin := 0
	for state.HistoryOf(strconv.Itoa(twin)) != state.HistoryOf("first") {
		twin++
	}
	whileStopped(func(dir, _ string) error {
		err := AcceptLoss("first", dir, time.Now())
		if AcceptLoss(strconv.Itoa(twin), dir, time.Now()) == nil {
			t.Error("a stamp is taken that groups can't tell from the last")
		}
		return err
	})
	c.add(c.r1.awaitReady(), "team", 2)
}

func TestANodeThatMissedAnAcceptedLossIsRefusedUntilItIsEmpty(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	regionals, copies := []*box{c.r1, c.r2, c.r3}, t.TempDir()
	for _, b := range regionals {
		b.stop()
		must(0, os.CopyFS(filepath.Join(copies, b.cfg.Self.Name), os.DirFS(b.cfg.DataDir)))
	}
	for _, b := range regionals {
		b.start()
	}
	c.add(c.r1.awaitReady(), "team", 2)
	c.add(c.e1, "team", 3)
	c.e1.stop()
	for _, b := range regionals {
		b.stop()
		must(0, errors.Join(os.RemoveAll(b.cfg.DataDir), os.Rename(filepath.Join(copies, b.cfg.Self.Name), b.cfg.DataDir), AcceptLoss("first", b.cfg.DataDir, time.Now())))
	}
	for _, b := range append(regionals, c.e1) {
		b.start()
	}
	eventually(t, func() error { // whichever end is dialled refuses
		if !strings.Contains(c.r1.log.String(), `the peer's folder has the stamp \"\" while this one has \"first\"`) &&
			!strings.Contains(c.e1.log.String(), `the peer's folder has the stamp \"first\" while this one has \"\"`) {
			return errors.New("neither r1 nor e1 has refused the other's stamp")
		}
		return nil
	})

	c.e1.stop()
	must(0, os.RemoveAll(c.e1.cfg.DataDir))
	c.add(c.e1.start().awaitReady(), "team", 2)
	for _, b := range regionals {
		b.wantFirstStore()
	}
}
