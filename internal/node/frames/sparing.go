package frames

import (
	"time"

	"tagalong/internal/node/turn"
)

// FlushAt is when a turn is needed to send a frame, or zero.
func (l *Links) FlushAt() (at time.Duration) {
	for _, p := range l.queued {
		at = turn.Sooner(at, p.flushAt)
	}
	return at
}
