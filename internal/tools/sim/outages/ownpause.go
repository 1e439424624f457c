package outages

import (
	"slices"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a voter is paused in the middle of a takeover, for as long as an outage lasts", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Isolate(s.Owner)
	s.Pass(time.Second)
	s.A.Bid(s.G)
	s.Pass(ms)
	resume := s.Once(s.A.Pause())
	s.MustWriteAt(s.C, sim.FailOverWithin)
	s.Pass(29 * time.Second)
	resume()
	s.Pass(5 * time.Second)
	if stall := stage.Status(s.A).Counters.FailoverStall; stall > sim.FailOverWithin {
		s.Failf("it reports that the takeover stalled for %v, though the group was served all along", stall)
	}
	if !slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return stage.Status(m).Counters.FailoverStall > 0 }) {
		s.Failf("no node reports the takeover that served it")
	}
}})
