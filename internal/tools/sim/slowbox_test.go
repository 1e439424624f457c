package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
)

// stall stops a machine's node for a share of its time. The lengths are spread evenly on a log scale.
func (d *district) stall(m *machine, share float64, shortest, longest time.Duration) (end func()) {
	r, ended := rand.New(rand.NewPCG(d.hosts.Uint64(), 6)), false
	ratio := float64(longest) / float64(shortest)
	meanGap := float64(longest-shortest) / math.Log(ratio) * (1 - share) / share
	var next func()
	next = func() {
		d.after(time.Duration(r.ExpFloat64()*meanGap), func() {
			if !ended {
				resume := m.pause()
				d.after(time.Duration(float64(shortest)*math.Pow(ratio, r.Float64())), func() { resume(); next() })
			}
		})
	}
	next()
	return func() { ended = true }
}

func stalling(from, to int, share float64, shortest, longest time.Duration) func(*district) {
	return func(d *district) {
		for _, m := range d.edges[from:to] {
			d.stall(m, share, shortest, longest)
		}
	}
}

func TestAnEdgeThatStallsIsLeftInSecondsAndComesBackOnce(t *testing.T) {
	t.Parallel()
	for share, within := range map[float64]time.Duration{0.3: 2500 * ms, 0.1: 10 * time.Second} {
		d := newDistrict("far-6-dense", 1)
		d.must(t, func() {
			c := d.only(d.cells[1])
			var end func()
			var told []uint8
			tell := c.edge.onDivert
			c.edge.onDivert = func(to call.Diversion) { told = append(told, to.Own); tell(to) }
			d.playGame(60, within-500*ms, func() { end = d.stall(c.edge, share, 5*ms, 100*ms) })
			if d.diverted[c.edge] != (call.Diversion{Own: 100, Guests: 100}) {
				d.failf("after losing %v of %v, the edge diverts %+v", share, within, d.diverted[c.edge])
			}
			if _, got := d.playGame(60, 5*time.Second, func() {}); got.late > 0 {
				d.failf("%d of %d calls were late", got.late, got.calls)
			}
			end()
			d.pass(40 * time.Second)
			if slices.Reverse(told); told[0] != 0 || !slices.IsSorted(told) {
				d.failf("it has diverted these shares, the last first: %v", told)
			}
		})
	}
}

func TestAnEdgeThatStallsBesideAStandbyThatDoesDivertsToTheThirdEntry(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		d.playGame(100, 4*time.Second, func() { stalling(0, 3, 0.3, 5*ms, 100*ms)(d) })
		if own, standby := d.diverted[c.edge], d.diverted[c.standby]; own.Own < 100 || standby.Guests < 100 {
			d.failf("the edge diverts %+v, and its standby %+v", own, standby)
		}
	})
}

func TestNobodyIsDivertedWhereAllStallAlike(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.02, 0.3} {
		d := newDistrict("far-6-dense", 1)
		d.must(t, func() {
			if d.playGame(40, 10*time.Second, func() { stalling(0, 6, share, 5*ms, 100*ms)(d) }); len(d.diverted) > 0 {
				d.failf("with %v of all time lost, %d edges have diverted", share, len(d.diverted))
			}
		})
	}
}

// A quiet edge times too few peers to judge itself by them.
func TestAQuietEdgeDoesNotPassForWellWhereAllAreSlow(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-9-dense", 4)
	d.must(t, func() {
		for _, c := range d.cells {
			c.edge.diskLag, c.busy = 7*ms, pick(d.hosts, 0.05, 0.2, 1.0)
		}
		if d.playGame(150, 8*time.Second, func() {}); len(d.diverted) > 1 { // whose standby has no other peer
			d.failf("%d edges have diverted", len(d.diverted))
		}
	})
}

func TestAnOutageIsNoSlowness(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		if d.playGame(100, 6*time.Second, func() { d.after(3*time.Second, c.edge.pause()) }); len(d.diverted) > 0 {
			d.failf("one pause has made an edge divert")
		}
	})
}

// New voters would cost more than they gain, on machines that are busy (journal/decisions/slow-nodes/a-noisy-metro.md).
func TestGroupsKeepTwoVotersThatStall(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-9-dense", 1)
	d.must(t, func() {
		c := d.cells[0]
		slowVoters := func() []*machine {
			info, _ := d.inspect(c.edge, &group{Group: c.personal[0].group})
			return slices.DeleteFunc(slices.Clone(d.edges), func(m *machine) bool { return m.Domain != c.third.Domain || !slices.Contains(info.Replicas, m.Name) })
		}
		if len(slowVoters()) != 2 {
			d.failf("the scene needs two voters in the next domain")
		}
		for _, m := range slowVoters() {
			d.stall(m, 0.3, 2*ms, 20*ms) // too short for verdicts
		}
		if d.playGame(60, 8*time.Second, func() {}); len(slowVoters()) != 2 {
			d.failf("a busy group has replaced a voter that is up")
		}
		for _, m := range slowVoters() {
			if d.diverted[m].Own != 100 {
				d.failf("the scene needs %s to be shunned", m.Name)
			}
		}
	})
}

func TestAnEdgeWithASlowDiskIsNotTakenForWellWhileItIsOut(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		c.edge.diskLag, d.cellOf(c.standby).busy = 15*ms, 1
		var back func()
		d.playGame(200, 10*time.Second, func() { d.after(2*time.Second, func() { back = cutOff(d.town, c.edge) }) })
		if back(); d.diverted[c.edge].Own != 100 {
			d.failf("it diverts %+v", d.diverted[c.edge])
		}
	})
}

func TestAnEdgeThatRelapsesMustBeWellForLonger(t *testing.T) {
	t.Parallel()
	d := newDistrict("far-6-dense", 1)
	d.must(t, func() {
		c := d.only(d.cells[1])
		d.cellOf(c.standby).busy = 1
		var took []time.Duration
		until := func(done func(own uint8) bool) time.Duration {
			began := d.now
			for ; !done(d.diverted[c.edge].Own); d.pass(10 * ms) {
				if d.makeCall(c); d.now-began > time.Minute {
					d.failf("it diverts %+v", d.diverted[c.edge])
				}
				d.makeCall(d.cellOf(c.standby))
			}
			return d.now - began
		}
		for range 2 {
			c.edge.diskLag = 15 * ms
			until(func(own uint8) bool { return own == 100 })
			c.edge.diskLag = 0
			took = append(took, until(func(own uint8) bool { return own < 100 }))
		}
		if took[1] < took[0]+5*time.Second {
			d.failf("its clients began to come back after %v", took)
		}
	})
}

// BenchmarkSlowBoxes adds up two seeds of 20 s, from the moment at which some of twelve edges turn slow. All its times are simulated.
func BenchmarkSlowBoxes(b *testing.B) {
	for _, run := range []struct {
		name   string
		faults func(*district)
	}{
		{"none", func(*district) {}},
		{"one-30", stalling(3, 4, 0.3, 5*ms, 100*ms)},
		{"one-10", stalling(3, 4, 0.1, 5*ms, 100*ms)},
		{"one-30-short", stalling(3, 4, 0.3, 2*ms, 15*ms)},
		{"one-disk", func(d *district) { d.edges[3].diskLag = 12 * ms }},
		{"two-30", stalling(3, 5, 0.3, 5*ms, 100*ms)},
		{"five-30", stalling(3, 8, 0.3, 5*ms, 100*ms)},
		{"five-50-tiny", stalling(3, 8, 0.5, ms/2, 8*ms)},
		{"all-2", stalling(0, 12, 0.02, 5*ms, 100*ms)},
		{"all-10", stalling(0, 12, 0.1, 5*ms, 100*ms)},
	} {
		b.Run(run.name, func(b *testing.B) {
			sum := sumOfSeeds(b, "far-12-dense-2ms", 2, func(d *district) tally {
				var late []int
				_, t := d.playGame(250, 20*time.Second, func() {
					run.faults(d)
					before := 0
					for i := 1; i <= 10; i++ {
						d.after(time.Duration(2*i)*time.Second, func() {
							late, before = append(late, d.score["all"].late-before), d.score["all"].late
						})
					}
				})
				fmt.Println("late in each 2 s:", late, "edges that have diverted:", len(d.diverted))
				return t
			})
			sum.report(b)
		})
	}
}
