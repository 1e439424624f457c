package intake

import (
	"time"

	"tagalong/internal/call"
)

// A Backlog applies the Queue's rule to calls that have started, and then wait for one function's long runs.
type Backlog struct {
	waiting int
	longest time.Duration // of the waits that Refusal was told of since the last Note
	trend   trend
	pause   pause
}

// Note says how many calls are waiting.
func (b *Backlog) Note(now time.Duration, waiting int) {
	if b.waiting == 0 {
		b.trend.begin(now)
	}
	b.waiting = waiting
	b.trend.note(now, waiting, b.longest > bearable/2) // the newest will wait longer
	b.longest = 0
}

// Idle reports whether the Backlog may be forgotten.
func (b *Backlog) Idle(now time.Duration) bool { return b.waiting == 0 && !b.trend.overloaded(now) }

// Refusal gives the answer to a call that has waited so long, or nil if it should go on waiting.
func (b *Backlog) Refusal(now, waited time.Duration, function string) *call.Error {
	if b.longest = max(b.longest, waited); waited <= interval || !b.trend.overloaded(now) {
		return nil
	}
	b.trend.noteRefusal(now)
	b.pause.started = max(b.waiting-b.pause.refused, 0) // those that wait are an interval's worth
	return b.pause.refusal(now, "%q has more long calls than this node can run", function)
}
