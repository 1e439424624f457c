package repair

import (
	"time"

	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A regional is a voter of every group that some thirty edges own. Repaired at full speed, those take all that the edges have,
// for a loss that each group can well bear. So the groups that may wait are repaired at an even pace, which is quick while calls are on time.
// See journal/decisions/outages/repairs-yield.md.
const (
	slowPace, quickPace = 10 * time.Minute, time.Minute // for a whole backlog
	leastBacklog        = 12_000                        // a node's shorter one goes as fast as this would

	recountEach, recountWithin = time.Millisecond, 2 * time.Minute // for each group that waits, here or at another owner
)

type backlog struct {
	groups    []state.Group
	longest   int // since it was last empty
	running   int
	nextAt    time.Duration
	recountAt time.Duration // of the next pass, unless there is news. It is negative during one, until there is
}

// refill takes the findings of a pass.
func (b *backlog) refill(groups []state.Group, waiting int64, now time.Duration) {
	if len(b.groups) == 0 {
		b.longest = 0
	}
	if b.groups, b.longest = groups, max(b.longest, len(groups)); b.recountAt < 0 {
		b.recountAt = now + min(time.Duration(waiting)*recountEach, recountWithin)
	}
}

func (rp *Repairer) tickBacklog() {
	b := &rp.backlog
	if len(b.groups) == 0 {
		return
	}
	if !rp.HasCallers() { // the next pass takes them all
		b.groups = nil
		return
	}
	pace := quickPace
	if rp.Router.LateAt != 0 && rp.Now()-rp.Router.LateAt < parts.Lately {
		pace = slowPace
	}
	b.nextAt = max(b.nextAt, rp.Now()-2*turn.Tick)
	for len(b.groups) > 0 && b.nextAt <= rp.Now() && b.running < rp.Throttled(2*repairsAtOnce) && rp.Table.Changes() < parts.MaxChanges/2 {
		b.nextAt += pace / time.Duration(max(b.longest, rp.Part(leastBacklog)))
		if r := rp.Table.Get(turn.Shift(&b.groups)); r != nil && rp.misplaced(r.Group, &r.Header.Config, r.Promised.Owner) {
			b.running++
			rp.repair(r, true, func(bool) { b.running-- })
		}
		if rp.mine = max(rp.mine-1, 0); len(b.groups) == 0 {
			b.recountAt = 0
		}
	}
}
