package overload

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim"
)

// threadedCapacity is what a threadedEdge has in time.
const threadedCapacity = 4000

// threadedEdge is the one entry, and its three lanes take their own turns. Its peers' work takes no time.
func threadedEdge(t *testing.T, seed uint64, scene func(c *crush, play func(times float64, length time.Duration) *toll)) {
	failure := tryCrushOnLanes(3, seed, 1, 0, func(c *crush) {
		for _, m := range c.Machines {
			m.Cpu = nil
		}
		c.edges[0].Cpu, c.others = &sim.Cpu{Slowness: 4, PerAnswer: 10 * time.Microsecond, Threaded: true}, 1<<30
		_, takeovers, _ := c.upheavals()
		turns := c.Stats["lane turns"]
		scene(c, func(times float64, length time.Duration) *toll {
			defer c.Pass(length)
			return c.flood(c.callers[:300], times*threadedCapacity, length, "add", "count")
		})
		if _, later, _ := c.upheavals(); later > takeovers || c.Stats["lane turns"] == turns {
			c.Failf("there were %d takeovers, and %d turns of lanes", later-takeovers, c.Stats["lane turns"]-turns)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

// At its very capacity, one second's share in time is 89 to 100% by chance alone. So that share is judged over several seeds.
func TestLanesOnThreadsKeepCallsInTimePastTheirCapacity(t *testing.T) {
	t.Parallel()
	const seeds = 8
	atCapacity := 0.0
	for seed := range uint64(seeds) {
		threadedEdge(t, seed+1, func(c *crush, play func(float64, time.Duration) *toll) {
			before := play(1, time.Second)
			onset, during := play(3, 1500*ms), play(3, 3*time.Second)
			play(0.7, 2*time.Second)
			after := play(0.7, time.Second)
			c.Pass(time.Second)
			t.Logf("before: %v\nonset: %v\nduring: %v\nafter: %v", before, onset, during, after)
			if atCapacity += before.share(before.inTime) / seeds; before.refused+after.refused > 0 || after.share(after.inTime) < 0.95 {
				c.Failf("calls within the capacity were late or refused")
			}
			if during.perSecond(during.inTime) < 0.7*threadedCapacity {
				c.Failf("too few calls were in time")
			}
		})
	}
	if atCapacity < 0.95 {
		t.Errorf("at the capacity, %.1f%% of calls were in time", 100*atCapacity)
	}
}

func TestLanesOnThreadsRefuseNothingInABurst(t *testing.T) {
	t.Parallel()
	threadedEdge(t, 1, func(c *crush, play func(float64, time.Duration) *toll) {
		play(0.7, 500*ms)
		burst, after := play(2, 400*ms), play(0.8, 3*time.Second)
		if c.Pass(time.Second); burst.answered < burst.calls || after.answered < after.calls || burst.refused+after.refused > 0 {
			c.Failf("%d and %d were refused, of %v and %v", burst.refused, after.refused, burst, after)
		}
	})
}
