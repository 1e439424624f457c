package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
)

const (
	crowdExport = "kv for crowds"
	crowdSize   = 400
	crowdRun    = 200 * time.Microsecond
	// mostRunsInATurn fit the intake's slice and the longest for chores.
	mostRunsInATurn = 24
)

func init() {
	crowd := functions["kv"]
	crowd.methods = maps.Clone(crowd.methods)
	crowd.methods["alarms"] = method{true, func(c *invocation) object {
		for i := range c.arg.N {
			ring := encode(argument{Key: "n", N: 1, Value: c.arg.Value})
			c.emit(function.Effect{Op: function.SetTimer, Key: fmt.Sprint(i), Method: "add", Value: ring, At: c.arg.Lat})
		}
		return object{}
	}}
	crowd.methods["fill"] = method{true, func(c *invocation) object {
		for i := range c.arg.N {
			c.put(fmt.Sprint(i), strings.Repeat("x", 1e6))
		}
		return object{}
	}}
	crowd.methods["lease"] = method{true, func(c *invocation) object {
		for i := range c.arg.N {
			c.emit(function.Effect{Op: function.Put, Key: fmt.Sprint(i), Value: []byte("x"), At: c.arg.Lat})
		}
		return object{}
	}}
	functions[crowdExport] = crowd
}

// A crowd is a stage with the functions "crowd" and "other", whose groups are not checked as its own is.
type crowd struct {
	*stage
	runs     map[string]int // at the owner, by function
	mostRuns int            // in one turn
}

func playCrowd(t *testing.T, play func(*crowd)) {
	t.Helper()
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		for _, name := range []string{"crowd", "other"} {
			s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
				at.Deploy(name, function.Code{Module: "crowd", Export: crowdExport}, functions[crowdExport].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
			})
		}
		s.pass(time.Second)
		c := &crowd{stage: s, runs: map[string]int{}}
		if play(c); c.mostRuns > mostRunsInATurn {
			s.failf("one turn made %d runs", c.mostRuns)
		}
		s.owner.cpu, s.slowCalls = nil, 0
	})
}

// countRuns also makes them take time.
func (c *crowd) countRuns() {
	var turn time.Duration
	var inTurn int
	c.owner.cpu = &cpu{slowness: 1, runs: func(inv *function.Invocation) time.Duration {
		if turn != c.owner.cpu.busy {
			turn, inTurn = c.owner.cpu.busy, 0
		}
		inTurn++
		c.runs[inv.Group.Function]++
		c.mostRuns = max(c.mostRuns, inTurn)
		return crowdRun
	}}
}

func (c *crowd) call(group call.Group, method string, arg argument) *call.Reply {
	return c.start(c.owner, call.Request{Group: group, Method: method, Argument: encode(arg), Timeout: call.DefaultTimeout})
}

func (c *crowd) awaitAll(replies ...*call.Reply) {
	for i, reply := range replies {
		if c.within(progressWithin, func() bool { return reply.Err != nil || reply.Result != nil }); reply.Result == nil {
			c.failf("call %d gets %v", i, reply.Err)
		}
	}
}

// arm sets so many timers in each of so many groups.
func (c *crowd) arm(function string, groups, timers, bytes int, at time.Duration) {
	for i := range groups {
		c.awaitAll(c.call(named(function, fmt.Sprint(i)), "alarms", argument{N: int64(timers), Lat: epoch.Add(at).UnixMilli(), Value: new(strings.Repeat("x", bytes))}))
	}
	if c.now > at-time.Second {
		c.failf("the timers took too long to set")
	}
}

func TestTimersThatFallDueTogetherShareTheNode(t *testing.T) {
	t.Parallel()
	for _, groups := range []int{crowdSize, 2} {
		t.Run(fmt.Sprint("in ", groups, " groups"), func(t *testing.T) {
			playCrowd(t, func(c *crowd) {
				due := c.now + 30*time.Second
				c.arm("crowd", groups, crowdSize/groups, 0, due)
				c.arm("other", 1, 1, 0, due+2*ms)
				c.countRuns()
				if c.within(time.Minute, func() bool { return c.runs["other"] > 0 }); c.runs["crowd"] > crowdSize/2 {
					c.failf("another function's timer has waited for %d of the crowd's", c.runs["crowd"])
				}
				if c.pass(500 * ms); c.runs["crowd"] != crowdSize || c.runs["other"] != 1 {
					c.failf("the runs are %v", c.runs)
				}
			})
		})
	}
}

func TestKeysThatEndTogetherAreRemovedOverSeveralTicks(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups = 64
		due := c.now + 10*time.Second
		for i := range groups {
			c.awaitAll(c.call(named("crowd", fmt.Sprint(i)), "lease", argument{N: 250, Lat: epoch.Add(due).UnixMilli()}))
		}
		c.pass(due - 100*ms - c.now)
		for emptied := 0; emptied < groups; c.pass(10 * ms) {
			before := emptied
			emptied = 0
			for i := range groups {
				if c.owner.disk.voterOf(named("crowd", fmt.Sprint(i))).Header.Bytes == 0 {
					emptied++
				}
			}
			if emptied-before > groups/3 || c.now > due+time.Second {
				c.failf("%d groups are empty after %v, and %d were a moment ago", emptied, c.now-due, before)
			}
		}
	})
}

func TestWatchersWithTheirOwnArgumentsShareTheNode(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		park := named("crowd", "park")
		write := func() uint64 {
			reply := c.call(park, "add", argument{Key: "n", N: 1})
			c.awaitAll(reply)
			return reply.Version
		}
		watch := func(after uint64) (replies []*call.Reply) {
			for i := range crowdSize {
				replies = append(replies, c.start(c.c, call.Request{
					Group: park, Method: "count", Argument: encode(argument{Key: "n", N: int64(i)}), Watch: true, After: after, Timeout: 4 * time.Second,
				}))
			}
			c.pass(time.Second)
			return replies
		}
		shown := watch(write())
		c.countRuns()
		version := write()
		c.pass(500 * ms)
		for i, reply := range shown {
			if reply.Version != version || !strings.Contains(string(reply.Result), `"count":2`) {
				c.failf("watcher %d has got %+v", i, reply)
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
				replies = append(replies, c.call(named("crowd", "raid"), "add", argument{Key: "n", N: 1}))
				c.pass(apart)
			}
		}
		add(1, time.Second)
		c.slowCalls, c.slowTime = 1, time.Second
		add(crowdSize, 100*time.Microsecond)
		c.slowCalls, c.slowTime = 0.01, ms
		c.countRuns()
		c.within(time.Second, func() bool { return c.runs["crowd"] > 0 })
		add(100, ms)
		c.awaitAll(replies...)
		for i, reply := range replies {
			if want := fmt.Sprintf(`{"count":%d}`, i+1); string(reply.Result) != want {
				c.failf("call %d is answered with %s", i+1, reply.Result)
			}
		}
	})
}

func TestOneFunctionsLargeTimersLeaveRoomForAnothers(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups = 20
		c.shrink(c.owner)
		due := c.now + 30*time.Second
		c.arm("crowd", groups, 1, 400_000, due)
		c.arm("other", 1, 1, 20_000, due+500*ms)
		c.pass(due - 100*ms - c.now)
		c.slowCalls, c.slowTime = 1, 24*time.Second
		c.pass(400 * ms)
		begun := c.stats["slow calls"]
		if c.pass(400 * ms); c.stats["slow calls"] != begun+1 {
			c.failf("the other function's timer waits")
		}
		c.slowCalls = 0
		var replies []*call.Reply
		for i := range groups {
			replies = append(replies, c.call(named("crowd", fmt.Sprint(i)), "add", argument{Key: "n", N: 1}))
		}
		c.pass(100 * ms)
		var held int64
		for _, reply := range replies {
			if reply.Result == nil {
				held++
			}
		}
		if held > begun || begun >= groups {
			c.failf("%d timers are running, and %d groups take no write", begun, held)
		}
		c.pass(c.slowTime)
	})
}

func (s *stage) verdictsReached() (n uint64) {
	for _, m := range s.machines {
		if m.process != nil {
			n += m.status().Counters.Verdicts
		}
	}
	return n
}

func TestAWriteOfMegabytesBringsNoVerdict(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		hoard := named("crowd", "hoard")
		c.awaitAll(c.call(hoard, "fill", argument{}))
		for _, m := range c.machines {
			m.cpu = &cpu{slowness: 1, perByte: 30}
		}
		for at := time.Duration(0); at < 3*time.Second; at += 2 * ms { // so that the owner keeps a pulse
			c.after(at, func() { c.call(named("other", "busy"), "add", argument{Key: "n", N: 1}) })
		}
		c.pass(time.Second)
		before := c.verdictsReached()
		c.slowCalls, c.slowTime = 1, ms
		c.awaitAll(c.call(hoard, "fill", argument{N: 7}))
		if c.pass(2 * time.Second); c.verdictsReached() > before {
			c.failf("%d verdicts", c.verdictsReached()-before)
		}
		for _, m := range c.machines {
			m.cpu = nil
		}
		c.awaitAll(c.call(hoard, "fill", argument{N: 7}))
		c.owner.crash()
		if c.pass(time.Second); !slices.Contains(c.a.status().Down, c.owner.Name) {
			c.failf("a node that has died while excused is still taken to be up")
		}
	})
}

func TestAWriteOfMegabytesKeepsNoOtherCallWaiting(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		add := func() { c.awaitAll(c.call(named("other", "bystander"), "add", argument{Key: "n", N: 1})) }
		c.awaitAll(c.call(named("crowd", "hoard"), "fill", argument{}))
		add()
		c.owner.cpu, c.slowCalls, c.slowTime = &cpu{slowness: 1, perByte: 15}, 1, ms
		var longest time.Duration
		for large := c.call(named("crowd", "hoard"), "fill", argument{N: 7}); large.Result == nil && large.Err == nil; {
			worked := c.owner.cpu.busy
			add()
			longest = max(longest, c.owner.cpu.busy-worked)
		}
		knownbug.Shows(t, "large-write-stalls-node", func() error {
			if longest > 30*ms {
				return fmt.Errorf("a call has waited for %v of work", longest)
			}
			return nil
		})
	})
}
