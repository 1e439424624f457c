package overload

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim/stage"
)

func TestAnEdgeDivertsOnlyForAQueueThatOutlastsItsNeighboursGoingOut(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		neighbour := d.Cells[0].Edge
		c := only(d, d.Cells[1])
		c.Edge.Cpu.Slowness = 40
		(&stage.Stage{World: d.World}).Isolate(neighbour)
		var early uint8
		d.After(2500*ms, func() { early = d.Diverted[c.Edge].Own })
		d.PlayGame(800, 5*time.Second, func() {})
		if late := d.Diverted[c.Edge].Own; early > 0 || late == 0 {
			d.Failf("the edge diverts %d%% at first, and %d%% later", early, late)
		}
	})
}

func TestAnEdgeDivertsOnlyForAQueueThatOutlastsItsOwnReturn(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		resume := c.Edge.Pause()
		d.Pass(2 * time.Second)
		resume()
		c.Edge.Cpu.Slowness = 40
		var early uint8
		d.After(2500*ms, func() { early = d.Diverted[c.Edge].Own })
		d.PlayGame(800, 5*time.Second, func() {})
		if late := d.Diverted[c.Edge].Own; early > 0 || late == 0 {
			d.Failf("the edge diverts %d%% at first, and %d%% later", early, late)
		}
	})
}

func TestTheRushAfterANeighboursOutageIsNoOverload(t *testing.T) {
	t.Parallel()
	for length, refuses := range map[time.Duration]bool{1500 * ms: false, 4 * time.Second: true} {
		newCrush(t, 1, 4, 0, func(c *crush) {
			c.faulty, c.others = true, 1<<30
			c.play(300, time.Second)
			c.edges[1].Pause()
			toll := c.flood(c.callers[:300], 2200, length, "get")
			if c.Pass(length + 6*time.Second); toll.refused > 0 != refuses {
				c.Failf("in a rush of %v, %d were refused, of %v", length, toll.refused, toll)
			}
		})
	}
}

func TestADiversionBesideAnOutageEndsSoonUnlessItsQueueComesBack(t *testing.T) {
	t.Parallel()
	for _, passes := range []bool{true, false} {
		d := stage.NewDistrict("far-6-dense", 1)
		d.Must(t, func() {
			c := only(d, d.Cells[1])
			(&stage.Stage{World: d.World}).Isolate(d.Cells[0].Edge)
			d.Pass(3 * time.Second)
			usual := c.Edge.Cpu.Slowness
			c.Edge.Cpu.Slowness = 40
			var most uint8
			d.After(2*time.Second, func() {
				if most = d.Diverted[c.Edge].Own; passes {
					c.Edge.Cpu.Slowness = usual
				}
			})
			var share uint8
			d.After(9*time.Second, func() { share = d.Diverted[c.Edge].Own })
			d.PlayGame(800, 9*time.Second, func() {})
			if most == 0 || (share == 0) != passes {
				d.Failf("if the cause passes: %v, the edge diverts %d%%, and later %d%%", passes, most, share)
			}
		})
	}
}
