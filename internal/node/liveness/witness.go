package liveness

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
)

// A freeze that stops all of a node's clocks leaves no sign there. Only a clock that was read since can show it,
// and any one clock may have missed as much. So a write takes two: its caller's and another node's, or else those of two witnesses in other domains.
// Those are an edge and a regional, since machines of one kind tend to be frozen together. One probe serves all the calls that came before it.

// witnessesLate is when a whole poll must decide in their place.
const witnessesLate = 2 * turn.Tick

// witnesses has the moments at which questions left, by Now.
type witnesses struct {
	askedAt          time.Duration
	nearestAt        time.Duration // see askNearest
	secondedAt       time.Duration // of the last that any node agreed to
	edges, regionals panel
	polledAt         time.Duration // of the last poll that bore the time out
	outvotedAt       time.Duration // when a poll last bore the time out against a caller
	dissentAt        time.Duration // when an edge last told a later time
}

type panel struct {
	asked    int
	agreedAt time.Duration
}

func (w *witnesses) of(regional bool) *panel {
	if regional {
		return &w.regionals
	}
	return &w.edges
}

func (w *witnesses) borneAt() time.Duration {
	return max(w.polledAt, min(w.edges.agreedAt, w.regionals.agreedAt))
}

func (d *Detector) bearsOut(r reading) bool { return r.sure && (r.time-d.date).Abs() <= spread }

// askWitnesses asks a spare of each kind.
func (d *Detector) askWitnesses() {
	w, now := &d.witnesses, d.turns.Now()
	unanswered := w.askedAt > w.borneAt()
	if unanswered && now-w.askedAt < witnessesLate {
		return
	}
	w.askedAt, w.edges.asked, w.regionals.asked = now, 0, 0
	for _, id := range d.Geography.Neighbours() {
		if kind := w.of(d.links.IsRegional(id)); kind.asked < 2 && d.Up(id) && d.Geography.Abroad(id) {
			kind.asked++
			if d.Probe(id); d.peer(id).pingedAt < now {
				d.ping(d.peer(id))
			}
		}
	}
	d.polls.urgent = d.polls.urgent || unanswered
}

// askNearest asks one witness and a spare. Ordinary calls wait for this, so it begins no verdict, and waits for no earlier question.
func (d *Detector) askNearest() {
	d.witnesses.nearestAt = d.turns.Now()
	asked := 0
	for _, id := range d.Geography.Neighbours() {
		if asked < 2 && d.Up(id) && d.links.IsRegional(id) == d.Regional {
			asked++
			d.links.Send(id, &ping{sent: d.turns.Now()})
		}
	}
	if asked == 0 {
		d.askWitnesses()
	}
}

func (d *Detector) hearWitness(r reading, askedAt time.Duration) {
	w := &d.witnesses
	if w.secondedAt = max(w.secondedAt, askedAt); d.Geography.Abroad(r.node) {
		kind, other := w.of(r.regional), w.of(!r.regional)
		if kind.agreedAt = max(kind.agreedAt, askedAt); other.asked == 0 || mutant.On("witnesses of one kind will do") { // none is in reach
			other.agreedAt = max(other.agreedAt, min(askedAt, w.askedAt))
		}
	}
	d.OnWitness()
}

// BorneOut reports whether other nodes have agreed with this one's time since a call arrived. If not, it asks them.
// A caller that is ahead is a sign of a freeze, so it then takes a whole poll. An entry passes on only a time that it agrees with.
func (v *View) BorneOut(entry member.ID, sent int64, arrived time.Duration) bool {
	d := v.detector
	switch caller := v.CompareClock(sent, arrived); {
	case caller > 0 && !mutant.On("two witnesses outweigh a caller that is ahead"):
		v.urgesPoll = v.urgesPoll || d.polls.beganAt < arrived
		borne := d.witnesses.polledAt >= arrived
		v.outvotedCaller = v.outvotedCaller || borne
		return borne
	case caller != 0:
	case entry != d.self && entry != 0, d.witnesses.secondedAt >= arrived, mutant.On("a caller's clock is witness enough"):
		return true
	case d.witnesses.nearestAt < arrived:
		v.wantsNearest = true
		fallthrough
	case d.turns.Now()-arrived < witnessesLate:
		return d.witnesses.polledAt >= arrived
	}
	borne := d.witnesses.borneAt() >= arrived
	v.wantsWitnesses = v.wantsWitnesses || !borne
	return borne
}

// LacksWitnesses reports whether there is no use in waiting for BorneOut.
func (v *View) LacksWitnesses(since time.Duration) bool {
	return v.detector.isolated || v.detector.polls.last.beganAt >= since
}

// CompareClock is positive if a caller's time, in Unix milliseconds, is well beyond what this node's was when the call arrived.
// It is negative if the caller's lags, may lag or is zero, and so can't show a freeze.
func (v *View) CompareClock(sent int64, arrived time.Duration) int {
	here := v.timeWhen(arrived)
	switch lag := v.Lag(); {
	case lag > spread && (time.Duration(sent-here)*time.Millisecond-lag).Abs() <= spread: // it goes by the clocks
		return -1
	case sent > here+spread.Milliseconds():
		return 1
	case sent < here-tolerance.Milliseconds() || v.detector.witnesses.dissentAt > v.detector.polls.last.beganAt:
		return -1
	}
	return 0
}

// FarAhead reports whether a caller's time is further ahead than the cluster's can have gone while this node was cut off.
func (v *View) FarAhead(sent int64, arrived time.Duration) bool {
	return sent > v.timeWhen(arrived)+service.ClockReach.Milliseconds()
}

func (v *View) timeWhen(moment time.Duration) int64 {
	return v.Time().Add(moment - v.detector.turns.Now()).UnixMilli()
}

// CheckedAt gives a moment as of which the time has made up all that it had missed, or zero; and asks for a later one.
// That takes a poll of the regionals, unless they are still silent well after a cut has ended.
func (v *View) CheckedAt(cutUntil time.Duration) time.Duration {
	d, last := v.detector, &v.detector.polls.last
	v.wantsPoll, v.urgesPoll = true, v.urgesPoll || last.heardHalf || cutUntil < d.turns.Now()
	if d.TimeKnown() && (last.heardHalf || last.beganAt > cutUntil+timeAwaited) {
		return last.beganAt
	}
	return 0
}
