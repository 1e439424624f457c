package players

import (
	"sync"
	"time"

	"tagalong/internal/call"
)

// A Streak applies the rule for overload to a limit. A burst that meets one gets through by trying again, so at first its refusals name no pause.
// Those that go on do, and clients then hold back and repeat calls only within their budgets. It is safe for concurrent use.
type Streak struct {
	mu          sync.Mutex
	began, last time.Time
}

const longestPause = time.Second

// Refuse gives a refusal its pause, once refusals have followed each other for longer than a burst's may.
func (s *Streak) Refuse(err *call.Error, now time.Time, burst time.Duration) *call.Error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The pause grows with the streak, so callers who heed it leave gaps, and those end it.
	if now.Sub(s.last) > longestPause/4 {
		s.began = now
	}
	if s.last = now; now.Sub(s.began) > burst {
		err.RetryAfter = min(now.Sub(s.began)/8, longestPause)
	}
	return err
}
