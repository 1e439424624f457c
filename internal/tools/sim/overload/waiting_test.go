package overload

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
	"tagalong/internal/node/route"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// bear makes so many groups of a level at the stage's owner, and reads each at an entry, which then has a site of a causal one.
func (c *crowd) bear(groups int, level call.Level, entry *sim.Machine) (born []call.Group) {
	var replies []*call.Reply
	for i := range groups {
		g := stage.Named("crowd", fmt.Sprint(i))
		c.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
		c.Demand("move", stage.Moving(g, c.Owner))
		read := stage.Invoking(g, "count", stage.CountN, "")
		read.Timeout = call.DefaultTimeout
		born, replies = append(born, g), append(replies, c.Start(entry, read))
	}
	c.awaitAll(replies...)
	return born
}

func (c *crowd) visitsIn(span time.Duration, machines ...*sim.Machine) (visits int) {
	for _, m := range machines {
		m.Visits.Store(0)
	}
	c.Pass(span)
	for _, m := range machines {
		visits += int(m.Visits.Load())
	}
	return visits
}

func TestHeldReadsAreSeldomVisitedWhileTheyWait(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups, seconds = 100, 4
		var replies []*call.Reply
		for _, g := range c.bear(groups, call.Strict, c.C) {
			watch := stage.Invoking(g, "count", stage.CountN, "")
			watch.Watch, watch.After, watch.Timeout = true, 1<<20, 15*time.Second
			replies = append(replies, c.Start(c.C, watch))
		}
		c.Pass(time.Second)
		if visits := c.visitsIn(seconds*time.Second, c.Machines...); visits == 0 || visits > 4*groups*seconds {
			c.Failf("%d held reads have had %d visits in %d s", groups, visits, seconds)
		}
		c.awaitAll(replies...)
	})
}

// renewalsBy counts those that a node begins from now on.
func (c *crowd) renewalsBy(site *sim.Machine) *int {
	count := new(int)
	c.Net.Posted = func(from, _ *sim.Machine, m wire.Message, _ bool) {
		if sent, ok := m.(*route.Call); ok && from == site && sent.Op == route.Subscribe && sent.Path&call.Retried == 0 {
			*count++
		}
	}
	return count
}

func TestASlowNodeMakesOneReviewOfItsCopiesAtATime(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		const groups = 200
		c.bear(groups, call.Causal, c.C)
		c.C.Cpu = &sim.Cpu{Slowness: 400} // a period's renewals then take most of it
		renewals := c.renewalsBy(c.C)
		if visits := c.visitsIn(12*time.Second, c.C); *renewals < 2*groups || visits > groups*12*9 {
			c.Failf("%d copies have had %d renewals and %d visits", groups, *renewals, visits)
		}
		c.C.Cpu = nil
	})
}

func TestRenewalsThatTimeOutAreNoMoreThanThoseThatSucceed(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		c.bear(50, call.Causal, c.C)
		renewals := c.renewalsBy(c.C)
		c.Pass(16 * time.Second)
		usual := *renewals
		lift := c.Drop(c.C, stage.Anyone, wire.Call)
		c.Pass(12 * time.Second)
		*renewals = 0
		if c.Pass(16 * time.Second); *renewals == 0 || *renewals > usual*3/2 {
			c.Failf("%d renewals are tried, where %d were made", *renewals, usual)
		}
		lift()
	})
}

func TestUnusedReplicasLeaveMemoryOverSeveralTicks(t *testing.T) {
	t.Parallel()
	const groups = 1500
	town := stage.NewTown(6, 1)
	if failure := town.Try(func() {
		town.Open()
		cell := town.Machines[len(town.Machines)-1]
		players := town.Populate(cell, groups)
		town.After(2*time.Minute+50*time.Second, func() { // the node is at work while they pass their time
			for at := time.Duration(0); at < 20*time.Second; at += 500 * ms {
				town.After(at, func() { town.Call(players[0], cell, "add", func(time.Duration) {}) })
			}
		})
		town.Pass(3*time.Minute + 10*time.Second)
		evicted := func() uint64 { return stage.Status(cell).Counters.Evictions }
		for until := town.Now + time.Minute; evicted() < groups-1; {
			before := evicted()
			if town.Pass(10 * ms); evicted()-before > groups/2 || town.Now > until {
				town.Failf("%d replicas have been evicted, and %d a moment ago", evicted(), before)
			}
		}
	}); failure != "" {
		t.Fatal(failure)
	}
}

func TestACallWhoseTimeRanOutOnItsWayIsNotStarted(t *testing.T) {
	playCrowd(t, func(c *crowd) {
		read := stage.Invoking(c.bear(1, call.Strict, c.C)[0], "count", `{"key":"another"}`, "")
		read.Timeout = time.Second
		c.countRuns()
		deliver := c.Hold(stage.Anyone, c.Owner, wire.Call)
		c.Start(c.C, read)
		c.Pass(4 * time.Second)
		deliver()
		c.Pass(time.Second)
		knownbug.Shows(t, "late-frames-run-ended-calls", func() error {
			if runs := c.runs["crowd"]; runs > 0 {
				return fmt.Errorf("a call has run %d times, 3 s after its end", runs)
			}
			return nil
		})
	})
}
