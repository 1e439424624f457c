package outages

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// goBackBesideOwner has a's disk go back to before a write that only the owner shares, and leaves it with b.
func goBackBesideOwner(s *stage.Stage, meanwhile func()) {
	copied := s.A.Disk.AfterCrash(0)
	s.WriteWithout(s.B)
	s.LeaveOnly(s.A, s.B)
	s.A.Crash()
	meanwhile()
	s.Blind = true
	s.PutBack(s.A, copied)
	s.Pass(4 * time.Second) // for its hearing
}

var _ = Stories.Tell(
	stage.Story{Name: "one of three voters is dead, and the others' processes are killed, twice", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Owner.Crash()
		s.MustWriteAt(s.C, 2*time.Second)
		for _, m := range []*sim.Machine{s.A, s.B, s.A, s.B} {
			s.Pass(300 * ms)
			s.Restart(m)
			s.MustWriteAt(s.C, sim.FailOverWithin)
		}
	}, Catches: []string{"watermark excuses nobody"}},

	stage.Story{Name: "one of three voters goes out while another is stopped", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.StopCleanly(s.A)
		s.Owner.Crash()
		s.A.Start()
		s.MustWriteAt(s.C, 3*time.Second)
	}},

	stage.Story{Name: "a disk goes back beneath its watermark", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		goBackBesideOwner(s, func() {})
		s.StandAndRead(s.B)
	}, Catches: []string{"watermark stands still"}},

	stage.Story{Name: "a disk goes back, and its machine is booted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		goBackBesideOwner(s, func() { s.A.Watermark = env.Watermark{} })
		s.StandAndRead(s.B)
		s.Restart(s.A) // with a watermark, of a run that the owner never vouched for
		s.Pass(5 * time.Second)
		s.StandAndRead(s.B)
	}, Catches: []string{"crash needs no watermark"}},

	stage.Story{Name: "a killed node's volume runs on another machine, and then the first starts again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.A.Crash()
		left, memory := s.A.Disk.AfterCrash(0), s.A.Watermark
		s.A.Watermark = env.Watermark{}
		s.A.Start()
		s.Pass(time.Second)
		s.WriteWithout(s.B)
		s.LeaveOnly(s.A, s.B)
		s.A.Crash()
		s.A.Watermark = memory
		s.PutBack(s.A, left)
		s.Pass(4 * time.Second)
		s.StandAndRead(s.B)
	}},

	stage.Story{Name: "a stopped node's machine is put back with its memory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		copied := s.StopCleanly(s.A)
		memory := s.A.Watermark
		s.Isolate(s.B)
		s.A.Start()
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Pass(time.Second)
		s.A.Crash()
		s.LeaveOnly(s.Owner)
		s.A.Watermark, s.Blind = memory, false
		s.A.ReplaceDisk(copied)
		for _, m := range s.Machines {
			if m != s.B {
				s.After(2*time.Second, s.Drop(s.A, m, wire.Introduce))
			}
		}
		s.A.Start()
		s.StandAndRead(s.B)
	}, Catches: []string{"watermark spares the hearing"}},

	stage.Story{Name: "the other voter of a bid among three is killed before its sync", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		losePromise(s, 2*time.Second, func() {})
	}, Catches: []string{"watermark ignores an early promise", "logged promise isn't made again"}},

	stage.Story{Name: "a voter is killed before its promise is synced, and its voter's record is damaged", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.CutFromOwner()
		s.Drop(s.Owner, s.B)
		free := s.Once(s.B.StallDisk())
		s.BidWith(s.Put())
		s.Pass(200 * ms)
		s.B.CrashKeeping(0)
		free()
		key := keyspace.Voter.Key(s.G.String())
		record, _ := s.B.Disk.Get(key)
		s.B.Disk.Keys.Set(string(key), record[:len(record)/2])
		s.B.OldDisk = true
		s.B.Start()
		s.Heal()
		s.MustWriteAt(s.A, sim.ProgressWithin)
	}},

	stage.Story{Name: "a process is killed as it takes over from a dead owner", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.CutFromOwner()
		s.Owner.Crash()
		killed := sim.Pick(s.Rand, s.A, s.B)
		free := s.Once(killed.StallDisk())
		s.Begin(s.A, s.Put())
		s.Pass(30 * ms)
		if killed.Watermark.Promised <= killed.Watermark.Synced {
			s.Failf("%s has made no early promise", killed.Name)
		}
		killed.CrashKeeping(0)
		free()
		killed.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}},

	stage.Story{Name: "two disks go back beneath their watermarks, and no node in reach can tell", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetApart()
		s.Remember()
		s.WriteAndGoBack(s.Owner, s.CopyBoth())
		s.StartAndPress(5 * time.Second)
	}},
)
