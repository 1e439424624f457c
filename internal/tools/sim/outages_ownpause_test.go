package sim

import (
	"slices"
	"time"
)

var _ = outagesStories.tell(story{"a voter is paused in the middle of a takeover, for as long as an outage lasts", strict, func(s *stage) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.isolate(s.owner)
	s.pass(time.Second)
	s.a.bid(s.g)
	s.pass(ms)
	resume := s.once(s.a.pause())
	s.mustWriteAt(s.c, failOverWithin)
	s.pass(29 * time.Second)
	resume()
	s.pass(5 * time.Second)
	if stall := s.a.status().Counters.FailoverStall; stall > failOverWithin {
		s.failf("it reports that the takeover stalled for %v, though the group was served all along", stall)
	}
	if !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.status().Counters.FailoverStall > 0 }) {
		s.failf("no node reports the takeover that served it")
	}
}, nil})
