package consensus

import (
	"strings"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// fill writes so many kilobytes, one at a time, and lets every replica in reach catch up.
func fill(s *stage.Stage, entry *sim.Machine, kilobytes int) {
	for range kilobytes {
		write := s.Put()
		write.Arg.Value = new(strings.Repeat("x", 1000))
		s.Stranger().Must(write, entry, sim.ProgressWithin)
	}
	s.Pass(time.Second)
}

var _ = Stories.Tell(stage.Story{Name: "an owner is lost while a voter is half caught up", Kind: stage.Strict, Play: func(s *stage.Stage) {
	fill(s, s.Owner, 3)
	back := s.Isolate(s.B)
	fill(s, s.Owner, 80)
	s.Voter(s.G, s.A, s.Owner, s.B)
	fill(s, s.A, 80)
	behind := s.B.Disk.VoterOf(s.G.Group).Header.Position
	back()
	s.Begin(s.A, s.Put())
	s.Within(5*time.Second, func() bool { return s.B.Disk.VoterOf(s.G.Group).Header.Position != behind })
	s.Drop(s.A, s.B, wire.Update)
	s.Isolate(s.A)
	s.Do(s.B, s.Put())
	s.Pass(time.Second)
	s.Do(s.B, s.Dump())
}})
