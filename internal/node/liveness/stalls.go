package liveness

import (
	"slices"
	"time"

	"tagalong/internal/node/turn"
)

// A node whose host stalls it wakes late. It can measure that with no calls and no peers, and its own long turns don't count,
// which its clients would only take along. Each tick is a sample (journal/decisions/slow-nodes/a-slow-box.md).
const (
	stallsOver     = 8 * time.Second // the share is a moving average
	mostForStall   = 3               // samples, so that one outage is no slowness
	stalledFrom    = 0.03            // beyond timesWorse that of a refuge
	comparedFrom   = 0.01
	stalledInPatch = 0.08 // from which the entry's own stalls outweigh a detour, though the voters stay slow
	nearlyLeaving  = 0.5  // of excessStalls
)

// Sleeper is a Host that knows when it has been kept from running.
type Sleeper interface {
	// Overslept is how long the present turn was due while none ran.
	Overslept() time.Duration
}

// sampleStalls counts each tick that a stall has swallowed, if a call would have been late for waiting as long.
func (d *Detector) sampleStalls(late time.Duration) {
	host, knows := d.turns.Host.(Sleeper)
	if !knows {
		return
	}
	now := d.turns.Now()
	d.stalled *= max(1-float64(now-d.sampledAt)/float64(stallsOver), 0)
	if late = min(late, host.Overslept()) - leastSpare; late > 0 {
		d.stalled += float64(min(1+late/turn.Tick, mostForStall)*turn.Tick) / float64(stallsOver)
	}
	d.sampledAt = now
}

// compareStalls asks the next entries how they fare, and sends all clients away once they would be far better off.
func (d *Detector) compareStalls() {
	if (d.stalled < comparedFrom && d.tardiness < stallsFrom || d.Resting()) && d.forStalls == 0 {
		return
	}
	refuge, asked := d.refuge(), d.nextEntries()
	excess := refuge.excessStalls(d.stalled)
	// Two long stalls take a node from no cause to ask to one to leave, and what its fellow voters last said is then from before them.
	heardAll := d.turns.Now()-d.askedAllAt <= appraiseEvery
	if d.forStalls < 100 && (excess >= nearlyLeaving || refuge.drawsFromTardy(d.tardiness)) {
		d.askedAllAt = d.turns.Now()
		asked = append(slices.DeleteFunc(d.fellowVoters(), func(p *peer) bool { return slices.Contains(asked, p) }), asked...)
	}
	for _, p := range asked {
		a := d.appraisalOf(p)
		a.asks = true
		d.links.Send(p.id, &a)
	}
	worthIt := excess >= 1 && (d.stalled >= stalledInPatch || (heardAll || d.forStalls == 100) && !d.inSlowPatch())
	if (worthIt || excess >= nearlyLeaving && d.expectedToPassOn()) && d.hasPlayers() && !d.loadedWithin(time.Second) {
		d.divertAll()
	}
}

// expectedToPassOn reports whether the standby has sent its clients here though this edge stalls nearly as much. It did so only because
// it took this edge to send them further, by figures a little older than this edge's own.
func (d *Detector) expectedToPassOn() bool {
	p := d.standby()
	if p == nil || !d.Shunned(p.id) {
		return false
	}
	theirs := float64(p.said.stalled) / 1000
	return theirs > stalledFrom && d.stalled > theirs*3/4
}

// ownsUp reports whether a peer's own word explains its late answers.
func (d *Detector) ownsUp(p *peer) bool {
	return d.Shunned(p.id) || float64(p.saying(d.turns.Now()).stalled)/1000 > comparedFrom+timesWorse*d.stalled
}
