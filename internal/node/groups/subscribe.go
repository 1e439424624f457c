package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
)

// subscribe feeds a copy, and proves to it how fresh the group's state is.
func (s *Server) subscribe(g *group, c *route.Call, sub *copies.Subscription) {
	if v := s.awaitPast(g, c); v == stop {
		return
	}
	if g.Header.Level == call.Causal {
		s.flushStreams(g, sub.Stream != nil && sub.Stream.ID != 0)
	}
	s.noteSkippedHook(g)
	a := s.answer(g)
	if sub.Stream != nil && sub.Stream.ID == 0 {
		a.Result = []byte(noNewStream)
	}
	if mutant.On("proof without confirmation") {
		sub.Freshness = time.Duration(core.Committed)
	} else if g.Header.Level == call.Bounded {
		sub.Freshness = s.Time.MaxAge(sub.Freshness, c.Sent)
	}
	read := g.Read
	if c.Lazy {
		read = g.ReadLazily
	}
	read(core.Freshness(max(sub.Freshness, 1)), func(ok bool) {
		// An owner that has handed off can feed no copy, so it passes the call on. Only a wrong guess asks for a strict group's.
		if ok = ok && g.Owns(); ok && (g.Header.Level != call.Strict || mutant.On("a copy keeps the level that was guessed")) {
			g.Subscribe(c.Entry, sub.Position, sub.Base, g.Header.Level == call.Bounded)
		}
		s.settle(g, c, ok, a)
	})
}
