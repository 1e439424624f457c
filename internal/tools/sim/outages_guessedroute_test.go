package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = outagesStories.tell(
	story{"an entry knows only a group's owner, which is cut off with the directory", strict, func(s *stage) {
		s.pass(15 * time.Second) // for the table of owners to reach c
		s.isolate(s.owner, s.byName["r1"], s.byName["r2"])
		r := s.put()
		var done bool
		s.stranger().attempt(r, s.c, 5*time.Second, func(reply call.Reply) { done = reply.Err == nil })
		if !s.within(5*time.Second, func() bool { return done }) {
			s.failf("the write fails, though most of its voters are in reach")
		}
	}, []string{"a call keeps to a guessed owner that is down"}},
)
