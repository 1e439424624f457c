package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
)

var crushes = flag.Uint64("crushes", 2, "how many overloads to search for one that sustains itself")

// How a spike may fail.
const refusedInDoubt, slowToRecover = "a refusal left its call in doubt", "too few calls are served 2 s after"

// spike draws processors, callers' manners, a spike and a fault within it from the plan. Once the load is low again, so must the refusals be.
func spike(plan, seed uint64) (failure string) {
	rng := rand.New(rand.NewPCG(plan, 4))
	slowness, cpus := 8+4*rng.Float64(), rng.IntN(2)
	capacity := 24_000 / slowness
	if cpus == 1 {
		slowness *= 3.0 / 8
	}
	return tryCrush(seed, slowness, cpus, func(c *crush) {
		c.manners, c.others = sim.Pick(rng, polite, polite, heedless), sim.Pick(rng, 1, 8)
		times, length := 1.5+3.5*rng.Float64(), sim.Between(rng, 300*ms, 3*time.Second)
		victim, fault := sim.Pick(rng, c.Machines...), sim.Pick(rng, nil, (*sim.Machine).Pause, (*sim.Machine).StallDisk)
		if c.faulty = fault != nil; c.faulty {
			c.After(length/4, func() { c.After(length/2, fault(victim)) })
		}
		c.play(times*capacity, length)
		c.play(0.6*capacity, 2*time.Second)
		after := c.play(0.6*capacity, time.Second)
		if c.Pass(time.Second); after.share(after.answered) < 0.99 || after.share(after.inTime) < 0.8 {
			c.Failf("%s %v at %.1f times capacity, on %d shared processors: %v", slowToRecover, length, times, cpus, after)
		}
	})
}

func TestNoOverloadSustainsItself(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *crushes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := spike(seed, seed); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

// The first plan once left the pace far too slow, and the second left refusals in doubt, on every seed.
func TestTheHardestSpikesPassToo(t *testing.T) {
	t.Parallel()
	for _, plan := range []uint64{205, 125} {
		for seed := uint64(1); seed <= 20; seed++ {
			t.Run(fmt.Sprint(plan, "/", seed), func(t *testing.T) {
				t.Parallel()
				if failure := spike(plan, seed); failure != "" {
					t.Fatal(failure)
				}
			})
		}
	}
}
