package groups

import (
	"time"

	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// backlogs are, by function, the calls that wait for their groups' long writes.
type backlogs map[string]*backlog

type backlog struct {
	intake.Backlog
	counted int
}

// shed refuses those of them that are overload. Calls that wait for an owner are not: a takeover ends however many there are.
func (s *Server) shed(now time.Duration) {
	for _, g := range s.attended {
		if len(g.waiting) == 0 || !g.Owns() || !g.running {
			continue
		}
		function := g.Group.Public().Function
		b := s.backlogs[function]
		if b == nil {
			b = new(backlog)
			s.backlogs[function] = b
		}
		turn.Visit(&g.waiting, func(w waiter) bool {
			c := w.Call
			if c.Op != route.Invoke || g.Group.System() {
				return true
			}
			err := b.Refusal(now, now-c.Arrived, function)
			if err == nil {
				b.counted++
				return true
			}
			s.giveRoom(c)
			s.Router.Answer(c, &route.Answer{Err: err})
			return false
		})
	}
	for function, b := range s.backlogs {
		b.Note(now, b.counted)
		if b.counted = 0; b.Idle(now) {
			delete(s.backlogs, function)
		}
	}
}
