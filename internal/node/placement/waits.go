package placement

import (
	"math"
	"time"
)

// What a write waits for inside the nodes, in milliseconds.
const (
	ownWork       = 1.0  // and the jitter that a gauge leaves out
	syncsPerWrite = 1.45 // its own, and often the one before
	leastOverhead = 2.3
	// Longer waits are those of an overload, which moves would only add to.
	mostOverhead = 6.5

	longWay, quickSync = 10.0, 1.0 // as in core.Shortcut
)

// waits are this node's, which it takes for its peers' too.
type waits struct {
	sync, floor float64 // lately, on average, and the least that this has been

	overhead     float64 // of a call, beyond its round trips
	shortcutFrom float64 // of two round trips in a row, followers answer the entry itself
}

// NoteSync takes a tick's sample of the time of a sync. Only the disk's floor counts: a load slows every node's syncs, so no move cures that, and each adds some.
func (p *Planner) NoteSync(sync time.Duration) {
	const (
		samples     = 200 // five seconds' worth
		leastChange = 0.5 // since each voids the layouts that are remembered
	)
	w := &p.waits
	if w.floor == 0 {
		w.sync, w.floor = milliseconds(sync), milliseconds(sync)
	}
	w.sync += (milliseconds(sync) - w.sync) / samples
	w.floor = min(w.floor, w.sync)
	if overhead := min(max(ownWork+syncsPerWrite*w.floor, leastOverhead), mostOverhead); math.Abs(overhead-w.overhead) >= leastChange {
		w.overhead, w.shortcutFrom = overhead, longWay-4*max(w.floor-quickSync, 0)
		p.fits++
	}
}
