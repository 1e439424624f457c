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
			for until := d.Now + within; d.Now < until; d.Pass(5 * ms) {
				if got := alarmed(); slices.ContainsFunc(got, func(i int) bool { return !slices.Contains(want, i) }) {
					d.Failf("the lookouts of the cells %v are alarmed", got)
				}
			}
			if got := alarmed(); !slices.Equal(got, want) {
				d.Failf("after %v the lookouts of the cells %v are alarmed, and not of %v", within, got, want)
			}
		}
		d.PlayGame(50, 8*time.Second, func() {
			resume := d.Edges[0].Pause()
			expect(time.Second)
			resume()
			for _, pause := range []bool{true, false} {
				d.Pass(3 * time.Second)
				expect(0)
				d.PutOutDomain(d.Cells[0], pause, time.Second)
				expect(150*ms, 0, 1, 2)
				expect(700*ms, 0, 1, 2)
			}
		})
	})
}
