package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
)

// ClocksFrom is the first of the seeds that freeze, step and reset the clocks, and judge by the world's true time.
// Their operator accepts no jump until the end.
const ClocksFrom = 16 * TwoDisksFrom

func planWrongClocks(rng *rand.Rand) plan {
	p := calm(smallCity(pick(rng, city.Near, city.Far), pick(rng, 1, 1, 2), pick(rng, 3, 3, 4, 5), 4+rng.IntN(3), 1))
	p.policy, p.keepsMemory = pick(rng, placement.Static, placement.Follow), rng.IntN(2) == 0
	p.slowCalls, p.slowTime, p.maxSteps = pick(rng, 0, 0, 0.2), 200*time.Millisecond, 2e7
	return p
}

// A clockmaker upsets the clocks, and watches the nodes' times.
type clockmaker struct {
	*world
	sent      time.Time // as in some of the callers' requests
	over      bool
	calmSince time.Duration // or zero during a fault
	lastTimes map[*process]time.Time
	reached   time.Time         // the latest true time that most nodes of one kind have been sure of, and so have refused tokens by
	refused   time.Time         // the same, for any one node
	stopped   map[*machine]bool // by a freeze or a boot, at some time
	lags      []time.Duration   // of most regionals' clocks, at the last few looks
}

func (w *world) upsetClocks() {
	c := &clockmaker{world: w, sent: pick(w.rand, time.Time{}, untold), lastTimes: map[*process]time.Time{}, stopped: map[*machine]bool{}}
	c.turnHourglasses()
	c.watch()
	w.pass(3 * time.Second)
	for range 5 {
		c.calmSince = 0
		pick(w.rand, c.freeze, c.freeze, c.step, c.boot, c.cutOff)(c.some())
		c.calmSince = w.now
		w.pass(w.upTo(8 * time.Second))
	}
	c.over = true
	w.pass(3 * time.Second)
	setClocks(w.machines, 0)
	w.acceptClocks(w.machines)
}

func (c *clockmaker) some() []*machine {
	some := slices.DeleteFunc(slices.Clone(c.machines), func(*machine) bool { return c.chance(0.6) })
	return pick(c.rand, some, some, []*machine{pick(c.rand, c.machines...)}, c.allOf(member.Regional), c.machines)
}

func (c *clockmaker) traceFault(what string, machines []*machine, by time.Duration) {
	for _, m := range machines {
		c.stats[what]++
		c.tracef("world", "FAULT %s at %s: %v", what, m.Name, by)
	}
}

func (c *clockmaker) freeze(machines []*machine) {
	if kind := pick(c.rand, member.Edge, member.Regional); c.sent.Equal(untold) { // then one of a node's two witnesses must have run on
		machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.Kind != kind })
	}
	missed, setAfter := between(c.rand, time.Second, 30*time.Second), pick(c.rand, 0, c.upTo(3*time.Second), time.Hour)
	c.traceFault("freezes", machines, missed)
	for _, m := range machines {
		resume := m.pause()
		c.stopped[m] = true
		c.after(missed, func() {
			if m.process.bootedAt -= missed; setAfter != 0 {
				m.skew -= missed
				c.after(setAfter, func() { m.skew += missed })
			}
			resume()
		})
	}
	c.pass(missed + time.Millisecond)
}

// step leaves no clock a little ahead. The time would follow it, and the callers' clocks would then lag.
func (c *clockmaker) step(machines []*machine) {
	skew := pick(c.rand, 0, -c.upTo(9*time.Second), -3*time.Hour, 3*time.Hour)
	c.traceFault("steps of the date", machines, skew)
	setClocks(machines, skew)
}

// boot gives each clock the cluster's time, that of the stop, one of years ago, or one that is ahead.
func (c *clockmaker) boot(machines []*machine) {
	c.pass(3 * time.Second) // in which the dates of a freeze are set
	regional := c.allOf(member.Regional)[0]
	ahead, outage, fast := regional.timeAhead(), c.upTo(30*time.Second), pick(c.rand, between(c.rand, time.Minute, 9*time.Minute), 3*time.Hour)
	if !ask(regional.process, (*node.Node).SureOfTime) {
		return
	}
	alike := c.chance(0.3) // as under one time service
	wrongBy := func() time.Duration { return pick(c.rand, 0, 0, 0, -outage, -10*365*24*time.Hour, fast) }
	allWrongBy := pick(c.rand, -outage, fast)
	c.traceFault("boots", machines, outage)
	for _, m := range machines {
		m.crashKeeping(0)
		c.stopped[m] = true
		if m.skew = ahead + wrongBy(); alike {
			m.skew = ahead + allWrongBy
		}
		c.after(outage+c.upTo(5*time.Second), m.start)
	}
	c.pass(outage + 5*time.Second)
}

// cutOff may freeze a lone node during its cut.
func (c *clockmaker) cutOff(machines []*machine) {
	length := c.upTo(pick(c.rand, 5*time.Second, time.Minute))
	c.traceFault("cuts", machines, length)
	rejoin := c.sever(&cut{blocks: func(from, to *machine) bool { return slices.Contains(machines, from) != slices.Contains(machines, to) }})
	if c.pass(length); len(machines) == 1 {
		c.freeze(machines)
		c.pass(c.upTo(3 * time.Second))
	}
	rejoin()
}

const looksEvery, heardWithin = 50 * time.Millisecond, 3 * time.Second

// watch demands that no node's time falls, and that one which has heard its peers takes no token that has been refused.
func (c *clockmaker) watch() {
	sure, ended := map[member.Kind][]time.Time{}, c.tokensEnded()
	for _, m := range c.machines {
		p := m.process
		if p == nil || p.pauses > 0 {
			continue
		}
		if latest := m.timeOfTokens(); c.calmSince != 0 && c.now-c.calmSince > heardWithin && !latest.IsZero() && ended.Sub(latest) > timesAgreeWithin {
			c.failf("%s takes tokens that ended %v ago", m.Name, ended.Sub(latest))
		}
		if !ask(p, (*node.Node).SureOfTime) {
			continue
		}
		now, ahead := ask(p, (*node.Node).Time), m.timeAhead()
		if now.Before(c.lastTimes[p]) {
			c.failf("the time of %s has fallen by %v", m.Name, c.lastTimes[p].Sub(now))
		}
		c.lastTimes[p], sure[m.Kind] = now, append(sure[m.Kind], now.Add(-max(ahead, 0)))
		c.tracef(m.Name, "is sure of a time that is %v ahead", ahead.Round(time.Second))
	}
	for kind, times := range sure {
		slices.SortFunc(times, time.Time.Compare)
		c.refused = laterOf(c.refused, times[len(times)-1])
		if i := len(times) - len(c.allOf(kind))/2 - 1; i >= 0 && times[i].After(c.reached) {
			c.reached = times[i]
		}
	}
	if !c.over {
		c.after(looksEvery, c.watch)
	}
}

// tokensEnded gives the time up to which no token may pass any more. Only most regionals' clocks excuse one that a node has refused:
// the time follows them back within their reach, and stays with them if most nodes of both kinds have stood still (frozen-node-takes-ended-tokens).
func (c *clockmaker) tokensEnded() time.Time {
	var lags []time.Duration
	for _, m := range c.allOf(member.Regional) {
		lags = append(lags, -m.skew)
	}
	slices.Sort(lags)
	c.lags = append(c.lags[max(len(c.lags)-int(heardWithin/looksEvery), 0):], lags[len(lags)/2])
	byClocks := epoch.Add(c.now - slices.Max(c.lags))
	switch {
	case byClocks.After(c.refused):
		return c.refused
	case c.mostStopped(member.Regional) && c.mostStopped(member.Edge):
		return laterOf(byClocks, c.reached.Add(-service.ClockReach))
	}
	return laterOf(byClocks, c.refused.Add(-service.ClockReach))
}

func (c *clockmaker) mostStopped(kind member.Kind) bool {
	all := c.allOf(kind)
	return 2*len(slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return !c.stopped[m] })) > len(all)
}

func laterOf(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// timeOfTokens is the time that a token must outlast at a running node, or zero if it takes none.
func (m *machine) timeOfTokens() time.Time {
	return ask(m.process, func(n *node.Node) time.Time { _, latest := n.TimeByClocks(); return latest })
}
