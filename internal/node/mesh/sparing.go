package mesh

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/wire"
)

// PostBy is Post for a message that can wait until a given time, and so may share a frame and a wake-up with others.
// With a time of zero it is Post.
func (m *Mesh) PostBy(to member.ID, msg wire.Message, lazy bool, at time.Duration) {
	m.Post(to, msg, lazy || at != 0)
	if p := m.peer(to); at != 0 && len(p.outbox) > 0 {
		p.flushAt = sooner(p.flushAt, at)
	}
}

// FlushAt is when a turn is needed to send a frame, or zero.
func (m *Mesh) FlushAt() (at time.Duration) {
	for _, p := range m.queued {
		at = sooner(at, p.flushAt)
	}
	return at
}
