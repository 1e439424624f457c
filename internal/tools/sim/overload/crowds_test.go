package overload

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A crowd is a stage with the functions "crowd" and "other", whose groups are not checked as its own is.
type crowd struct {
	*stage.Stage
	runs     map[string]int // at the owner, by function
	mostRuns int            // in one turn
}

func playCrowd(t *testing.T, play func(*crowd)) {
	t.Helper()
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		for _, name := range []string{"crowd", "other"} {
			s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
				at.Deploy(name, function.Code{Module: "crowd", Export: stage.CrowdExport}, sim.Functions[stage.CrowdExport].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
			})
		}
		s.Pass(time.Second)
		c := &crowd{Stage: s, runs: map[string]int{}}
		if play(c); c.mostRuns > stage.MostRunsInATurn {
			s.Failf("one turn made %d runs", c.mostRuns)
		}
		s.Owner.Cpu, s.SlowCalls = nil, 0
	})
}

// countRuns also makes them take time.
func (c *crowd) countRuns() {
	var turn time.Duration
	var inTurn int
	c.Owner.Cpu = &sim.Cpu{Slowness: 1, Runs: func(inv *function.Invocation) time.Duration {
		if turn != c.Owner.Cpu.Busy {
			turn, inTurn = c.Owner.Cpu.Busy, 0
		}
		inTurn++
		c.runs[inv.Group.Function]++
		c.mostRuns = max(c.mostRuns, inTurn)
		return stage.CrowdRun
	}}
}

func (c *crowd) call(group call.Group, method string, arg sim.Argument) *call.Reply {
	return c.Start(c.Owner, call.Request{Group: group, Method: method, Argument: sim.Encode(arg), Timeout: call.DefaultTimeout})
}

func (c *crowd) awaitAll(replies ...*call.Reply) {
	for i, reply := range replies {
		if c.Within(sim.ProgressWithin, func() bool { return reply.Err != nil || reply.Result != nil }); reply.Result == nil {
			c.Failf("call %d gets %v", i, reply.Err)
		}
	}
}

// arm sets so many timers in each of so many groups.
func (c *crowd) arm(function string, groups, timers, bytes int, at time.Duration) {
	for i := range groups {
		c.awaitAll(c.call(stage.Named(function, fmt.Sprint(i)), "alarms", sim.Argument{N: int64(timers), Lat: sim.Epoch.Add(at).UnixMilli(), Value: new(strings.Repeat("x", bytes))}))
	}
	if c.Now > at-time.Second {
		c.Failf("the timers took too long to set")
	}
}

func TestTimersThatFallDueTogetherShareTheNode(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{stage.CrowdSize, 2} {
		t.Run(fmt.Sprint("in ", groups, " groups"), func(t *testing.T) {
			playCrowd(t, func(c *crowd) {
				due := c.Now + 30*time.Second
				c.arm("crowd", groups, stage.CrowdSize/groups, 0, due)
				c.arm("other", 1, 1, 0, due+2*ms)
				c.countRuns()
				if c.Within(time.Minute, func() bool { return c.runs["other"] > 0 }); c.runs["crowd"] > stage.CrowdSize/2 {
					c.Failf("another function's timer has waited for %d of the crowd's", c.runs["crowd"])
				}
				if c.Pass(500 * ms); c.runs["crowd"] != stage.CrowdSize || c.runs["other"] != 1 {
					c.Failf("the runs are %v", c.runs)
				}
			})
		})
	}
}

func TestKeysThatEndTogetherAreRemovedOverSeveralTicks(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups = 64
		due := c.Now + 10*time.Second
		for i := range groups {
			c.awaitAll(c.call(stage.Named("crowd", fmt.Sprint(i)), "lease", sim.Argument{N: 250, Lat: sim.Epoch.Add(due).UnixMilli()}))
		}
		c.Pass(due - 100*ms - c.Now)
		for emptied := 0; emptied < groups; c.Pass(10 * ms) {
			before := emptied
			emptied = 0
			for i := range groups {
				if c.Owner.Disk.VoterOf(stage.Named("crowd", fmt.Sprint(i))).Header.Bytes == 0 {
					emptied++
				}
			}
			if emptied-before > groups/3 || c.Now > due+time.Second {
				c.Failf("%d groups are empty after %v, and %d were a moment ago", emptied, c.Now-due, before)
			}
		}
	})
}

func TestWatchersWithTheirOwnArgumentsShareTheNode(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		park := stage.Named("crowd", "park")
		write := func() uint64 {
			reply := c.call(park, "add", sim.Argument{Key: "n", N: 1})
			c.awaitAll(reply)
			return reply.Version
		}
		watch := func(after uint64) (replies []*call.Reply) {
			for i := range stage.CrowdSize {
				replies = append(replies, c.Start(c.C, call.Request{
					Group: park, Method: "count", Argument: sim.Encode(sim.Argument{Key: "n", N: int64(i)}), Watch: true, After: after, Timeout: 4 * time.Second,
				}))
			}
			c.Pass(time.Second)
			return replies
		}
		shown := watch(write())
		c.countRuns()
		version := write()
		c.Pass(500 * ms)
		for i, reply := range shown {
			if reply.Version != version || !strings.Contains(string(reply.Result), `"count":2`) {
				c.Failf("watcher %d has got %+v", i, reply)
			}
		}
		c.awaitAll(watch(version)...) // whose windows end together
	})
}

func TestHeldCallsAreReleasedInSlicesAndInOrder(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		var replies []*call.Reply
		add := func(calls int, apart time.Duration) {
			for range calls {
				replies = append(replies, c.call(stage.Named("crowd", "raid"), "add", sim.Argument{Key: "n", N: 1}))
				c.Pass(apart)
			}
		}
		add(1, time.Second)
		c.SlowCalls, c.SlowTime = 1, time.Second
		add(stage.CrowdSize, 100*time.Microsecond)
		c.SlowCalls, c.SlowTime = 0.01, ms
		c.countRuns()
		c.Within(time.Second, func() bool { return c.runs["crowd"] > 0 })
		add(100, ms)
		c.awaitAll(replies...)
		for i, reply := range replies {
			if want := fmt.Sprintf(`{"count":%d}`, i+1); string(reply.Result) != want {
				c.Failf("call %d is answered with %s", i+1, reply.Result)
			}
		}
	})
}

func TestOneFunctionsLargeTimersLeaveRoomForAnothers(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups = 20
		c.Shrink(c.Owner)
		due := c.Now + 30*time.Second
		c.arm("crowd", groups, 1, 400_000, due)
		c.arm("other", 1, 1, 20_000, due+500*ms)
		c.Pass(due - 100*ms - c.Now)
		c.SlowCalls, c.SlowTime = 1, 24*time.Second
		c.Pass(400 * ms)
		begun := c.Stats["slow calls"]
		if c.Pass(400 * ms); c.Stats["slow calls"] != begun+1 {
			c.Failf("the other function's timer waits")
		}
		c.SlowCalls = 0
		var replies []*call.Reply
		for i := range groups {
			replies = append(replies, c.call(stage.Named("crowd", fmt.Sprint(i)), "add", sim.Argument{Key: "n", N: 1}))
		}
		c.Pass(100 * ms)
		var held int64
		for _, reply := range replies {
			if reply.Result == nil {
				held++
			}
		}
		if held > begun || begun >= groups {
			c.Failf("%d timers are running, and %d groups take no write", begun, held)
		}
		c.Pass(c.SlowTime)
	})
}

func verdictsReached(s *stage.Stage) (n uint64) {
	for _, m := range s.Machines {
		if m.Process != nil {
			n += stage.Status(m).Counters.Verdicts
		}
	}
	return n
}

func TestAWriteOfMegabytesBringsNoVerdict(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		hoard := stage.Named("crowd", "hoard")
		c.awaitAll(c.call(hoard, "fill", sim.Argument{}))
		for _, m := range c.Machines {
			m.Cpu = &sim.Cpu{Slowness: 1, PerByte: 30}
		}
		for at := time.Duration(0); at < 3*time.Second; at += 2 * ms { // so that the owner keeps a pulse
			c.After(at, func() { c.call(stage.Named("other", "busy"), "add", sim.Argument{Key: "n", N: 1}) })
		}
		c.Pass(time.Second)
		before := verdictsReached(c.Stage)
		c.SlowCalls, c.SlowTime = 1, ms
		c.awaitAll(c.call(hoard, "fill", sim.Argument{N: 7}))
		if c.Pass(2 * time.Second); verdictsReached(c.Stage) > before {
			c.Failf("%d verdicts", verdictsReached(c.Stage)-before)
		}
		for _, m := range c.Machines {
			m.Cpu = nil
		}
		c.awaitAll(c.call(hoard, "fill", sim.Argument{N: 7}))
		c.Owner.Crash()
		if c.Pass(time.Second); !slices.Contains(stage.Status(c.A).Down, c.Owner.Name) {
			c.Failf("a node that has died while excused is still taken to be up")
		}
	})
}

func TestAWriteOfMegabytesKeepsNoOtherCallWaiting(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		add := func() { c.awaitAll(c.call(stage.Named("other", "bystander"), "add", sim.Argument{Key: "n", N: 1})) }
		c.awaitAll(c.call(stage.Named("crowd", "hoard"), "fill", sim.Argument{}))
		add()
		c.Owner.Cpu, c.SlowCalls, c.SlowTime = &sim.Cpu{Slowness: 1, PerByte: 15}, 1, ms
		var longest time.Duration
		for large := c.call(stage.Named("crowd", "hoard"), "fill", sim.Argument{N: 7}); large.Result == nil && large.Err == nil; {
			worked := c.Owner.Cpu.Busy
			add()
			longest = max(longest, c.Owner.Cpu.Busy-worked)
		}
		knownbug.Shows(t, "large-write-stalls-node", func() error {
			if longest > 30*ms {
				return fmt.Errorf("a call has waited for %v of work", longest)
			}
			return nil
		})
	})
}
