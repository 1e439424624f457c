package frames

import (
	"tagalong/internal/env"
	"tagalong/internal/wire"
)

// A busy edge leaves prompt frames unread until its next turn, but wakes for the bulk lane.
// So a frame with no time to spare is followed by an empty one there, which rings its receiver (journal/decisions/call-cost/doorbell.md).

// rings reports whether a kind of message is a step on the way to an owner. A call that waits for one has its usual way still to go.
func rings(kind wire.Kind) bool {
	switch kind {
	case wire.Prepare, wire.Promise, wire.Nudge, wire.Where, wire.Suspect:
		return true
	default:
		return false
	}
}

func (l *Links) ring(p *peer) {
	if p.rings && p.dozes && l.watcher.Up(p.id) && !l.Strained(p.id) {
		l.transmit(p, env.Bulk, nil)
	}
	p.rings = false
}
