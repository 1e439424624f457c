package intake

import "time"

const (
	// bearable is how much work can wait without being overload. Callers who each wait for an answer make a queue that grows
	// while they arrive, and they slow down by themselves. So does a node that is just short, as its turns come to carry more.
	bearable = time.Second
	// risesToOverload is how many intervals in a row a queue must grow. After a stall it grows once, and then shrinks.
	risesToOverload = 3
	// A leap is a rise by one call for so many that start. Fuller turns would not make up for that.
	startsPerLeap = 4
	// risesAfterRefusals outlasts the return of refused callers, which is spread over their pause.
	risesAfterRefusals = 3 * risesToOverload
	// overloadLasts outlasts the longest pause, so that callers who come back together find the node ready.
	overloadLasts = 2 * longestPause
	// proofLasts is how long refusals can keep overload going before the queue must grow again. Callers who wait for answers would keep it for good.
	proofLasts    = 5 * time.Second
	pressureLasts = 4 * interval
)

// trend tells overload from a burst, a stall or a closed loop, which all make long queues too.
type trend struct {
	overloadedUntil, outrunUntil, pressedUntil, provenUntil, toleratedUntil time.Duration

	notedAt          time.Duration
	highest, rises   int
	leaps            int     // in a row
	started, refused int     // since the last note
	quickest         float64 // starts a second, which fades with each note
}

// begin follows an empty queue.
func (t *trend) begin(now time.Duration) {
	if t.highest, t.rises, t.leaps = 0, 0, 0; !t.overloaded(now) {
		t.notedAt, t.started, t.refused, t.quickest = now, 0, 0, 0
	}
}

// note takes in how many calls wait, and whether they would take too long or fill too much memory.
func (t *trend) note(now time.Duration, waiting int, long bool) {
	if now < t.notedAt+interval {
		return
	}
	if waiting > t.highest+t.started/32 && now >= t.toleratedUntil {
		t.rises = min(t.rises+1, risesAfterRefusals)
	} else {
		t.rises = max(t.rises-2, 0)
	}
	if t.leaps++; waiting <= t.highest+t.started/startsPerLeap || now < t.toleratedUntil {
		t.leaps = 0
	}
	if t.leaps >= risesToOverload || t.leaps > 0 && t.outrun(now) {
		t.outrunUntil = now + pressureLasts
	}
	// A few refusals may be the pace's own doing, and must not keep it going.
	if t.rises >= risesToOverload || t.refused > t.started/3 {
		t.pressedUntil = now + pressureLasts
	}
	// When refusals end, those who were being refused fill the queue again. Only growth that outlasts that is fresh proof.
	if long && (t.rises >= risesAfterRefusals || t.rises >= risesToOverload && !t.refilling(now)) {
		t.overloadedUntil, t.provenUntil = now+overloadLasts, now+proofLasts
	}
	t.quickest = t.rate(now) * 7 / 8
	t.notedAt, t.highest, t.started, t.refused = now, max(t.highest, waiting), 0, 0
}

// rate is how many calls the node has lately shown that it can start in a second.
// The last interval alone would count a long turn, or the pace's own holding back, as work that is left.
func (t *trend) rate(now time.Duration) float64 {
	return max(t.quickest, float64(t.started)/max(now-t.notedAt, interval).Seconds())
}

// noteStall takes in that a call has found the node stopped since some time. All that was sent meanwhile now comes faster than it can run.
func (t *trend) noteStall(now, since time.Duration) {
	if stall := now - since; stall > 2*interval {
		t.toleratedUntil = max(t.toleratedUntil, now+min(2*stall, overloadLasts))
	}
}

func (t *trend) noteRefusal(now time.Duration) {
	t.overloadedUntil = min(now+overloadLasts, t.provenUntil)
	t.highest, t.rises, t.refused = 0, 0, t.refused+1
}

// pressed reports whether calls come faster than they start, be the queue long enough for overload or not.
func (t *trend) pressed(now time.Duration) bool { return now < t.pressedUntil }

// outrun reports whether they come so much faster that the node won't catch up while it lasts.
func (t *trend) outrun(now time.Duration) bool { return now < t.outrunUntil }

func (t *trend) overloaded(now time.Duration) bool { return now < t.overloadedUntil }

// swamped also covers the time in which an overload proves itself, first or again. The queue grows then, and the newest calls can still be in time.
func (t *trend) swamped(now time.Duration) bool {
	return t.overloaded(now) || t.outrun(now) || t.pressed(now) && t.refilling(now)
}

func (t *trend) refilling(now time.Duration) bool {
	return t.provenUntil > 0 && now >= t.provenUntil && now < t.provenUntil+overloadLasts
}

func (t *trend) strained(now time.Duration) bool { return t.pressed(now) || t.overloaded(now) }
