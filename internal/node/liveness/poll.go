package liveness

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

// telling is a node's word on the time, in Unix milliseconds.
type telling struct {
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

func (t *telling) Code(c *wire.Coder) {
	wire.Int(c, &t.clock)
	wire.Int(c, &t.time)
	wire.Uint(c, &t.generation)
	resumed := t.resumedAt != 0
	if wire.Flags(c, &t.sure, &t.fast, &t.measured, &t.unset, &resumed, &t.outvotedCaller); resumed {
		wire.Int(c, &t.resumedAt)
		wire.Int(c, &t.lag)
	}
}

// reading is a telling as dates.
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
	latestClock date // of a regional
}

func (d *Detector) ownReading() reading {
	wall := d.turns.Clock.Wall()
	d.timeBy(wall)
	r := reading{node: d.self, clock: d.dateOf(wall), time: d.floor, regional: d.Regional, sure: d.sure}
	if d.sure {
		r.time = d.date
	} else if d.carried != 0 {
		r.clock = d.carried
	}
	r.fast = d.ceiling != 0 && r.clock > d.ceiling
	r.measured = !d.sure && (d.carried != 0 || d.byUptime != 0 && d.furthest == 0 && r.clock <= d.byUptime+spread+tolerance)
	r.outvotedCaller = d.witnesses.outvotedAt != 0 && d.turns.Now()-d.witnesses.outvotedAt < shortStop
	r.unset = d.Regional && d.clockIsUnset(r.clock)
	return r
}

func (d *Detector) tellTime() telling {
	r := d.ownReading()
	t := telling{clock: d.timeAt(r.clock).UnixMilli(), generation: d.generation, sure: r.sure, fast: r.fast}
	if d.links.Version >= version.Fourth {
		t.measured, t.unset, t.outvotedCaller = r.measured, r.unset, r.outvotedCaller
	}
	if d.mayLag() {
		t.resumedAt, t.lag = d.resumedAt, d.Lag().Round(time.Millisecond)
	}
	if r.time != 0 {
		t.time = d.timeAt(r.time).UnixMilli()
	}
	return t
}

func told(millis int64) time.Duration {
	const most = 1 << 43 // so that no difference of two overflows
	return time.Duration(min(max(millis, 0), most)) * time.Millisecond
}

// overhearTime takes a word that wasn't asked for. It may be old, so it counts only if it is ahead.
func (d *Detector) overhearTime(from member.ID, t telling) {
	d.hearOfStop(t, d.links.IsRegional(from))
	if at := told(t.time) - d.turns.Now(); t.sure && d.sure && t.generation == d.generation && at-d.date > spread {
		d.hearDissent(reading{time: at, regional: d.links.IsRegional(from)})
	}
}

// hearDissent starts a poll. One edge can't put the node in doubt, but until then no caller's clock passes for a witness.
func (d *Detector) hearDissent(r reading) {
	if r.regional {
		d.polls.last.latest = max(d.polls.last.latest, r.time)
		d.checkTime()
	} else if d.polls.urgent = true; r.time > d.date && d.sure {
		d.witnesses.dissentAt = d.turns.Now()
	}
}

func (d *Detector) hearTime(from member.ID, t telling, askedAt time.Duration) {
	dateOf := func(millis int64) date { return told(millis) - (askedAt+d.turns.Now())/2 }
	r := reading{node: from, clock: dateOf(t.clock), regional: d.links.IsRegional(from), fast: t.fast, measured: t.measured, outvotedCaller: t.outvotedCaller}
	if r.regional {
		d.BeginGeneration(t.generation)
		d.regionalClock, r.unset, r.lag = r.clock, t.unset, t.lag
	}
	d.hearOfStop(t, r.regional)
	if t.time != 0 && (t.generation == d.generation || !t.sure && mutant.On("floors outlast an accepted jump")) {
		r.time, r.sure = dateOf(t.time), t.sure
	}
	own, p := d.ownReading(), &d.polls
	if !d.sure && r.sure && r.regional && (r.time-own.clock).Abs() < tolerance && r.time >= d.floor-spread && !r.unset && r.lag == 0 {
		d.takeTime(r.time)
		d.trustClock()
	}
	if d.sure && d.bearsOut(r) {
		d.hearWitness(r, askedAt)
	}
	switch {
	case p.open && askedAt >= p.beganAt && slices.Contains(p.asked, from):
		if !p.hasHeard(from) {
			p.readings = append(p.readings, r)
		}
	case !r.sure || d.sure && d.bearsOut(r):
	default:
		d.hearDissent(r)
	}
	clocksMoved := r.regional && ((r.clock-cmp.Or(p.clocks, d.date)).Abs() > tolerance || r.unset != p.clocksUnset || r.sure && (r.lag-d.Lag()).Abs() > spread)
	p.wanted = p.wanted || r.sure && d.differs(r.time) || clocksMoved || d.Regional && (d.differs(own.clock) || r.regional && d.differs(r.clock))
}

func (d *Detector) differs(other date) bool { return (other - d.date).Abs() > nudge }

func (p *polls) hasHeard(id member.ID) bool {
	return slices.ContainsFunc(p.readings, func(r reading) bool { return r.node == id })
}

func (p *polls) period() time.Duration {
	if p.ahead {
		return pollAhead
	}
	return pollEvery
}

func (d *Detector) tickPoll() {
	p, now := &d.polls, d.turns.Now()
	if !p.open {
		since, urgent := now-p.endedAt, p.urgent || d.doubtIsYoung()
		if p.open = p.endedAt == 0 && !d.sure || urgent && since >= pollUrgent || d.doubt != "" && since >= pollAhead || p.wanted && since >= p.period(); !p.open {
			return
		}
		p.wanted, p.urgent, p.beganAt, p.asked, p.readings = false, false, now, d.whomToAsk(), nil
	}
	awaited := false
	for _, id := range p.asked {
		if !p.hasHeard(id) && d.Up(id) {
			awaited = true
			d.Probe(id)
		}
	}
	if !awaited || now-p.beganAt >= pollTimeout {
		d.endPoll()
	}
}

// whomToAsk gives a regional all the others, since a metro's may share a time server.
func (d *Detector) whomToAsk() []member.ID {
	asked := slices.Clone(d.Geography.Neighbours())
	for _, id := range d.Geography.Regionals() {
		if d.Regional && id != d.self && !slices.Contains(asked, id) && !mutant.On("a regional reads only its neighbours' clocks") {
			asked = append(asked, id)
		}
	}
	return asked
}

// votingRegionals counts those of a poll. One that is drained may be switched off, so it counts only if it answers, or is one of the last three.
func (d *Detector) votingRegionals() int {
	all, absent := 0, 0
	for _, id := range d.Geography.Regionals() {
		if id == d.self || slices.Contains(d.polls.asked, id) {
			if all++; id != d.self && !d.polls.hasHeard(id) && d.Draining(id) && !mutant.On("a drained regional's clock is missed") {
				absent++
			}
		}
	}
	return max(all-absent, min(all, service.FewestClocks))
}

func (d *Detector) endPoll() {
	p, now := &d.polls, d.turns.Now()
	heard := census{readings: append(p.readings, d.ownReading()), regionals: d.votingRegionals()}
	waited := now-d.doubtedAt >= timeAwaited
	heard.complete = waited || len(p.readings) == len(p.asked) || mutant.On("a node resumes before its neighbours can answer")
	if d.hearLag(heard); d.sure {
		d.judgeTime(heard, d.steer(heard, now-p.endedAt))
	} else {
		d.resume(heard)
	}
	if heard.hasMostClocks() {
		p.clocks = heard.mostClocks(d.date)
	}
	if unset := heard.clocksAreUnset(); unset || heard.hasMostClocks() {
		p.clocksUnset = unset
	}
	p.last = outcome{p.beganAt, 2*len(heard.clocks()) >= heard.regionals, heard.only(isSure).latest(), slices.Max(append(heard.clocks(), 0))}
	p.open, p.endedAt, p.readings = false, now, nil
	d.OnWitness()
}

// NobodyKeeps reports whether the neighbours have said, since a moment, that the cluster's time is before another. If not, it asks them.
// Nodes hear of a jump at different moments, so one that meets a time far beyond its own can't tell which way that went.
func (v *View) NobodyKeeps(t time.Time, since time.Duration) bool {
	d, last := v.detector, &v.detector.polls.last
	if last.beganAt >= since && last.heardHalf && d.sure && last.latest < d.dateOf(t) || mutant.On("a group goes back unasked") {
		return true
	}
	v.wantsPoll, v.urgesPoll = true, v.urgesPoll || last.beganAt < since
	return false
}
