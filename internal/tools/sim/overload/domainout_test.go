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

func TestOnlyADomainsOutageAlarmsItsLookouts(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		alarmed := func() (cells []int) {
			for i, c := range d.Cells {
				if c.Alarmed() {
					cells = append(cells, i)
				}
			}
			return cells
		}
		expect := func(within time.Duration, want ...int) {
			allowed := append(alarmed(), want...)
			for until := d.Now + within; d.Now < until; d.Pass(5 * ms) {
				if got := alarmed(); slices.ContainsFunc(got, func(i int) bool { return !slices.Contains(allowed, i) }) {
					d.Failf("the lookouts of the cells %v are alarmed", got)
				}
			}
			if got := alarmed(); !slices.Equal(got, want) {
				d.Failf("after %v the lookouts of the cells %v are alarmed, and not of %v", within, got, want)
			}
		}
		for _, c := range d.Cells[3:] {
			c.Busy = 0.05
		}
		d.PlayGame(300, 10*time.Second, func() {
			d.After(2*time.Second, d.Edges[8].Pause())
			expect(2 * time.Second)
			for _, pause := range []bool{true, false} {
				d.PutOutDomain(d.Cells[0], pause, 2*time.Second)
				expect(70*ms, 0, 1, 2)
				expect(1800*ms, 0, 1, 2)
				expect(3 * time.Second)
			}
		})
	})
}
