package overload

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A cell's own machine is calm, but each of its neighbours in turn is not.
func TestANeighbourThatStallsMakesNoCallLate(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"standby", "voter"} {
		d := stage.NewDistrict("far-9", 1)
		d.Must(t, func() {
			c := only(d, d.Cells[4])
			noisy := c.Standby
			if info, _ := d.Inspect(c.Edge, &sim.TrackedGroup{Group: c.Personal[0].Group}); role == "voter" {
				noisy = d.Nearest(c.Edge, slices.DeleteFunc(slices.Clone(d.Edges), func(m *sim.Machine) bool { return !slices.Contains(info.Replicas, m.Name) }))
			}
			d.Steal(noisy, 0.3)
			score, _ := d.PlayGame(400, 8*time.Second, func() {})
			for _, kind := range []string{"strict-write", "strict-read", "causal-write"} {
				if s := score[kind]; s.Late > 0 {
					d.Failf("with its %s stalling, %d of %d calls of kind %s were late", role, s.Late, s.Calls, kind)
				}
			}
		})
	}
}

// askedAtOnce has a cell's peers stall, and gives the share of its personal calls that each of them is sent at once.
func askedAtOnce(d *stage.District, c *stage.Cell, stalls float64) (shares map[*sim.Machine]float64, sum float64) {
	for _, m := range d.Edges {
		if m != c.Edge {
			d.Steal(m, stalls)
		}
	}
	const calls = 1500
	shares = map[*sim.Machine]float64{}
	for i := range 2 * calls {
		if i == calls {
			d.Net.Posted = func(from, to *sim.Machine, m wire.Message, lazy bool) {
				if from == c.Edge && m.Kind() == wire.Update && !lazy {
					shares[to], sum = shares[to]+1.0/calls, sum+1.0/calls
				}
			}
		}
		d.Call(c.Personal[i%len(c.Personal)], c.Edge, "add", func(time.Duration) {})
		d.Pass(3 * ms)
	}
	return shares, sum
}

func TestPeersThatAllStallALittleCostACallOneSpareInAnotherDomain(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-18-dense-2ms", 1)
	d.Must(t, func() {
		shares, sum := askedAtOnce(d, d.Cells[0], 0.08)
		domains := map[string]bool{}
		for m, share := range shares {
			if share > 0.5 {
				domains[m.Domain] = true
			}
		}
		if sum < 2.8 || sum > 3.2 || len(domains) != 3 {
			d.Failf("a write was sent to %.2f voters at once, mostly in %d domains", sum, len(domains))
		}
	})
}

func TestPeersThatAllStallMuchAreAllAsked(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-18-dense-2ms", 1)
	d.Must(t, func() {
		if _, sum := askedAtOnce(d, d.Cells[0], 0.4); sum < 3.8 {
			d.Failf("a write was sent to %.2f voters at once", sum)
		}
	})
}

func TestAStallBringsVerdictsOnlyFromThoseWhoWaitOnTheNode(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-18-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[0])
		_, got := d.PlayGame(500, time.Second, func() { d.After(60*ms, c.Edge.Pause()) })
		if got.Verdicts == 0 || got.Verdicts > 10 {
			d.Failf("%d of the other 20 nodes gave a verdict", got.Verdicts)
		}
	})
}

// Every neighbour has called at the edge a moment ago, and has had its answer.
func TestAStallBringsNoVerdictsFromThoseWhoHaveHadTheirAnswers(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-18-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[0])
		_, got := d.PlayGame(500, time.Second, func() {
			for _, m := range d.Edges {
				d.Call(&stage.Player{Group: c.Teams[0].Group}, m, "get", func(time.Duration) {})
			}
			d.Pass(150 * ms)
			d.After(60*ms, c.Edge.Pause())
		})
		if got.Verdicts == 0 || got.Verdicts > 10 {
			d.Failf("%d of the other 20 nodes gave a verdict", got.Verdicts)
		}
	})
}

func TestABystandersFirstCallToAnEdgeThatIsOutWaitsForNoCheck(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-18-dense", 1)
	d.Must(t, func() {
		c, far := only(d, d.Cells[0]), d.Cells[17]
		far.Busy = 1
		var took time.Duration
		d.PlayGame(500, 300*ms, func() {
			stage.CutOff(d.Town, c.Edge)
			d.After(50*ms, func() { d.Call(c.Personal[99], far.Edge, "add", func(after time.Duration) { took = after }) })
		})
		if took == 0 || took > 25*ms {
			d.Failf("it took %v", took)
		}
	})
}
