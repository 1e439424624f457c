package overload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// stall stops a machine's node for a share of its time. The lengths are spread evenly on a log scale.
func stall(d *stage.District, m *sim.Machine, share float64, shortest, longest time.Duration) (end func()) {
	r, ended := rand.New(rand.NewPCG(d.Hosts.Uint64(), 6)), false
	ratio := float64(longest) / float64(shortest)
	meanGap := float64(longest-shortest) / math.Log(ratio) * (1 - share) / share
	var next func()
	next = func() {
		d.After(time.Duration(r.ExpFloat64()*meanGap), func() {
			if !ended {
				resume := m.Pause()
				d.After(time.Duration(float64(shortest)*math.Pow(ratio, r.Float64())), func() { resume(); next() })
			}
		})
	}
	next()
	return func() { ended = true }
}

func stalling(from, to int, share float64, shortest, longest time.Duration) func(*stage.District) {
	return func(d *stage.District) {
		for _, m := range d.Edges[from:to] {
			stall(d, m, share, shortest, longest)
		}
	}
}

func TestAnEdgeThatStallsIsLeftInSecondsAndComesBackOnce(t *testing.T) {
	t.Parallel()
	for share, within := range map[float64]time.Duration{0.3: 2500 * ms, 0.1: 10 * time.Second} {
		d := stage.NewDistrict("far-6-dense", 1)
		d.Must(t, func() {
			c := only(d, d.Cells[1])
			var end func()
			var told []uint8
			tell := c.Edge.OnDivert
			c.Edge.OnDivert = func(to call.Diversion) { told = append(told, to.Own); tell(to) }
			d.PlayGame(60, within-500*ms, func() { end = stall(d, c.Edge, share, 5*ms, 100*ms) })
			if d.Diverted[c.Edge] != (call.Diversion{Own: 100, Guests: 100}) {
				d.Failf("after losing %v of %v, the edge diverts %+v", share, within, d.Diverted[c.Edge])
			}
			if _, got := d.PlayGame(60, 5*time.Second, func() {}); got.Late > 0 {
				d.Failf("%d of %d calls were late", got.Late, got.Calls)
			}
			end()
			d.Pass(40 * time.Second)
			if slices.Reverse(told); told[0] != 0 || !slices.IsSorted(told) {
				d.Failf("it has diverted these shares, the last first: %v", told)
			}
		})
	}
}

func TestAnEdgeThatStallsBesideAStandbyThatDoesDivertsToTheThirdEntry(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		d.PlayGame(100, 4*time.Second, func() { stalling(0, 3, 0.3, 5*ms, 100*ms)(d) })
		if own, standby := d.Diverted[c.Edge], d.Diverted[c.Standby]; own.Own < 100 || standby.Guests < 100 {
			d.Failf("the edge diverts %+v, and its standby %+v", own, standby)
		}
	})
}

func TestNobodyIsDivertedWhereAllStallAlike(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.02, 0.3} {
		d := stage.NewDistrict("far-6-dense", 1)
		d.Must(t, func() {
			if d.PlayGame(40, 10*time.Second, func() { stalling(0, 6, share, 5*ms, 100*ms)(d) }); len(d.Diverted) > 0 {
				d.Failf("with %v of all time lost, %d edges have diverted", share, len(d.Diverted))
			}
		})
	}
}

// A quiet edge times too few peers to judge itself by them.
func TestAQuietEdgeDoesNotPassForWellWhereAllAreSlow(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 4)
	d.Must(t, func() {
		for _, c := range d.Cells {
			c.Edge.DiskLag, c.Busy = 7*ms, sim.Pick(d.Hosts, 0.05, 0.2, 1.0)
		}
		if d.PlayGame(150, 8*time.Second, func() {}); len(d.Diverted) > 1 { // whose standby has no other peer
			d.Failf("%d edges have diverted", len(d.Diverted))
		}
	})
}

func TestAnOutageIsNoSlowness(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		if d.PlayGame(100, 6*time.Second, func() { d.After(3*time.Second, c.Edge.Pause()) }); len(d.Diverted) > 0 {
			d.Failf("one pause has made an edge divert")
		}
	})
}

// New voters would cost more than they gain, on machines that are busy (journal/decisions/slow-nodes/a-noisy-metro.md).
func TestGroupsKeepTwoVotersThatStall(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-9-dense", 1)
	d.Must(t, func() {
		c := d.Cells[1] // the first is as near to one domain as to another
		slowVoters := func() []*sim.Machine {
			info, _ := d.Inspect(c.Edge, &sim.TrackedGroup{Group: c.Personal[0].Group})
			return slices.DeleteFunc(slices.Clone(d.Edges), func(m *sim.Machine) bool {
				return m.Domain != c.Third.Domain || !slices.Contains(info.Replicas, m.Name)
			})
		}
		if len(slowVoters()) != 2 {
			d.Failf("the scene needs two voters in the next domain")
		}
		for _, m := range slowVoters() {
			stall(d, m, 0.3, 2*ms, 20*ms) // too short for verdicts
		}
		if d.PlayGame(60, 8*time.Second, func() {}); len(slowVoters()) != 2 {
			d.Failf("a busy group has replaced a voter that is up")
		}
		for _, m := range slowVoters() {
			if d.Diverted[m].Own != 100 {
				d.Failf("the scene needs %s to be shunned", m.Name)
			}
		}
	})
}

func TestAnEdgeWithASlowDiskIsNotTakenForWellWhileItIsOut(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		c.Edge.DiskLag, d.CellOf(c.Standby).Busy = 15*ms, 1
		var back func()
		d.PlayGame(200, 10*time.Second, func() { d.After(2*time.Second, func() { back = stage.CutOff(d.Town, c.Edge) }) })
		if back(); d.Diverted[c.Edge].Own != 100 {
			d.Failf("it diverts %+v", d.Diverted[c.Edge])
		}
	})
}

func TestAnEdgeThatRelapsesMustBeWellForLonger(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-6-dense", 1)
	d.Must(t, func() {
		c := only(d, d.Cells[1])
		d.CellOf(c.Standby).Busy = 1
		var took []time.Duration
		until := func(done func(own uint8) bool) time.Duration {
			began := d.Now
			for ; !done(d.Diverted[c.Edge].Own); d.Pass(10 * ms) {
				if d.MakeCall(c); d.Now-began > time.Minute {
					d.Failf("it diverts %+v", d.Diverted[c.Edge])
				}
				d.MakeCall(d.CellOf(c.Standby))
			}
			return d.Now - began
		}
		for range 2 {
			c.Edge.DiskLag = 15 * ms
			until(func(own uint8) bool { return own == 100 })
			c.Edge.DiskLag = 0
			took = append(took, until(func(own uint8) bool { return own < 100 }))
		}
		if took[1] < took[0]+5*time.Second {
			d.Failf("its clients began to come back after %v", took)
		}
	})
}

// BenchmarkSlowBoxes adds up two seeds of 20 s, from the moment at which some of twelve edges turn slow. All its times are simulated.
func BenchmarkSlowBoxes(b *testing.B) {
	for _, run := range []struct {
		name   string
		faults func(*stage.District)
	}{
		{"none", func(*stage.District) {}},
		{"one-30", stalling(3, 4, 0.3, 5*ms, 100*ms)},
		{"one-10", stalling(3, 4, 0.1, 5*ms, 100*ms)},
		{"one-30-short", stalling(3, 4, 0.3, 2*ms, 15*ms)},
		{"one-disk", func(d *stage.District) { d.Edges[3].DiskLag = 12 * ms }},
		{"two-30", stalling(3, 5, 0.3, 5*ms, 100*ms)},
		{"five-30", stalling(3, 8, 0.3, 5*ms, 100*ms)},
		{"five-50-tiny", stalling(3, 8, 0.5, ms/2, 8*ms)},
		{"all-2", stalling(0, 12, 0.02, 5*ms, 100*ms)},
		{"all-10", stalling(0, 12, 0.1, 5*ms, 100*ms)},
	} {
		b.Run(run.name, func(b *testing.B) {
			sum := stage.SumOfSeeds(b, "far-12-dense-2ms", 2, func(d *stage.District) stage.Tally {
				var late []int
				_, t := d.PlayGame(250, 20*time.Second, func() {
					run.faults(d)
					before := 0
					for i := 1; i <= 10; i++ {
						d.After(time.Duration(2*i)*time.Second, func() {
							late, before = append(late, d.Score["all"].Late-before), d.Score["all"].Late
						})
					}
				})
				fmt.Println("late in each 2 s:", late, "edges that have diverted:", len(d.Diverted))
				return t
			})
			sum.Report(b)
		})
	}
}
