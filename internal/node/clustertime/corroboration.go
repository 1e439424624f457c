package clustertime

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
)

// A freeze that stops all of a node's clocks leaves no sign there. Only a clock that was read since can show it,
// and any one clock may have missed as much. So a write takes two: its caller's and another node's, or else those of two corroborators in other domains.
// Those are an edge and a regional, since machines of one kind tend to be frozen together. One probe serves all the calls that came before it.

// corroborationLate is when a whole poll must decide in their place.
const corroborationLate = 2 * turn.Tick

// corroboration has the moments at which questions left, by the monotonic clock.
type corroboration struct {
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

func (w *corroboration) of(regional bool) *panel {
	if regional {
		return &w.regionals
	}
	return &w.edges
}

func (w *corroboration) borneAt() time.Duration {
	return max(w.polledAt, min(w.edges.agreedAt, w.regionals.agreedAt))
}

func (k *Keeper) bearsOut(r reading) bool { return r.sure && (r.time-k.date).Abs() <= spread }

// askCorroborators asks a spare of each kind.
func (k *Keeper) askCorroborators() {
	w, now := &k.corroboration, k.turns.Now()
	unanswered := w.askedAt > w.borneAt()
	if unanswered && now-w.askedAt < corroborationLate {
		return
	}
	w.askedAt, w.edges.asked, w.regionals.asked = now, 0, 0
	for _, id := range k.Geography.Neighbours() {
		if kind := w.of(k.links.IsRegional(id)); kind.asked < 2 && k.Peers.Up(id) && k.Geography.Abroad(id) {
			kind.asked++
			k.Peers.ProbeAtOnce(id)
		}
	}
	k.polls.urgent = k.polls.urgent || unanswered
}

// askNearest asks one corroborator and a spare. Ordinary calls wait for this, so it begins no verdict, and waits for no earlier question.
func (k *Keeper) askNearest() {
	k.corroboration.nearestAt = k.turns.Now()
	asked := 0
	for _, id := range k.Geography.Neighbours() {
		if asked < 2 && k.Peers.Up(id) && k.links.IsRegional(id) == k.Regional {
			asked++
			k.Peers.Ping(id)
		}
	}
	if asked == 0 {
		k.askCorroborators()
	}
}

func (k *Keeper) hearCorroborator(r reading, askedAt time.Duration) {
	w := &k.corroboration
	if w.secondedAt = max(w.secondedAt, askedAt); k.Geography.Abroad(r.node) {
		kind, other := w.of(r.regional), w.of(!r.regional)
		if kind.agreedAt = max(kind.agreedAt, askedAt); other.asked == 0 || mutant.On("corroborators of one kind will do") { // none is in reach
			other.agreedAt = max(other.agreedAt, min(askedAt, w.askedAt))
		}
	}
	k.OnCorroboration()
}

// BorneOut reports whether other nodes have agreed with this one's time since a call arrived. If not, it asks them.
// A caller that is ahead is a sign of a freeze, so it then takes a whole poll. An entry passes on only a time that it agrees with.
func (v *View) BorneOut(entry member.ID, sent int64, arrived time.Duration) bool {
	k := v.keeper
	switch caller := v.CompareClock(sent, arrived); {
	case caller > 0 && !mutant.On("two corroborators outweigh a caller that is ahead"):
		v.urgesPoll = v.urgesPoll || k.polls.beganAt < arrived
		borne := k.corroboration.polledAt >= arrived
		v.outvotedCaller = v.outvotedCaller || borne
		return borne
	case caller != 0:
	case entry != k.self && entry != 0, k.corroboration.secondedAt >= arrived, mutant.On("a caller's clock is corroboration enough"):
		return true
	case k.corroboration.nearestAt < arrived:
		v.wantsNearest = true
		fallthrough
	case k.turns.Now()-arrived < corroborationLate:
		return k.corroboration.polledAt >= arrived
	}
	borne := k.corroboration.borneAt() >= arrived
	v.wantsCorroborators = v.wantsCorroborators || !borne
	return borne
}

// LacksCorroborators reports whether there is no use in waiting for BorneOut.
func (v *View) LacksCorroborators(since time.Duration) bool {
	return v.keeper.Peers.Isolated() || v.keeper.polls.last.beganAt >= since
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
	case sent < here-tolerance.Milliseconds() || v.keeper.corroboration.dissentAt > v.keeper.polls.last.beganAt:
		return -1
	}
	return 0
}

// FarAhead reports whether a caller's time is further ahead than the cluster's can have gone while this node was cut off.
func (v *View) FarAhead(sent int64, arrived time.Duration) bool {
	return sent > v.timeWhen(arrived)+service.ClockReach.Milliseconds()
}

func (v *View) timeWhen(moment time.Duration) int64 {
	return v.Now().Add(moment - v.keeper.turns.Now()).UnixMilli()
}

// CheckedAt gives a moment as of which the time has made up all that it had missed, or zero; and asks for a later one.
// That takes a poll of the regionals, unless they are still silent well after a cut has ended.
func (v *View) CheckedAt(cutUntil time.Duration) time.Duration {
	k, last := v.keeper, &v.keeper.polls.last
	v.wantsPoll, v.urgesPoll = true, v.urgesPoll || last.heardHalf || cutUntil < k.turns.Now()
	if k.Known() && (last.heardHalf || last.beganAt > cutUntil+timeAwaited) {
		return last.beganAt
	}
	return 0
}
