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

func planWrongClocks(_ Plan, rng *rand.Rand) Plan {
	p := Calm(SmallCity(Pick(rng, city.Near, city.Far), Pick(rng, 1, 1, 2), Pick(rng, 3, 3, 4, 5), 4+rng.IntN(3), 1))
	p.Policy, p.KeepsMemory = Pick(rng, placement.Static, placement.Follow), rng.IntN(2) == 0
	p.freezes = true
	p.SlowCalls, p.SlowTime, p.MaxSteps = Pick(rng, 0, 0, 0.2), 200*time.Millisecond, 2e7
	return p
}

// A clockmaker upsets the clocks, and watches the nodes' times.
type clockmaker struct {
	*World
	sent      time.Time // as in some of the callers' requests
	over      bool
	calmSince time.Duration // or zero during a fault
	lastTimes map[*Process]time.Time
	reached   time.Time         // the latest true time that most nodes of one kind have been sure of, and so have refused tokens by
	refused   time.Time         // the same, for any one node
	stopped   map[*Machine]bool // by a freeze or a boot, at some time
	tied      bool              // one freeze or boot has taken most regionals and half of the edges, and such a tie goes to the regionals
	lags      []time.Duration   // of most regionals' clocks, at the last few looks
}

func (w *World) upsetClocks() {
	c := &clockmaker{World: w, sent: Pick(w.Rand, time.Time{}, Untold), lastTimes: map[*Process]time.Time{}, stopped: map[*Machine]bool{}}
	c.turnHourglasses()
	c.turnLocalGlass()
	c.watch()
	w.Pass(3 * time.Second)
	for range 5 {
		c.calmSince = 0
		Pick(w.Rand, c.freeze, c.freeze, c.step, c.boot, c.cutOff)(c.some())
		c.calmSince = w.Now
		w.Pass(w.UpTo(8 * time.Second))
	}
	c.over = true
	w.Pass(3 * time.Second)
	SetClocks(w.Machines, 0)
	w.AcceptClocks(w.Machines)
}

func (c *clockmaker) some() []*Machine {
	some := slices.DeleteFunc(slices.Clone(c.Machines), func(*Machine) bool { return c.Chance(0.6) })
	return Pick(c.Rand, some, some, []*Machine{Pick(c.Rand, c.Machines...)}, c.AllOf(member.Regional), c.Machines)
}

func (c *clockmaker) traceFault(what string, machines []*Machine, by time.Duration) {
	for _, m := range machines {
		c.Stats[what]++
		c.Tracef("world", "FAULT %s at %s: %v", what, m.Name, by)
	}
}

func (c *clockmaker) freeze(machines []*Machine) {
	if kind := Pick(c.Rand, member.Edge, member.Regional); c.sent.Equal(Untold) { // then one of a node's two witnesses must have run on
		machines = slices.DeleteFunc(slices.Clone(machines), func(m *Machine) bool { return m.Kind != kind })
	}
	c.noteTie(machines)
	missed, setAfter := Between(c.Rand, time.Second, 30*time.Second), Pick(c.Rand, 0, c.UpTo(3*time.Second), time.Hour)
	c.traceFault("freezes", machines, missed)
	for _, m := range machines {
		resume := m.Pause()
		c.stopped[m] = true
		c.After(missed, func() {
			if m.Process.BootedAt -= missed; setAfter != 0 {
				m.Skew -= missed
				c.After(setAfter, func() { m.Skew += missed })
			}
			resume()
		})
	}
	c.Pass(missed + time.Millisecond)
}

func (c *clockmaker) noteTie(stopped []*Machine) {
	edges := len(slices.DeleteFunc(slices.Clone(stopped), func(m *Machine) bool { return m.Kind != member.Edge }))
	c.tied = c.tied || 2*(len(stopped)-edges) > len(c.AllOf(member.Regional)) && 2*edges == len(c.AllOf(member.Edge))
}

// step leaves no clock a little ahead. The time would follow it, and the callers' clocks would then lag.
func (c *clockmaker) step(machines []*Machine) {
	skew := Pick(c.Rand, 0, -c.UpTo(9*time.Second), -3*time.Hour, 3*time.Hour)
	c.traceFault("steps of the date", machines, skew)
	SetClocks(machines, skew)
}

// boot gives each clock the cluster's time, that of the stop, one of years ago, or one that is ahead.
func (c *clockmaker) boot(machines []*Machine) {
	c.Pass(3 * time.Second) // in which the dates of a freeze are set
	regional := c.AllOf(member.Regional)[0]
	ahead, outage, fast := regional.TimeAhead(), c.UpTo(30*time.Second), Pick(c.Rand, Between(c.Rand, time.Minute, 9*time.Minute), 3*time.Hour)
	if !Ask(regional.Process, (*node.Node).SureOfTime) {
		return
	}
	alike := c.Chance(0.3) // as under one time service
	wrongBy := func() time.Duration { return Pick(c.Rand, 0, 0, 0, -outage, -10*365*24*time.Hour, fast) }
	allWrongBy := Pick(c.Rand, -outage, fast)
	c.noteTie(machines)
	c.traceFault("boots", machines, outage)
	for _, m := range machines {
		m.CrashKeeping(0)
		c.stopped[m] = true
		if m.Skew = ahead + wrongBy(); alike {
			m.Skew = ahead + allWrongBy
		}
		c.After(outage+c.UpTo(5*time.Second), m.Start)
	}
	c.Pass(outage + 5*time.Second)
}

// cutOff may freeze a lone node during its cut.
func (c *clockmaker) cutOff(machines []*Machine) {
	length := c.UpTo(Pick(c.Rand, 5*time.Second, time.Minute))
	c.traceFault("cuts", machines, length)
	rejoin := c.Sever(&Cut{Blocks: func(from, to *Machine) bool { return slices.Contains(machines, from) != slices.Contains(machines, to) }})
	if c.Pass(length); len(machines) == 1 {
		c.freeze(machines)
		c.Pass(c.UpTo(3 * time.Second))
	}
	rejoin()
}

const looksEvery, heardWithin = 50 * time.Millisecond, 3 * time.Second

// watch demands that no node's time falls, and that one which has heard its peers takes no token that has been refused.
func (c *clockmaker) watch() {
	sure, ended := map[member.Kind][]time.Time{}, c.tokensEnded()
	for _, m := range c.Machines {
		p := m.Process
		if p == nil || p.pauses > 0 {
			continue
		}
		if latest := m.TimeOfTokens(); c.calmSince != 0 && c.Now-c.calmSince > heardWithin && !latest.IsZero() && ended.Sub(latest) > TimesAgreeWithin {
			c.Failf("%s takes tokens that ended %v ago", m.Name, ended.Sub(latest))
		}
		if !Ask(p, (*node.Node).SureOfTime) {
			continue
		}
		now, ahead := Ask(p, (*node.Node).Time), m.TimeAhead()
		if now.Before(c.lastTimes[p]) {
			c.Failf("the time of %s has fallen by %v", m.Name, c.lastTimes[p].Sub(now))
		}
		c.lastTimes[p], sure[m.Kind] = now, append(sure[m.Kind], now.Add(-max(ahead, 0)))
		c.Tracef(m.Name, "is sure of a time that is %v ahead", ahead.Round(time.Second))
	}
	for kind, times := range sure {
		slices.SortFunc(times, time.Time.Compare)
		c.refused = laterOf(c.refused, times[len(times)-1])
		if i := len(times) - len(c.AllOf(kind))/2 - 1; i >= 0 && times[i].After(c.reached) {
			c.reached = times[i]
		}
	}
	if !c.over {
		c.After(looksEvery, c.watch)
	}
}

// tokensEnded gives the time up to which no token may pass any more. Only most regionals' clocks excuse one that a node has refused:
// the time follows them back within their reach, and stays with them if most nodes of both kinds have stood still (frozen-node-takes-ended-tokens).
func (c *clockmaker) tokensEnded() time.Time {
	var lags []time.Duration
	for _, m := range c.AllOf(member.Regional) {
		lags = append(lags, -m.Skew)
	}
	slices.Sort(lags)
	c.lags = append(c.lags[max(len(c.lags)-int(heardWithin/looksEvery), 0):], lags[len(lags)/2])
	byClocks := Epoch.Add(c.Now - slices.Max(c.lags))
	switch {
	case byClocks.After(c.refused):
		return c.refused
	case c.tied || c.mostStopped(member.Regional) && c.mostStopped(member.Edge):
		return laterOf(byClocks, c.reached.Add(-service.ClockReach))
	}
	return laterOf(byClocks, c.refused.Add(-service.ClockReach))
}

func (c *clockmaker) mostStopped(kind member.Kind) bool {
	all := c.AllOf(kind)
	return 2*len(slices.DeleteFunc(slices.Clone(all), func(m *Machine) bool { return !c.stopped[m] })) > len(all)
}

func laterOf(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// TimeOfTokens is the time that a token must outlast at a running node, or zero if it takes none.
func (m *Machine) TimeOfTokens() time.Time {
	return Ask(m.Process, func(n *node.Node) time.Time { _, latest := n.TimeByClocks(); return latest })
}
