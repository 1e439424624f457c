package frames

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// PostBy is Post for a message that can wait until a given time, and so may share a frame and a wake-up with others.
// With a time of zero it is Post.
func (l *Links) PostBy(to member.ID, msg wire.Message, lazy bool, at time.Duration) {
	l.Post(to, msg, lazy || at != 0)
	if p := l.peer(to); at != 0 && len(p.outbox) > 0 {
		p.flushAt = turn.Sooner(p.flushAt, at)
	}
}

// FlushAt is when a turn is needed to send a frame, or zero.
func (l *Links) FlushAt() (at time.Duration) {
	for _, p := range l.queued {
		at = turn.Sooner(at, p.flushAt)
	}
	return at
}
