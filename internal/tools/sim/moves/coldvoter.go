package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a handoff follows a write that waits for a prefetch", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Net.Streams = &sim.Streams{Of: map[sim.StreamID]*sim.Stream{}} // which keep the order of frames
	s.MemoryBytes, s.ReadTime = 1, 10*time.Millisecond
	s.RestartCleanly(s.Owner)
	s.RestartCleanly(s.A)
	s.Do(s.Owner, s.Put())
	s.SettleOn(s.Owner, s.A, s.B)
	takeovers := func() (n uint64) {
		for _, m := range s.Machines {
			n += stage.Status(m).Counters.Takeovers
		}
		return n
	}
	before, pair := takeovers(), []*sim.Machine{s.Owner, s.A}
	for i := range 20 {
		from, to := pair[i%2], pair[1-i%2]
		for range 4 {
			s.After(s.UpTo(20*time.Millisecond), func() { s.Begin(from, s.Put()) })
		}
		if err := s.Command(from, func(at *node.Node, done func(*call.Error)) { at.Move(s.G.Group, to.Name, done) }); err != nil {
			s.Failf("a move fails: %v", err)
		}
		s.Pass(time.Second)
	}
	if n := takeovers() - before; n > 0 {
		s.Failf("%d of 20 handoffs have ended as takeovers", n)
	}
}, Catches: []string{"a handoff overtakes the last write"}})
