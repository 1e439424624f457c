package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A crush is three edges and three regionals whose work takes time, and callers who don't wait for each other.
type crush struct {
	*stage.Town
	edges   []*sim.Machine
	callers []*caller
	manners manners
	faulty  bool          // so that a call may have had another attempt
	others  int           // one call in this many enters at another edge
	unread  time.Duration // how long each call lies in its socket
}

// manners are what a caller does about a refusal.
type manners int

const (
	heedless manners = iota // nothing
	pushy                   // tries again until its time is up
	polite                  // as the clients do
)

type caller struct {
	stage.Player
	cell        int
	pausedUntil time.Duration
	debt        int
}

// A toll is what became of the calls that began in some stretch of time.
type toll struct {
	length                                     time.Duration
	calls, attempts, answered, inTime, refused int
}

func (t *toll) perSecond(n int) float64 { return float64(n) / t.length.Seconds() }

func (t *toll) share(n int) float64 { return float64(n) / float64(t.calls) }

func (t *toll) String() string {
	return fmt.Sprintf("%.0f calls/s: %.0f in time (%.1f%%), %.0f answered, %.2f attempts a call",
		t.perSecond(t.calls), t.perSecond(t.inTime), 100*t.share(t.inTime), t.perSecond(t.answered), t.share(t.attempts))
}

// newCrush makes processors so many times slower than real ones, so that fewer calls fill them. The machines share so many; zero gives each its own.
func newCrush(tb testing.TB, seed uint64, slowness float64, cpus int, scene func(*crush)) {
	tb.Helper()
	if failure := tryCrush(seed, slowness, cpus, scene); failure != "" {
		tb.Fatal(failure)
	}
}

func tryCrush(seed uint64, slowness float64, cpus int, scene func(*crush)) (failure string) {
	return tryCrushOnLanes(1, seed, slowness, cpus, scene)
}

func tryCrushOnLanes(lanes int, seed uint64, slowness float64, cpus int, scene func(*crush)) (failure string) {
	p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 3, 1))
	p.MaxSteps, p.Lanes = 1e9, lanes
	c := &crush{Town: &stage.Town{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 3)), stage.TraceOf(seed))}, manners: polite, others: 8}
	return c.Try(func() {
		c.Open()
		c.edges = slices.DeleteFunc(slices.Clone(c.Machines), func(m *sim.Machine) bool { return m.Kind != member.Edge })
		for cell, m := range c.edges {
			for _, p := range c.Populate(m, 300) {
				c.callers = append(c.callers, &caller{Player: *p, cell: cell})
			}
		}
		for i, m := range c.Machines {
			if m.Cpu = (&sim.Cpu{Slowness: slowness, Runs: spin}); cpus > 0 && i >= cpus {
				m.Cpu = c.Machines[i%cpus].Cpu
			}
		}
		scene(c)
	})
}

// spin makes the method "get" dear.
func spin(inv *function.Invocation) time.Duration {
	if inv.Method == "get" {
		return 900 * time.Microsecond
	}
	return 0
}

// flood starts calls at a rate for a time, and doesn't let that time pass.
func (c *crush) flood(callers []*caller, perSecond float64, length time.Duration, methods ...string) *toll {
	t, until := &toll{length: length}, c.Now+length
	var next func()
	next = func() {
		if c.Now < until {
			c.After(time.Duration(c.Rand.ExpFloat64()/perSecond*1e9), next)
			c.place(t, sim.Pick(c.Rand, callers...), sim.Pick(c.Rand, methods...), func() {})
		}
	}
	next()
	return t
}

func (c *crush) play(perSecond float64, length time.Duration) *toll {
	t := c.flood(c.callers, perSecond, length, "add", "count")
	c.Pass(length)
	return t
}

// loop has so many of the first cell's callers, who come over half a second, each make one call after another.
func (c *crush) loop(callers int, method string, length time.Duration) *toll {
	t, until := &toll{length: length}, c.Now+length
	for i := range callers {
		var again func()
		again = func() {
			if c.Now < until {
				c.place(t, c.callers[i%300], method, again)
			}
		}
		c.After(c.UpTo(500*ms), again)
	}
	c.Pass(length)
	return t
}

// place makes one call, and calls then once it has ended.
func (c *crush) place(t *toll, who *caller, method string, then func()) {
	if t.calls++; c.Now < who.pausedUntil {
		c.After(5*ms, then)
		return
	}
	began, entry := c.Now, c.edges[who.cell]
	if c.Rand.IntN(c.others) == 0 {
		entry = sim.Pick(c.Rand, c.edges...)
	}
	c.Serial++
	req := call.Request{Group: who.Group, Method: method, Argument: []byte(`{"key":"n","n":1}`), ID: "crush" + strconv.Itoa(c.Serial), FreshID: true, Waited: c.unread}
	var attempt func(failures int)
	attempt = func(failures int) {
		t.attempts++
		req.Session, req.Timeout = who.Session, began+call.DefaultTimeout-c.Now
		c.Send(entry, req, func(reply call.Reply) {
			pause := time.Hour
			switch {
			case reply.Err == nil:
				if t.answered, who.debt = t.answered+1, max(who.debt-1, 0); c.Now-began <= 19*ms { // the simulator's own radio takes 1 ms
					t.inTime++
				}
			case reply.Err.Code == call.Overloaded:
				if t.refused++; reply.Err.MaybeApplied && !c.faulty {
					c.Failf("%s: %v", refusedInDoubt, reply.Err)
				}
				pause = c.heed(who, reply.Err.RetryAfter, failures)
			}
			if c.Now+pause < began+call.DefaultTimeout {
				c.After(pause, func() { attempt(failures + 1) })
			} else {
				then()
			}
		})
	}
	attempt(0)
}

// heed gives the pause before a refused call's next attempt.
func (c *crush) heed(who *caller, asked time.Duration, failures int) time.Duration {
	switch {
	case c.manners == heedless:
		return time.Hour
	case c.manners == pushy || asked == 0:
		longest := min(32*ms<<failures, time.Second)
		return longest/2 + c.UpTo(longest/2)
	}
	pause := asked/2 + c.UpTo(asked)
	if who.pausedUntil = c.Now + pause; who.debt > 10 {
		return time.Hour
	}
	who.debt += 10
	return pause
}

func (c *crush) upheavals() (verdicts, takeovers, moves uint64) {
	for _, m := range c.Machines {
		counters := stage.Status(m).Counters
		verdicts, takeovers, moves = verdicts+counters.Verdicts, takeovers+counters.Takeovers, moves+counters.Moves
	}
	return verdicts, takeovers, moves
}

// capacity is the highest rate tried at which 95% of calls are in time.
func (c *crush) capacity() (perSecond float64) {
	for next := 3000.0; ; next *= 1.1 {
		t := c.play(next, 500*ms)
		if c.Pass(200 * ms); t.share(t.inTime) < 0.95 {
			c.Pass(6 * time.Second)
			return perSecond
		}
		perSecond = next
	}
}

// BenchmarkOverload gives the figures of journal/decisions/overload/overload.md. Run it with -benchtime 1x -v.
func BenchmarkOverload(b *testing.B) {
	for _, cpus := range []int{0, 1} {
		for m, name := range []string{"heedless", "pushy", "polite"} {
			for _, times := range []float64{2, 5} {
				b.Run(fmt.Sprintf("cpus=%d/%s/%.0fx", cpus, name, times), func(b *testing.B) {
					newCrush(b, 1, 4-2*float64(cpus), cpus, func(c *crush) {
						capacity := c.capacity()
						c.manners = manners(m)
						v0, t0, m0 := c.upheavals()
						tolls := []*toll{c.play(times*capacity, 2*time.Second), c.play(times*capacity, 4*time.Second)}
						tolls = append(tolls, c.play(0.7*capacity, time.Second), c.play(0.7*capacity, time.Second), c.play(0.7*capacity, time.Second), c.play(0.7*capacity, 3*time.Second))
						c.Pass(6 * time.Second)
						v, t, moves := c.upheavals()
						b.Logf("capacity %.0f; %d verdicts, %d takeovers, %d moves", capacity, v-v0, t-t0, moves-m0)
						for _, t := range tolls {
							b.Log(t.length, t)
						}
					})
				})
			}
		}
	}
}

func (c *crush) wantCalm(verdicts, takeovers uint64) {
	if v, t, _ := c.upheavals(); v > verdicts || t > takeovers {
		c.Failf("with no fault there were %d verdicts and %d takeovers", v-verdicts, t-takeovers)
	}
}

// These processors have 3,000 calls/s in time, whether each machine has its own or all share one.
const slowCapacity = 3000

func TestOverloadIsShedAndPasses(t *testing.T) {
	t.Parallel()
	for _, setting := range []struct {
		slowness float64
		cpus     int
		manners  manners
	}{{8, 0, polite}, {3, 1, polite}, {8, 0, heedless}} {
		t.Run(fmt.Sprint(setting), func(t *testing.T) {
			t.Parallel()
			newCrush(t, 1, setting.slowness, setting.cpus, func(c *crush) {
				verdicts, takeovers, _ := c.upheavals()
				c.manners = setting.manners
				c.play(3*slowCapacity, 1500*ms)
				during := c.play(3*slowCapacity, time.Second)
				c.play(0.7*slowCapacity, 2*time.Second)
				after := c.play(0.7*slowCapacity, time.Second)
				c.Pass(time.Second)
				t.Logf("during: %v\nafter: %v", during, after)
				if during.perSecond(during.inTime) < 0.7*slowCapacity || during.share(during.attempts) > 1.2 || after.answered < after.calls || after.share(after.inTime) < 0.95 {
					c.Failf("too few calls were served")
				}
				c.wantCalm(verdicts, takeovers)
			})
		})
	}
}

// A node that starts too many calls falls behind in reading its sockets, which it must count as lateness too.
func TestAnOverloadedNodeHoldsBackWhenCallsAreReadLate(t *testing.T) {
	t.Parallel()
	answered := func(unread time.Duration) (calls int) {
		newCrush(t, 1, 8, 0, func(c *crush) {
			c.manners = heedless
			c.play(3*slowCapacity, 2500*ms)
			c.unread = unread
			calls = c.play(3*slowCapacity, time.Second).answered
		})
		return calls
	}
	if prompt, late := answered(0), answered(20*ms); late > prompt*9/10 {
		t.Errorf("%d calls were answered when they were read at once, and %d when late", prompt, late)
	}
}

func TestNeitherAStallNorAClosedLoopIsOverload(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]func(*crush) *toll{
		"a paused node": func(c *crush) *toll {
			c.After(200*ms, func() { c.After(900*ms, c.edges[0].Pause()) })
			return c.play(slowCapacity, 3*time.Second)
		},
		"a paused node whose sockets are slow to empty": func(c *crush) *toll {
			resume, p := c.edges[0].Pause(), c.edges[0].Process
			c.Pass(time.Second)
			req := call.Request{Group: c.callers[0].Group, Method: "count", Argument: []byte(`{"key":"n"}`), Waited: time.Second}
			p.Post(func() { p.Node.Call(req, func(call.Reply) {}) })
			resume()
			return c.flood(c.callers[:300], 2500, 800*ms, "get")
		},
		"stalled disks": func(c *crush) *toll {
			for _, m := range c.Machines {
				c.After(200*ms, func() { c.After(800*ms, m.StallDisk()) })
			}
			return c.play(slowCapacity, 3*time.Second)
		},
		"500 callers of a dear method":                   func(c *crush) *toll { return c.loop(500, "get", 3*time.Second) },
		"1,000 callers of a cheap one":                   func(c *crush) *toll { return c.loop(1000, "count", 2*time.Second) },
		"500 callers who were there through an overload": func(c *crush) *toll { return c.loopThroughOverload(lastCallsEnd) },
		"500 callers who take over from those at once":   func(c *crush) *toll { return c.loopThroughOverload(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newCrush(t, 1, 4, 0, func(c *crush) {
				toll := scene(c)
				if c.Pass(5 * time.Second); toll.refused > 0 || toll.answered < toll.calls {
					c.Failf("%d were refused, of %v", toll.refused, toll)
				}
			})
		})
	}
}

func TestQuietPlayersKeepTheirShare(t *testing.T) {
	t.Parallel()
	for name, noisy := range map[string]func(*crush) []*caller{
		"one group": func(c *crush) (crowd []*caller) {
			for range 100 {
				crowd = append(crowd, &caller{Player: c.callers[0].Player})
			}
			return crowd
		},
		"one function": func(c *crush) (crowd []*caller) {
			c.Demand("deploy", sim.Deployment("score", 0))
			for i := range 200 {
				crowd = append(crowd, &caller{Player: stage.Player{Group: stage.Named("score", strconv.Itoa(i))}})
				c.place(new(toll), crowd[i], "get", func() {})
				c.Pass(5 * ms)
			}
			return crowd
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newCrush(t, 1, 1, 0, func(c *crush) {
				c.manners, c.others = heedless, 1<<30
				crowd := noisy(c)
				verdicts, takeovers, _ := c.upheavals()
				noise := c.flood(crowd, 4000, 3*time.Second, "get")
				quiet := c.flood(c.callers[1:300], 500, 3*time.Second, "add", "count")
				c.Pass(4 * time.Second)
				t.Logf("quiet: %v\nnoise: %v", quiet, noise)
				if quiet.share(quiet.inTime) < 0.99 || quiet.refused > 0 || noise.perSecond(noise.answered) < 500 {
					c.Failf("the shares were unfair")
				}
				c.wantCalm(verdicts, takeovers)
			})
		})
	}
}

func TestACallWhoseTimeHasRunOutIsNotRun(t *testing.T) {
	t.Parallel()
	newCrush(t, 1, 1, 0, func(c *crush) {
		who, p := c.callers[0], c.edges[0].Process
		req := call.Request{Group: who.Group, Method: "add", Argument: []byte(`{"key":"late","n":1}`), Timeout: time.Second, Waited: time.Second}
		reply := sim.Outcome(c.World, func(done func(call.Reply)) { p.Post(func() { p.Node.Call(req, done) }) })
		req.Method, req.Waited = "count", 0
		if shown := c.CallAt(c.edges[0], req); reply.Err == nil || reply.Err.Code != call.Timeout || reply.Err.MaybeApplied || !strings.HasPrefix(string(shown.Result), `{"count":0,`) {
			c.Failf("it ended with %v, and left %s", reply.Err, shown.Result)
		}
	})
}

// With these seeds, the callers' return took three intervals, and passed for a new overload.
func TestCallersWhoRefillTheQueueProveNothing(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6, 12} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newCrush(t, seed, 4, 0, func(c *crush) {
				toll := c.loopThroughOverload(lastCallsEnd)
				if c.Pass(2 * time.Second); toll.refused > 0 {
					c.Failf("%d were refused, of %v", toll.refused, toll)
				}
			})
		})
	}
}

const lastCallsEnd = 600 * ms // of a closed loop

// loopThroughOverload gives the toll of a closed loop that follows one which met an overload.
func (c *crush) loopThroughOverload(pause time.Duration) *toll {
	c.manners = heedless
	c.flood(c.callers[:300], 3000, time.Second, "get")
	c.loop(500, "get", 6*time.Second)
	c.Pass(pause)
	return c.loop(500, "get", time.Second)
}
