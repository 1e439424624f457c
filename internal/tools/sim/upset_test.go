package sim

import (
	"testing"
	"time"
)

func TestAnEdgeDivertsOnlyForAQueueThatOutlastsItsNeighboursGoingOut(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		neighbour := d.cells[0].edge
		c := d.only(d.cells[1])
		c.edge.cpu.slowness = 40
		(&stage{world: d.world}).isolate(neighbour)
		var early uint8
		d.after(2500*ms, func() { early = d.diverted[c.edge].Own })
		d.playGame(800, 5*time.Second, func() {})
		if late := d.diverted[c.edge].Own; early > 0 || late == 0 {
			d.failf("the edge diverts %d%% at first, and %d%% later", early, late)
		}
	})
}

func TestTheRushAfterANeighboursOutageIsNoOverload(t *testing.T) {
	t.Parallel()
	for length, refuses := range map[time.Duration]bool{1500 * ms: false, 4 * time.Second: true} {
		newCrush(t, 1, 4, 0, func(c *crush) {
			c.faulty, c.others = true, 1<<30
			c.play(300, time.Second)
			c.edges[1].pause()
			toll := c.flood(c.callers[:300], 2200, length, "get")
			if c.pass(length + 6*time.Second); toll.refused > 0 != refuses {
				c.failf("in a rush of %v, %d were refused, of %v", length, toll.refused, toll)
			}
		})
	}
}
