package groups

import "time"

// ownPause is a gap between ticks that only a stopped process has.
const ownPause = 500 * time.Millisecond

// stalls keeps this node's own pauses out of the longest waits for a move and a takeover. Callers have gone to another node meanwhile.
type stalls struct{ tickedAt, resumedAt time.Duration }

func (s *Server) tickStalls() {
	now := s.Now()
	if now-s.stalls.tickedAt > ownPause {
		s.stalls.resumedAt = now
	}
	s.stalls.tickedAt = now
}

func (s *Server) noteStall(longest *time.Duration, since time.Duration) {
	if now := s.Now(); since >= s.stalls.resumedAt && now-s.stalls.tickedAt <= ownPause {
		*longest = max(*longest, now-since)
	}
}
