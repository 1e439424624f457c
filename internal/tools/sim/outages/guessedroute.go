package outages

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// strandFarEntry stops the directory, and gives an edge that has never heard of the group, nor have its neighbours.
func strandFarEntry(s *stage.Stage) *sim.Machine {
	far := s.Annex("far-")
	s.Isolate(s.ByName["r1"], s.ByName["r2"])
	s.Pass(time.Second)
	return far
}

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

	stage.Story{Name: "an entry hears of a group while a call to it waits for the directory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		far := strandFarEntry(s)
		s.Drop(stage.Anyone, far, wire.Hint)
		var done bool
		s.Stranger().Attempt(s.Put(), far, 10*time.Second, func(reply call.Reply) { done = reply.Err == nil })
		s.Pass(2 * time.Second)
		if done {
			s.Failf("the call hasn't waited")
		}
		c := s.NewClient(s.Owner)
		c.Must(s.Put(), s.Owner, sim.FailOverWithin)
		c.Must(s.Put(), far, sim.FailOverWithin) // whose session brings the route
		if !s.Within(2*time.Second, func() bool { return done }) {
			s.Failf("the first call still waits, though its entry serves the group")
		}
	}, Catches: []string{"a waiting call ignores news of its group"}},

	stage.Story{Name: "a group's shard is stopped, and it is called at a far entry", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.MustWriteAt(strandFarEntry(s), sim.FailOverWithin)
	}, Catches: []string{"only the directory finds a far group"}},
)
