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

func alarmedCells(d *stage.District) (cells []int) {
	for i, c := range d.Cells {
		if c.Alarmed() {
			cells = append(cells, i)
		}
	}
	return cells
}

// expectAlarms demands that just these cells are alarmed after a time, and that no other's alarm begins meanwhile.
func expectAlarms(d *stage.District, within time.Duration, want ...int) {
	allowed := append(alarmedCells(d), want...)
	for until := d.Now + within; d.Now < until; d.Pass(5 * ms) {
		if got := alarmedCells(d); slices.ContainsFunc(got, func(i int) bool { return !slices.Contains(allowed, i) }) {
			d.Failf("the lookouts of the cells %v are alarmed", got)
		}
	}
	if got := alarmedCells(d); !slices.Equal(got, want) {
		d.Failf("after %v the lookouts of the cells %v are alarmed, and not of %v", within, got, want)
	}
}

func TestOnlyADomainsOutageAlarmsItsLookouts(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		for _, c := range d.Cells[3:] {
			c.Busy = 0.05
		}
		d.PlayGame(300, 10*time.Second, func() {
			d.After(2*time.Second, d.Edges[8].Pause())
			expectAlarms(d, 2*time.Second)
			for _, pause := range []bool{true, false} {
				d.PutOutDomain(d.Cells[0], pause, 2*time.Second)
				expectAlarms(d, 70*ms, 0, 1, 2)
				expectAlarms(d, 1800*ms, 0, 1, 2)
				expectAlarms(d, 3*time.Second)
			}
		})
	})
}

func TestOnlyADomainsOutageAlarmsItsLookoutsUnderALightLoad(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		d.PlayGame(50, 8*time.Second, func() {
			resume := d.Edges[0].Pause()
			expectAlarms(d, time.Second)
			resume()
			for _, pause := range []bool{true, false} {
				d.Pass(3 * time.Second)
				expectAlarms(d, 0)
				d.PutOutDomain(d.Cells[0], pause, time.Second)
				expectAlarms(d, 150*ms, 0, 1, 2)
				expectAlarms(d, 700*ms, 0, 1, 2)
			}
		})
	})
}
