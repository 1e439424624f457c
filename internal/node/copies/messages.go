package copies

import (
	"time"

	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Subscription asks an owner to keep a copy up to date. The answer names a committed state that was the latest no longer than Freshness before the asking.
type Subscription struct {
	Position, Base state.Position
	Freshness      time.Duration
	// Only a site of the fifth release has a Stream. It asks for one by giving no ID.
	Stream *state.Stream
}

// Code implements wire.Value.
func (s *Subscription) Code(c *wire.Coder) {
	s.Position.Code(c)
	s.Base.Code(c)
	wire.Int(c, &s.Freshness)
	streams := s.Stream != nil
	if wire.Flags(c, &streams); streams { // which takes all that follows
		if c.Reads() {
			s.Stream = new(state.Stream)
		}
		s.Stream.Code(c)
	}
}
