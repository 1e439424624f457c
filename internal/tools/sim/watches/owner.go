package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "a watch outlives a move or the owner's death, and tells of the next write at once", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watcher, watch, told := s.NewClient(s.C), s.Dump(), false
		s.As(watcher, s.C, s.Dump())
		watch.Watch = true
		watcher.Attempt(watch, s.C, time.Second, func(reply call.Reply) { told = reply.Err == nil })
		s.Pass(100 * ms)
		sim.Pick(s.Rand, func() {}, s.Owner.Crash, func() { s.Voter(s.G, s.D, s.A, s.B) })()
		s.Pass(s.UpTo(time.Second))
		s.Stranger().Must(s.Put(), s.D, sim.FailOverWithin)
		if !s.Within(time.Second, func() bool { return told }) {
			s.Failf("the watcher has heard nothing a second after the write")
		}
	}},
}...)
