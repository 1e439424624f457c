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
	sync float64 // lately, on average

	overhead     float64 // of a call, beyond its round trips
	shortcutFrom float64 // of two round trips in a row, followers answer the entry itself
}

// NoteSync takes a tick's sample of the time of a sync.
func (p *Planner) NoteSync(sync time.Duration) {
	const (
		samples     = 200 // five seconds' worth
		leastChange = 0.5 // since each voids the layouts that are remembered
	)
	w := &p.waits
	w.sync += (sync.Seconds()*1000 - w.sync) / samples
	if overhead := min(max(ownWork+syncsPerWrite*w.sync, leastOverhead), mostOverhead); math.Abs(overhead-w.overhead) >= leastChange {
		w.overhead, w.shortcutFrom = overhead, longWay-4*max(w.sync-quickSync, 0)
		p.fits++
	}
}
