package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// fork has an owner that is cut off write new keys and old ones, while its successor writes some of the same. Then it is back.
func fork(s *stage.Stage, away time.Duration) {
	write := func(key string) *sim.Request {
		r := s.Put()
		r.Arg.Key = key
		return r
	}
	for _, key := range []string{"old", "both"} {
		s.Stranger().Must(write(key), s.Owner, time.Second)
	}
	s.Pass(s.UpTo(time.Second))
	back := s.Isolate(s.Owner)
	for _, key := range []string{"old", "both", "lost"} {
		s.Stranger().Attempt(write(key), s.Owner, 300*ms, func(call.Reply) {})
		s.Pass(ms)
	}
	for _, key := range []string{"both", "new"} {
		s.Stranger().Must(write(key), s.A, sim.ProgressWithin)
	}
	s.Pass(away)
	back()
}

func readAtBoth(s *stage.Stage) {
	s.Pass(2 * time.Second)
	s.SettleOn(s.Owner, s.A, s.B)
	s.Do(s.Owner, s.Dump())
	s.SettleOn(s.A, s.Owner, s.B)
	s.Do(s.A, s.Dump())
}

var _ = Stories.Tell(stage.Story{Name: "a large group's owner is deposed with writes in flight", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Enlarge()
	fork(s, time.Second)
	s.KeepWriting(s.A, time.Second)
	readAtBoth(s)
}, Catches: []string{"patch undoes nothing"}},

	stage.Story{Name: "a voter on a fork restarts while it is being patched", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Enlarge()
		fork(s, time.Second)
		s.KeepWriting(s.A, time.Second)
		s.Pass(s.UpTo(400 * ms))
		s.Restart(sim.Pick(s.Rand, s.Owner, s.Owner, s.A))
		readAtBoth(s)
	}})
