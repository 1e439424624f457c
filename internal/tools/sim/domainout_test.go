package sim

import (
	"slices"
	"testing"
	"time"
)

func TestADomainThatIsCutOffSendsItsPlayersAwayUntilItIsBack(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-9-dense", 1)
	d.must(t, func() {
		var heal func()
		d.playGame(50, 100*ms, func() { heal = (&stage{world: d.world}).isolate(d.edges[:3]...) })
		for i, c := range d.cells {
			if c.cutOff != (i < 3) {
				d.failf("%s says that it is cut off: %v", c.edge.Name, c.cutOff)
			}
		}
		heal()
		if d.pass(3 * time.Second); slices.ContainsFunc(d.cells, (*cell).out) {
			d.failf("players still keep away")
		}
	})
}

func TestADomainThatReachesOnlyRegionalsKeepsItsPlayers(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-9-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[0])
		c.edge.onHealth = func(node string, up bool) {
			if node == c.edge.Name && !up {
				d.failf("the edge says that it is cut off")
			}
		}
		d.playGame(2, 8*time.Second, func() { (&stage{world: d.world}).isolate(d.edges[3:]...) })
	})
}
