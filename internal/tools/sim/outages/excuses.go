package outages

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Each of these restarts a voter while another is out, and demands that the group is served.

// replaceAndReconfigure gives b a new disk, and its voter back.
func replaceAndReconfigure(s *stage.Stage) {
	s.B.ReplaceDisk(sim.NewDisk())
	s.B.Start()
	s.Pass(5 * time.Second)
	s.Voter(s.G, s.Owner, s.A, s.B)
	s.Pass(5 * time.Second)
}

// acquaint has a share a group with another machine, and then no longer.
func acquaint(s *stage.Stage, m *sim.Machine) {
	s.SettleOn(s.Owner, s.A, s.B, m, s.D)
	s.SettleOn(s.Owner, s.A, s.B)
}

func restartBesideOwnersOutage(s *stage.Stage) {
	s.Owner.Crash()
	s.Pass(time.Second)
	s.RestartCleanly(s.A)
	s.MustWriteAt(s.A, sim.FailOverWithin)
}

var _ = Stories.Tell(
	stage.Story{Name: "a former voter is long dead, another has a new disk, and a third restarts beside an outage", Kind: stage.Strict, Play: func(s *stage.Stage) {
		acquaint(s, s.C)
		s.C.Crash()
		s.Pass(time.Second)
		s.RestartCleanly(s.A)
		replaceAndReconfigure(s)
		restartBesideOwnersOutage(s)
	}},

	stage.Story{Name: "a former voter was removed and switched off, and a folder is moved", Kind: stage.Strict, Play: func(s *stage.Stage) {
		acquaint(s, s.C)
		s.RemoveInOrder(s.C)
		s.Pass(3 * time.Second) // in which it joins again, with a new disk
		s.C.Crash()
		s.StopCleanly(s.A)
		s.A.Disk.Birth++
		s.KeepsMemory = false
		s.A.Start()
		s.Await(sim.ProgressWithin, func() string {
			if status := stage.Status(s.A); !status.Ready || status.UnderStrength > 0 {
				return "it awaits the removed node"
			}
			return ""
		})
	}},

	stage.Story{Name: "one of three voters is dead, and the others stop cleanly, both before either starts", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Owner.Crash()
		s.Pass(time.Second)
		if s.Chance(0.5) {
			s.A.Stop(func() {})
		} else {
			s.StopCleanly(s.A)
		}
		s.Pass(s.UpTo(100 * ms))
		s.StopCleanly(s.B)
		s.Pass(time.Second)
		s.A.Start()
		s.B.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}},

	stage.Story{Name: "one of three voters is dead, and another's folder is moved by copying", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Owner.Crash()
		s.Pass(time.Second)
		s.StopCleanly(s.A)
		s.A.Disk.Birth++
		s.A.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"whole copy has no excuses"}},

	stage.Story{Name: "one of three voters is dead, and another is killed as its first sync ends", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Owner.Crash()
		s.A.Crash()
		for range 2 {
			free := s.A.StallDisk()
			s.A.Start()
			s.Pass(100 * ms)
			s.A.CrashKeeping(len(s.A.Disk.TurnEnds))
			free()
		}
		s.A.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"kill in a start loses the watermark"}},

	stage.Story{Name: "one of three voters is dead, another has restarted, and the group moves to nodes that have restarted too", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartBesideOwnersOutage(s)
		next := []*sim.Machine{s.C, s.D, s.ByName["r1"]}
		for _, m := range next {
			s.RestartCleanly(m)
		}
		s.MoveOff(s.A, next...)
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"new voter awaits an absent voter's word"}},

	stage.Story{Name: "one of three voters is dead, another has restarted, and a move would keep only those two", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartBesideOwnersOutage(s)
		s.Voter(s.G, s.A, s.Owner, s.ByName["r1"])
		s.Pass(time.Second)
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}},

	stage.Story{Name: "one of three voters is dead, another has restarted, and the third would keep only those two", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartBesideOwnersOutage(s)
		s.StandAndRead(s.B)
		s.Voter(s.G, s.A, s.Owner, s.ByName["r1"])
		s.Pass(time.Second)
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}, Catches: []string{"move keeps an excused voter"}},

	stage.Story{Name: "one of three voters is dead, and another is drained after its restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		restartBesideOwnersOutage(s)
		s.Nemesis.Drained = s.A
		s.SetStanding(member.Draining, s.A)
		s.Await(sim.RepairWithin+sim.ProgressWithin, func() string {
			if s.MustWriteAt(s.C, sim.FailOverWithin); s.A.Disk.VoterOf(s.G.Group) != nil {
				s.Pass(time.Second)
				return "the drained node keeps its voter"
			}
			return ""
		})
	}},
)
