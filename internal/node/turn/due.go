package turn

import (
	"slices"
	"time"
)

// NearlyDue reports whether work that must be done by a time should be done in this turn. Left any longer it would probably
// need a wake-up of its own, which costs more than the work. Zero is no time.
func (t *Turns) NearlyDue(at time.Duration) bool {
	const betweenTurns = 500 * time.Microsecond // of a busy edge
	return at != 0 && t.Now() >= at-betweenTurns
}

// Syncing reports whether a sync is in flight.
func (t *Turns) Syncing() bool { return t.inFlight }

func (t *Turns) maySync() bool {
	return !t.inFlight && !slices.ContainsFunc(t.agendas, (*Agenda).outOfLeeway)
}

func (t *Turns) syncDue() bool {
	return (t.wanted || t.NearlyDue(t.wantedAt)) && t.maySync() && t.Now() >= t.reservedUntil
}
