package turn

import (
	"slices"
	"time"
)

// NearlyDue reports whether work that must be done by a time should be done in this turn. Left any longer it would probably
// need a wake-up of its own, which costs more than the work. Zero is no time.
func (t *Turns) NearlyDue(at time.Duration) bool {
	const betweenTurns = 500 * time.Microsecond // of a busy edge
	return at != 0 && t.Now() >= at-max(betweenTurns, t.Pace)
}

// Gap is the Pace of a busy edge.
const Gap = 2 * time.Millisecond

// Syncing reports whether a sync is in flight.
func (t *Turns) Syncing() bool { return t.inFlight }

func (t *Turns) maySync() bool {
	return !t.inFlight && !slices.ContainsFunc(t.agendas, (*Agenda).outOfLeeway)
}

func (t *Turns) syncDue() bool {
	return (t.wanted || t.NearlyDue(t.wantedAt)) && t.maySync() && t.Now() >= t.reservedUntil
}

// QuickSyncDue reports whether this turn will start a sync that should end well within a gap, and no sync has ended in it.
func (t *Turns) QuickSyncDue() bool { return t.SyncsQuickly() && !t.justSynced && t.syncDue() }

// SyncsQuickly reports whether a sync usually ends well within a gap.
func (t *Turns) SyncsQuickly() bool { return t.SyncTime < Gap/2 }

// SkipGaps has the node leave no gap for a while.
func (a *Agenda) SkipGaps(d time.Duration) { a.gaplessUntil = max(a.gaplessUntil, a.Now()+d) }

// SkipsGap reports whether the node should leave no gap after this turn.
func (t *Turns) SkipsGap() bool { return t.Now() < t.gaplessUntil }

// SyncsSetPace reports whether syncs take about a gap, and follow each other closely.
func (t *Turns) SyncsSetPace() bool {
	return !t.SyncsQuickly() && (t.inFlight || t.Now() < t.syncedAt+2*Gap)
}
