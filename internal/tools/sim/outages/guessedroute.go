package outages

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "an entry knows only a group's owner, which is cut off with the directory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(15 * time.Second) // for the table of owners to reach c
		s.Isolate(s.Owner, s.ByName["r1"], s.ByName["r2"])
		r := s.Put()
		var done bool
		s.Stranger().Attempt(r, s.C, 5*time.Second, func(reply call.Reply) { done = reply.Err == nil })
		if !s.Within(5*time.Second, func() bool { return done }) {
			s.Failf("the write fails, though most of its voters are in reach")
		}
	}, Catches: []string{"a call keeps to a guessed owner that is down"}},
)
