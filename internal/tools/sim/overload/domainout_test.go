package overload

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim/stage"
)

func TestADomainThatIsCutOffSendsItsPlayersAwayUntilItIsBack(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		var heal func()
		d.PlayGame(50, 100*ms, func() { heal = (&stage.Stage{World: d.World}).Isolate(d.Edges[:3]...) })
		for i, c := range d.Cells {
			if c.CutOff != (i < 3) {
				d.Failf("%s says that it is cut off: %v", c.Edge.Name, c.CutOff)
			}
		}
		heal()
		if d.Pass(3 * time.Second); slices.ContainsFunc(d.Cells, (*stage.Cell).Out) {
			d.Failf("players still keep away")
		}
	})
}

func TestADomainThatReachesOnlyRegionalsKeepsItsPlayers(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[0])
		c.Edge.OnHealth = func(node string, up bool) {
			if node == c.Edge.Name && !up {
				d.Failf("the edge says that it is cut off")
			}
		}
		d.PlayGame(2, 8*time.Second, func() { (&stage.Stage{World: d.World}).Isolate(d.Edges[3:]...) })
	})
}
