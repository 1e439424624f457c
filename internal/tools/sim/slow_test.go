package sim

import (
	"slices"
	"testing"
	"time"
)

// A cell's own machine is calm, but each of its neighbours in turn is not.
func TestANeighbourThatStallsMakesNoCallLate(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"standby", "voter"} {
		d := newDistrict("far-9", 1)
		d.must(t, func() {
			c := d.only(d.cells[4])
			noisy := c.standby
			if info, _ := d.inspect(c.edge, &group{Group: c.personal[0].group}); role == "voter" {
				noisy = d.nearest(c.edge, slices.DeleteFunc(slices.Clone(d.edges), func(m *machine) bool { return !slices.Contains(info.Replicas, m.Name) }))
			}
			d.steal(noisy, 0.3)
			score, _ := d.playGame(400, 8*time.Second, func() {})
			for _, kind := range []string{"strict-write", "strict-read", "causal-write"} {
				if s := score[kind]; s.late > 0 {
					d.failf("with its %s stalling, %d of %d calls of kind %s were late", role, s.late, s.calls, kind)
				}
			}
		})
	}
}

func TestAStallBringsVerdictsOnlyFromThoseWhoWaitOnTheNode(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-18-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[0])
		_, got := d.playGame(500, time.Second, func() { d.after(60*ms, c.edge.pause()) })
		if got.verdicts == 0 || got.verdicts > 10 {
			d.failf("%d of the other 20 nodes gave a verdict", got.verdicts)
		}
	})
}

// Every neighbour has called at the edge a moment ago, and has had its answer.
func TestAStallBringsNoVerdictsFromThoseWhoHaveHadTheirAnswers(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-18-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[0])
		_, got := d.playGame(500, time.Second, func() {
			for _, m := range d.edges {
				d.call(&player{group: c.teams[0].group}, m, "get", func(time.Duration) {})
			}
			d.pass(150 * ms)
			d.after(60*ms, c.edge.pause())
		})
		if got.verdicts == 0 || got.verdicts > 10 {
			d.failf("%d of the other 20 nodes gave a verdict", got.verdicts)
		}
	})
}

func TestABystandersFirstCallToAnEdgeThatIsOutWaitsForNoCheck(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-18-dense", 1)
	d.must(t, func() {
		c, far := d.only(d.cells[0]), d.cells[17]
		far.busy = 1
		var took time.Duration
		d.playGame(500, 300*ms, func() {
			cutOff(d.town, c.edge)
			d.after(50*ms, func() { d.call(c.personal[99], far.edge, "add", func(after time.Duration) { took = after }) })
		})
		if took == 0 || took > 25*ms {
			d.failf("it took %v", took)
		}
	})
}
