package server

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/knownbug"
	"tagalong/internal/service"
)

// steppedDate is one box's date.
type steppedDate struct{ step, looks atomic.Int64 }

func (d *steppedDate) now() time.Time {
	defer d.looks.Add(1)
	return time.Now().Add(time.Duration(d.step.Load()))
}

// stepUnderANode returns once the node has had all the looks that it needs to take the step on.
func (d *steppedDate) stepUnderANode(t *testing.T) {
	d.step.Store(int64(3 * time.Second))
	enough := d.looks.Load() + looksAtADate + 3
	eventually(t, func() error {
		if d.looks.Load() < enough {
			return errors.New("the node doesn't look at its date")
		}
		return nil
	})
}

// besideAnOutage has a group on the regionals, of which r3 is out. So each call needs r2's vote.
func besideAnOutage(t *testing.T) (c *cluster, ofR2 *steppedDate) {
	t.Parallel()
	c, ofR2 = planCluster(t), new(steppedDate)
	c.r2.cfg.date = ofR2.now
	must(0, Found(c.r1.cfg, c.Secrets))
	for _, b := range []*box{c.r1.start(), c.r2.start(), c.r3.start()} {
		b.awaitReady()
	}
	c.add(c.r1, "team", 1)
	c.r3.kill()
	c.add(c.r1, "team", 2)
	return c, ofR2
}

func (b *box) droppedWatermark() bool {
	return strings.Contains(b.log.String(), "the watermark is dropped")
}

func TestAKillAfterAStepOfTheDateStopsNoGroup(t *testing.T) {
	c, date := besideAnOutage(t)
	date.stepUnderANode(t)
	c.r2.kill()
	c.r2.start()
	if c.add(c.r1, "team", 3); c.r2.droppedWatermark() {
		t.Error("r2 has dropped its watermark")
	}
}

func TestANodeKeepsItsVoteThroughAStepOfTheDateAfterItsKill(t *testing.T) {
	c, date := besideAnOutage(t)
	c.r2.kill()
	date.step.Store(int64(3 * time.Second))
	c.r2.start().awaitStatus("is up", func(service.Status) bool { return true })
	knownbug.Shows(t, "date-step-beside-kill-stops-groups", func() error {
		if c.r2.droppedWatermark() {
			return errors.New("r2 can't vote until r3 is back")
		}
		return nil
	})
}

// Each of these is how a machine looks that has been put back with its memory, unseen by any peer.
func TestAStepOfTheDateThatNoPeerHasWitnessedDropsTheWatermark(t *testing.T) {
	awaitsR3 := func(c *cluster) {
		c.r2.start().awaitStatus("awaits r3's word", func(s service.Status) bool { return len(s.StoppedBy) == 1 && s.StoppedBy[0] == "r3" })
		if !c.r2.droppedWatermark() {
			c.t.Error("r2 has kept its watermark")
		}
	}
	t.Run("while the node is cut off", func(t *testing.T) {
		c, date := besideAnOutage(t)
		c.r1.kill()
		c.r2.awaitStatus("is isolated", func(s service.Status) bool { return s.Isolated })
		date.stepUnderANode(t)
		c.r2.kill()
		c.r1.start()
		awaitsR3(c)
	})
	t.Run("while it is stopped", func(t *testing.T) {
		c, date := besideAnOutage(t)
		c.r2.kill()
		date.step.Store(int64(3 * time.Second))
		awaitsR3(c)
	})
}

// kill ends the node between two turns, with no word to its peers and no shutdown record.
func (b *box) kill() {
	killed := errors.New("killed")
	b.process.current.Load().stop(killed)
	if err := <-b.ended; !errors.Is(err, killed) {
		b.t.Fatal(err)
	}
	b.stop()
}

func (b *box) awaitStatus(what string, holds func(service.Status) bool) {
	b.t.Helper()
	eventually(b.t, func() error {
		if l := b.process.current.Load(); l != nil {
			if held, _ := api.Look(l.ctx, l.api, func(n service.Node) bool { return holds(n.Status()) }); held {
				return nil
			}
		}
		return errors.New(b.cfg.Self.Name + " never " + what)
	})
}
