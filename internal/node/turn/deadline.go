package turn

import (
	"math"
	"time"
)

// A Deadline is the time by which a message must leave, or a sync start. Until then it may wait, to share a frame or a sync with others.
// Whatever is shared goes by the sooner deadline. Zero is none.
type Deadline time.Duration

const (
	// Now is the end of this turn.
	Now Deadline = 1
	// Lazily is the tick that ends each LazyDelay, so that such work falls together and wakes nobody.
	Lazily Deadline = math.MaxInt64
)

// LazilyIf is Lazily for work that no caller waits for, and otherwise Now.
func LazilyIf(lazy bool) Deadline {
	if lazy {
		return Lazily
	}
	return Now
}

// Within gives the deadline of work that has so much time to spare.
func (a *Agenda) Within(spare time.Duration) Deadline {
	if spare == 0 {
		return Now
	}
	return Deadline(a.Now() + spare)
}

// Grace is how long work is put off when its caller has so much time to spare, in the hope of sharing it with another's.
func Grace(spare time.Duration) time.Duration {
	const least, most = 1500 * time.Microsecond, 5 * time.Millisecond
	if spare < least {
		return 0
	}
	return min(spare, most)
}

// NearlyDue reports whether work should be done in this turn. Left any longer it would probably need a wake-up of its own, which costs more than the work.
func (t *Turns) NearlyDue(by Deadline) bool {
	const betweenTurns = 500 * time.Microsecond // of a busy edge
	return by != 0 && t.Now() >= time.Duration(by)-betweenTurns
}

// Sooner gives the earlier of two times, of which zero is none.
func Sooner[T ~int64](a, b T) T {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}
