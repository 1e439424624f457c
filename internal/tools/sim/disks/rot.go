package disks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// spoilRunning changes a stored value beneath a running node.
func spoilRunning(s *stage.Stage, m *sim.Machine, put *sim.Request) {
	sim.Harms["altered"](s.World, m.Disk, nil, storedOn(s, m.Disk, m.Disk.VoterOf(s.G.Group).Slot, put))
	m.Spoilt = true
}

var _ = Stories.Tell(
	stage.Story{Name: "an idle group's replicas rot, days apart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		for _, m := range []*sim.Machine{s.A, s.Owner} {
			if m.Disk.VoterOf(s.G.Group) != nil {
				spoilRunning(s, m, put)
			}
			s.Sleep(24 * time.Hour)
			s.Pass(5 * time.Second)
			s.AwaitMended()
		}
		s.Restart(s.A)
		s.Restart(s.Owner)
	}, Catches: []string{"replica is checked only once in a run"}},

	stage.Story{Name: "an owner reckons a checksum from a value that has changed in its memory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put, again := s.PutEverywhere(), s.Put()
		spoilRunning(s, s.Owner, put)
		again.Arg.Key = put.Arg.Key
		s.Do(s.Owner, again)
		s.Pass(time.Second)
		s.Await(sim.RepairWithin, s.Weakness)
		for _, m := range s.Machines {
			s.Restart(m)
		}
	}, Catches: []string{"follower takes the owner's checksum on trust"}},

	stage.Story{Name: "a follower's value changes beneath it, and is then overwritten", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put, again := s.PutEverywhere(), s.Put()
		spoilRunning(s, s.A, put)
		s.Isolate(s.B)
		again.Arg.Key = put.Arg.Key
		s.Stranger().Must(again, s.Owner, sim.FailOverWithin)
	}},
)
