package clustertime

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Every answer to a probe tells the time. A node that hears another than its own, or isn't sure, polls its neighbours, and goes by those answers alone.
const (
	pollEvery   = 2 * time.Second
	pollAhead   = pollEvery / 4          // the same, while its time is beyond most regionals', or in doubt
	pollUrgent  = 100 * time.Millisecond // the same, while calls wait
	pollTimeout = time.Second
	// timeAwaited is how long a node that isn't sure waits for neighbours that may know better.
	timeAwaited = 2 * time.Second
)

// A Telling is a node's word on the time, in Unix milliseconds.
type Telling struct {
	clock      int64
	time       int64 // if it isn't sure, its floor or zero
	generation uint64
	sure       bool
	fast       bool // its clock is known to be ahead (version 7)

	// From version 8:
	measured       bool          // it isn't sure, and a monotonic clock bears its clock out
	unset          bool          // its clock may have missed a stop
	outvotedCaller bool          // it has lately served one that was ahead of its time
	resumedAt      int64         // or zero, unless the time may lag
	lag            time.Duration // with that
}

// Sure reports whether its teller has the time.
func (t *Telling) Sure() bool { return t.sure }

func (t *Telling) Code(c *wire.Coder) {
	wire.Int(c, &t.clock)
	wire.Int(c, &t.time)
	wire.Uint(c, &t.generation)
	resumed := t.resumedAt != 0
	if wire.Flags(c, &t.sure, &t.fast, &t.measured, &t.unset, &resumed, &t.outvotedCaller); resumed {
		wire.Int(c, &t.resumedAt)
		wire.Int(c, &t.lag)
	}
}

// reading is a Telling as dates.
type reading struct {
	node                 member.ID
	clock, time          date
	regional, sure, fast bool
	outvotedCaller       bool
	measured, unset      bool
	lag                  time.Duration
}

type polls struct {
	open, wanted, urgent bool
	ahead                bool
	beganAt, endedAt     time.Duration
	asked                []member.ID
	readings             []reading
	last                 outcome
	clocks               date // of most regionals, when those were last heard; or zero
	allClocks            date // the same, as the regionals have told an edge while the time lags. It reads only its neighbours' itself
	clocksUnset          bool
}

type outcome struct {
	beganAt     time.Duration
	heardHalf   bool // of the regionals
	latest      date // of the nodes that are sure
	latestTime  date // of a regional that is sure
	latestClock date // of a regional
}

func (k *Keeper) ownReading() reading {
	wall := k.turns.Clock.Wall()
	k.timeBy(wall)
	r := reading{node: k.self, clock: k.dateOf(wall), time: k.floor, regional: k.Regional, sure: k.sure}
	if k.sure {
		r.time = k.date
	} else if k.carried != 0 {
		r.clock = k.carried
	}
	r.fast = k.ceiling != 0 && r.clock > k.ceiling
	r.measured = !k.sure && (k.carried != 0 || k.byUptime != 0 && k.furthest == 0 && r.clock <= k.byUptime+spread+tolerance)
	r.outvotedCaller = k.corroboration.outvotedAt != 0 && k.turns.Now()-k.corroboration.outvotedAt < shortStop
	r.unset = k.Regional && k.clockIsUnset(r.clock)
	return r
}

// TellSilent gives the word for a probe of a peer that has been out for so long. After a short outage that is none: it can't have missed much.
func (k *Keeper) TellSilent(out time.Duration) Telling {
	if out <= tolerance || mutant.On("a probe of a silent peer tells no time") {
		return Telling{}
	}
	return k.Tell()
}

// Tell gives the word for an answer to a probe.
func (k *Keeper) Tell() Telling {
	r := k.ownReading()
	t := Telling{clock: k.timeAt(r.clock).UnixMilli(), generation: k.generation, sure: r.sure, fast: r.fast}
	if k.links.Version >= version.Fourth {
		t.measured, t.unset, t.outvotedCaller = r.measured, r.unset, r.outvotedCaller
	}
	if k.mayLag() {
		t.resumedAt, t.lag = k.resumedAt, k.Lag().Round(time.Millisecond)
	}
	if r.time != 0 {
		t.time = k.timeAt(r.time).UnixMilli()
	}
	return t
}

func told(millis int64) time.Duration {
	const most = 1 << 43 // so that no difference of two overflows
	return time.Duration(min(max(millis, 0), most)) * time.Millisecond
}

// Overhear takes a word that wasn't asked for. It may be old, so it counts only if it is ahead.
func (k *Keeper) Overhear(from member.ID, t Telling) {
	k.hearOfStop(t, k.links.IsRegional(from))
	if at := told(t.time) - k.turns.Now(); t.sure && (k.sure || k.counted) && t.generation == k.generation && at-k.date > spread {
		k.hearDissent(reading{time: at, regional: k.links.IsRegional(from)})
	}
}

// hearDissent starts a poll. One edge can't put the node in doubt, but until then no caller's clock passes for a corroborator.
func (k *Keeper) hearDissent(r reading) {
	if r.regional {
		k.polls.last.latest = max(k.polls.last.latest, r.time)
		k.checkTime()
	} else if k.polls.urgent = true; r.time > k.date && k.sure {
		k.corroboration.dissentAt = k.turns.Now()
	}
}

// Hear takes the word in a timely answer.
func (k *Keeper) Hear(from member.ID, t Telling, askedAt time.Duration) {
	dateOf := func(millis int64) date { return told(millis) - (askedAt+k.turns.Now())/2 }
	r := reading{node: from, clock: dateOf(t.clock), regional: k.links.IsRegional(from), fast: t.fast, measured: t.measured, outvotedCaller: t.outvotedCaller}
	if r.regional {
		k.BeginGeneration(t.generation)
		k.regionalClock, r.unset, r.lag = r.clock, t.unset, t.lag
	}
	if r.regional && t.sure && t.generation == k.generation {
		k.noteLag(t.lag, t.time)
	}
	k.hearOfStop(t, r.regional)
	if t.time != 0 && (t.generation == k.generation || !t.sure && mutant.On("floors outlast an accepted jump")) {
		r.time, r.sure = dateOf(t.time), t.sure
	}
	own, p := k.ownReading(), &k.polls
	if !k.sure && r.sure && r.regional && (r.time-own.clock).Abs() < tolerance && r.time >= k.floor-spread && !r.unset && r.lag == 0 {
		k.takeTime(r.time)
		k.trustClock()
	}
	if k.sure && k.bearsOut(r) {
		k.hearCorroborator(r, askedAt)
	}
	switch {
	case p.open && askedAt >= p.beganAt && slices.Contains(p.asked, from):
		if !p.hasHeard(from) {
			p.readings = append(p.readings, r)
		}
	case !r.sure || k.sure && k.bearsOut(r):
	default:
		k.hearDissent(r)
	}
	clocksMoved := r.regional && ((r.clock-cmp.Or(p.clocks, k.date)).Abs() > tolerance || r.unset != p.clocksUnset || r.sure && (r.lag-k.Lag()).Abs() > spread)
	p.wanted = p.wanted || r.sure && k.differs(r.time) || clocksMoved || k.Regional && (k.differs(own.clock) || r.regional && k.differs(r.clock))
}

func (k *Keeper) differs(other date) bool { return (other - k.date).Abs() > nudge }

func (p *polls) hasHeard(id member.ID) bool {
	return slices.ContainsFunc(p.readings, func(r reading) bool { return r.node == id })
}

func (p *polls) period() time.Duration {
	if p.ahead {
		return pollAhead
	}
	return pollEvery
}

func (k *Keeper) tickPoll() {
	p, now := &k.polls, k.turns.Now()
	if !p.open {
		since, urgent := now-p.endedAt, p.urgent || k.doubtIsYoung()
		if p.open = p.endedAt == 0 && !k.sure || urgent && since >= pollUrgent || k.doubt != "" && since >= pollAhead || p.wanted && since >= p.period(); !p.open {
			return
		}
		p.wanted, p.urgent, p.beganAt, p.asked, p.readings = false, false, now, k.whomToAsk(), nil
	}
	awaited := false
	for _, id := range p.asked {
		if !p.hasHeard(id) && k.Peers.Up(id) {
			awaited = true
			k.Peers.Probe(id)
		}
	}
	if !awaited || now-p.beganAt >= pollTimeout {
		k.endPoll()
	}
}

// whomToAsk gives a regional all the others, since a metro's may share a time server.
func (k *Keeper) whomToAsk() []member.ID {
	asked := slices.Clone(k.Geography.Neighbours())
	for _, id := range k.Geography.Regionals() {
		if k.Regional && id != k.self && !slices.Contains(asked, id) && !mutant.On("a regional reads only its neighbours' clocks") {
			asked = append(asked, id)
		}
	}
	return asked
}

// votingRegionals counts those of a poll. One that is drained may be switched off, so it counts only if it answers, or is one of the last three.
func (k *Keeper) votingRegionals() int {
	all, absent := 0, 0
	for _, id := range k.Geography.Regionals() {
		if id == k.self || slices.Contains(k.polls.asked, id) {
			if all++; id != k.self && !k.polls.hasHeard(id) && k.Draining(id) && !mutant.On("a drained regional's clock is missed") {
				absent++
			}
		}
	}
	return max(all-absent, min(all, service.FewestClocks))
}

func (k *Keeper) endPoll() {
	p, now := &k.polls, k.turns.Now()
	heard := sample{readings: append(p.readings, k.ownReading()), regionals: k.votingRegionals()}
	waited := now-k.doubtedAt >= timeAwaited
	heard.complete = waited || len(p.readings) == len(p.asked) || mutant.On("a node resumes before its neighbours can answer")
	if k.hearLag(heard); k.sure {
		k.judgeTime(heard, k.steer(heard, now-p.endedAt))
	} else {
		k.resume(heard)
	}
	if heard.hasMostClocks() {
		p.clocks = heard.mostClocks(k.date)
	}
	if unset := heard.clocksAreUnset(); unset || heard.hasMostClocks() {
		p.clocksUnset = unset
	}
	sure := heard.only(isSure)
	p.last = outcome{p.beganAt, 2*len(heard.clocks()) >= heard.regionals, sure.latest(), sure.only(isRegional).latest(), slices.Max(append(heard.clocks(), 0))}
	p.wanted = p.wanted || k.sure && p.last.latestTime-k.date > spread // tokens go by that, so it mustn't outlast its regional's word
	p.open, p.endedAt, p.readings = false, now, nil
	k.OnCorroboration()
}

// NobodyKeeps reports whether the neighbours have said, since a moment, that the cluster's time is before another. If not, it asks them.
// Nodes hear of a jump at different moments, so one that meets a time far beyond its own can't tell which way that went.
func (v *View) NobodyKeeps(t time.Time, since time.Duration) bool {
	k, last := v.keeper, &v.keeper.polls.last
	if last.beganAt >= since && last.heardHalf && k.sure && last.latest < k.dateOf(t) || mutant.On("a group goes back unasked") {
		return true
	}
	v.wantsPoll, v.urgesPoll = true, v.urgesPoll || last.beganAt < since
	return false
}
