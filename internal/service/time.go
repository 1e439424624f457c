package service

import (
	"time"

	"tagalong/internal/call"
)

// ClockReach is how far the regionals' clocks may be from the cluster's time, and still be followed.
const ClockReach = 10 * time.Second

// A Lag stands for CatchUpAfter, and then shrinks by one part in CatchUpPace of the time that passes.
const CatchUpAfter, CatchUpPace = 10 * time.Minute, 100

// FewestClocks is how many regionals it takes to outvote a wrong clock. No group can be born before a cluster has so many.
const FewestClocks = 3

// Times is what a node offers of the cluster's time.
type Times interface {
	// Time never jumps by itself, whatever the wall clocks do.
	Time() time.Time
	// AwaitsTime is true for a moment after a start, a pause or a step of the date, while the node asks its peers. Time may then be far off.
	AwaitsTime() bool
	// SureOfTime is false while other nodes don't bear Time out, as at a node that has started out of their reach.
	SureOfTime() bool
	// TimeByClocks gives Time, or a guess if the node has none; and how late it may be by the clocks that count, or zero if nothing bounds that.
	TimeByClocks() (likely, latest time.Time)
	// Lag is how far Time has yet to catch up with the regionals' clocks, after a stop of every machine.
	Lag() time.Duration
	// AwaitsOperator is true at a regional that has heard most others since a stop of all, and can't believe their clocks. AcceptClocks then needs no root.
	AwaitsOperator() bool
	// AcceptClocks has the cluster take its time anew from the regionals' clocks, be that a jump ahead or back.
	AcceptClocks(done func(*call.Error))
}
