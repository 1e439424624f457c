package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
)

func (d *district) owned(c *cell) (n int) {
	for _, p := range c.personal[:10] { // the busiest
		if info, _ := d.inspect(c.standby, &group{Group: p.group}); info.Owner == c.edge.Name {
			n++
		}
	}
	return n
}

func TestAStarvedEdgeSendsItsPlayersAndGroupsAwayUntilItIsWell(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		end := d.steal(c.edge, 1.2)
		d.playGame(200, 2*time.Second, func() {})
		if score, _ := d.playGame(200, 3*time.Second, func() {}); score["all"].percent() < 99 || d.owned(c) > 0 {
			d.failf("%.1f%% were on time, and the starved edge owns %d of its busiest groups", score["all"].percent(), d.owned(c))
		}
		end()
		d.playGame(200, 35*time.Second, func() {})
		if d.diverted[c.edge] != (call.Diversion{}) || d.owned(c) < 10 {
			d.failf("the edge is well, but diverts %+v and owns %d of its 10 busiest groups", d.diverted[c.edge], d.owned(c))
		}
	})
}

func TestNobodyIsDivertedWhereAllAreStarved(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		for _, m := range d.edges {
			d.steal(m, 0.8)
		}
		d.playGame(150, 5*time.Second, func() {})
		if slices.ContainsFunc(d.edges, func(m *machine) bool { return d.diverted[m].Own > 0 }) {
			d.failf("some edges divert: %v", d.diverted)
		}
	})
}

func TestAnEdgeWithTooManyCallsDivertsAShare(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		c.edge.cpu.slowness = 40
		score, _ := d.playGame(800, 2*time.Second, func() {})
		if own := d.diverted[c.edge].Own; own == 0 || own == 100 || score["all"].percent() < 90 {
			d.failf("the edge diverts %d%%, and %.1f%% are on time", own, score["all"].percent())
		}
	})
}

func TestABulkLoadNeitherPressesAnEdgeNorDivertsItsClients(t *testing.T) {
	t.Parallel()
	for _, bulk := range []bool{true, false} {
		d := newDistrict("far-6-dense", 1)
		d.must(t, func() {
			c := d.cells[1]
			c.edge.diskLag = 60 * ms
			for i := range 3000 {
				req := invoking(c.personal[i%len(c.personal)].group, "add", `{"key":"n","n":1}`, "")
				req.Bulk = bulk
				d.send(c.edge, req, func(call.Reply) {})
				d.pass(2 * ms)
			}
			if left := d.owned(c) < 10 || d.diverted[c.edge].Own > 0; left == bulk {
				d.failf("with calls in bulk: %v, the edge owns %d of 10 groups, and diverts %+v", bulk, d.owned(c), d.diverted[c.edge])
			}
		})
	}
}

func TestAPlayersCallsInBulkStopNoDiverting(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.cells[1]
		c.edge.diskLag = 60 * ms
		for i := range 3000 {
			req := invoking(c.personal[i%len(c.personal)].group, "add", `{"key":"n","n":1}`, "")
			if i%2 == 0 {
				req.Bulk, req.Caller = true, playerNumber(1)
			}
			d.send(c.edge, req, func(call.Reply) {})
			d.pass(2 * ms)
		}
		if d.owned(c) == 10 && d.diverted[c.edge].Own == 0 {
			d.failf("an edge with a slow disk keeps its groups and its clients")
		}
	})
}
