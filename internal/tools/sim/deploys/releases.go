package deploys

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// lagBehind leaves an entry believing that add is a read, when it has become a write again.
func lagBehind(s *stage.Stage, entry *sim.Machine, deafTo ...wire.Kind) {
	s.Demand("deploy", sim.Deployment("kv", sim.FrozenRelease))
	s.Do(entry, s.Dump())
	s.Pass(time.Second)
	s.Drop(stage.Anyone, entry, deafTo...)
	if err := s.Command(s.B, sim.Deployment("kv", 1)); err != nil {
		s.Failf("deploy: %v", err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a read becomes a write, and its entry hears nothing", Kind: stage.Strict, Play: func(s *stage.Stage) {
		lagBehind(s, s.C)
		s.Do(s.C, s.Add(0))
	}, Catches: []string{"a write runs for an entry that expects a read"}},

	stage.Story{Name: "a read becomes a write, and an entry that lags is told so", Kind: stage.Strict, Play: func(s *stage.Stage) {
		lagBehind(s, s.C, wire.Changes)
		watched := s.Add(0)
		watched.Watch = true
		if reply := s.ReplyTo(s.C, watched); reply.Err == nil || reply.Err.Code != call.BadRequest || reply.Err.MaybeApplied {
			s.Failf("a watch of a write got %+v", reply)
		}
		s.Records = s.Records[:len(s.Records)-1] // it was no valid request
		if reply := s.ReplyTo(s.C, s.Add(0)); reply.Saved != call.SavedYes {
			s.Failf("the write got %v", reply.Err)
		}
	}},

	stage.Story{Name: "a write is repeated at a deposed owner that takes it for a read", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		lagBehind(s, s.Owner, wire.Changes)
		s.Do(s.Owner, s.Dump())
		s.Isolate(s.Owner)
		write := s.Add(0)
		s.Stranger().Must(write, s.A, sim.ProgressWithin)
		s.Pass(10 * ms)
		s.Do(s.Owner, write)
	}, Catches: []string{"a deposed owner refuses a repeat"}},
)
