package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "an edge that is short of disk loses its replica of a neighbour's group", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.A.DiskShort, s.C.DiskShort = true, true
		writeFor(s, 15*time.Second)
		if s.A.Disk.VoterOf(s.G.Group) != nil || s.C.Disk.VoterOf(s.G.Group) != nil {
			s.Failf("a short edge has a replica")
		}
	}},

	{Name: "an edge that is short of disk loses its replica of a group that grows by messages", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.A.DiskShort = true
		if mailFor(s, 15*time.Second); s.A.Disk.VoterOf(s.G.Group) != nil {
			s.Failf("a short edge has a replica")
		}
	}},

	{Name: "a group stays put while every edge is short of disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range []*sim.Machine{s.Owner, s.A, s.C, s.D} {
			m.DiskShort = true
		}
		writeFor(s, 15*time.Second)
		before := s.Snapshots()
		if writeFor(s, 15*time.Second); s.Snapshots() != before {
			s.Failf("the group is copied again and again")
		}
	}},
}...)

func writeFor(s *stage.Stage, d time.Duration) {
	for until := s.Now + d; s.Now < until; s.Pass(time.Second) {
		s.Do(s.Owner, s.Put())
	}
}

func mailFor(s *stage.Stage, d time.Duration) {
	sender := s.AddGroup("post", call.Strict)
	for until := s.Now + d; s.Now < until; s.Pass(time.Second) {
		s.Write(sender.Group, "send", sim.Argument{Key: s.G.Name})
	}
}
