package overload

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func owned(d *stage.District, c *stage.Cell) (n int) {
	for _, p := range c.Personal[:10] { // the busiest
		if info, _ := d.Inspect(c.Standby, &sim.TrackedGroup{Group: p.Group}); info.Owner == c.Edge.Name {
			n++
		}
	}
	return n
}

func TestAStarvedEdgeSendsItsPlayersAndGroupsAwayUntilItIsWell(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		end := d.Steal(c.Edge, 1.2)
		d.PlayGame(200, 2*time.Second, func() {})
		if score, _ := d.PlayGame(200, 3*time.Second, func() {}); score["all"].Percent() < 99 || owned(d, c) > 0 {
			d.Failf("%.1f%% were on time, and the starved edge owns %d of its busiest groups", score["all"].Percent(), owned(d, c))
		}
		end()
		d.PlayGame(200, 35*time.Second, func() {})
		if d.Diverted[c.Edge] != (call.Diversion{}) || owned(d, c) < 10 {
			d.Failf("the edge is well, but diverts %+v and owns %d of its 10 busiest groups", d.Diverted[c.Edge], owned(d, c))
		}
	})
}

func TestNobodyIsDivertedWhereAllAreStarved(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		for _, m := range d.Edges {
			d.Steal(m, 0.8)
		}
		d.PlayGame(150, 5*time.Second, func() {})
		if slices.ContainsFunc(d.Edges, func(m *sim.Machine) bool { return d.Diverted[m].Own > 0 }) {
			d.Failf("some edges divert: %v", d.Diverted)
		}
	})
}

func TestAnEdgeWithTooManyCallsDivertsAShare(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		c.Edge.Cpu.Slowness = 40
		score, _ := d.PlayGame(800, 2*time.Second, func() {})
		if own := d.Diverted[c.Edge].Own; own == 0 || own == 100 || score["all"].Percent() < 90 {
			d.Failf("the edge diverts %d%%, and %.1f%% are on time", own, score["all"].Percent())
		}
	})
}

func TestABulkLoadNeitherPressesAnEdgeNorDivertsItsClients(t *testing.T) {
	t.Parallel()
	for _, bulk := range []bool{true, false} {
		d := stage.NewDistrict("far-6-dense", 1)
		d.Must(t, func() {
			c := d.Cells[1]
			c.Edge.DiskLag = 60 * ms
			for i := range 3000 {
				req := stage.Invoking(c.Personal[i%len(c.Personal)].Group, "add", `{"key":"n","n":1}`, "")
				req.Bulk = bulk
				d.Send(c.Edge, req, func(call.Reply) {})
				d.Pass(2 * ms)
			}
			if left := owned(d, c) < 10 || d.Diverted[c.Edge].Own > 0; left == bulk {
				d.Failf("with calls in bulk: %v, the edge owns %d of 10 groups, and diverts %+v", bulk, owned(d, c), d.Diverted[c.Edge])
			}
		})
	}
}

func TestAPlayersCallsInBulkStopNoDiverting(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := d.Cells[1]
		c.Edge.DiskLag = 60 * ms
		for i := range 3000 {
			req := stage.Invoking(c.Personal[i%len(c.Personal)].Group, "add", `{"key":"n","n":1}`, "")
			if i%2 == 0 {
				req.Bulk, req.Caller = true, stage.PlayerNumber(1)
			}
			d.Send(c.Edge, req, func(call.Reply) {})
			d.Pass(2 * ms)
		}
		if owned(d, c) == 10 && d.Diverted[c.Edge].Own == 0 {
			d.Failf("an edge with a slow disk keeps its groups and its clients")
		}
	})
}
