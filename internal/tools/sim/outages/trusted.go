package outages

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// trustDisks restarts every node with the setting. From then on each crash is a machine's.
func trustDisks(s *stage.Stage) {
	s.TrustsDisks, s.KeepsMemory = true, false
	for _, m := range s.Machines {
		s.RestartCleanly(m)
		s.Await(sim.ProgressWithin, s.Weakness)
	}
	s.SettleOn(s.Owner, s.A, s.B)
	s.Pass(5 * time.Second) // for the hearings
}

// losePromise crashes b, which has been asked for its promise to a's bid, and leaves it with the owner.
func losePromise(s *stage.Stage, hearing time.Duration, beforeStart func()) {
	s.CutFromOwner()
	s.Drop(s.Owner, s.B)
	free := s.Once(s.B.StallDisk())
	s.Drop(s.A, s.B, wire.Update)
	s.BidWith(s.Put())
	s.Pass(200 * ms)
	s.B.CrashKeeping(0)
	s.LeaveOnly(s.Owner, s.B)
	free()
	beforeStart()
	s.B.Start()
	s.Pass(hearing)
	for range 3 {
		s.Do(s.Owner, s.Put())
	}
	s.LeaveTo(s.A, s.Owner)
}

var _ = Stories.Tell(
	stage.Story{Name: "a box dies in a power cut of trusted disks, and the power is cut again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		for range 2 {
			for _, m := range s.Machines {
				m.CrashKeeping(0)
			}
			s.Pass(20 * time.Second)
			for _, m := range s.Machines {
				if m != s.Owner {
					m.Start()
				}
			}
			s.MustWriteAt(s.C, sim.FailOverWithin)
			s.Pass(300 * ms)
		}
	}, Catches: []string{"trusted disk excuses nobody"}},

	stage.Story{Name: "trusted disks are stopped a minute apart beside an outage", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		s.Owner.Crash()
		s.Pass(time.Second)
		s.StopCleanly(s.A)
		s.Pass(time.Minute)
		s.StopCleanly(s.B)
		s.A.Start()
		s.B.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"trusted node relies on its roll call"}},

	stage.Story{Name: "a trusted disk's power is cut before its promise is synced", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		losePromise(s, 5*time.Second, func() {})
	}, Catches: []string{"trusted node promises early"}},

	stage.Story{Name: "a disk is first trusted after a power cut that took its promise", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		losePromise(s, 5*time.Second, func() { s.TrustsDisks = true })
	}, Catches: []string{"trust covers a run that made early promises"}},

	stage.Story{Name: "a trusted folder is copied back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		copied := stage.CopyOfFolder(s.A.Disk.AfterCrash(0))
		s.WriteWithout(s.B)
		s.LeaveOnly(s.A, s.B)
		s.Blind = true
		s.PutBack(s.A, copied)
		s.Pass(4 * time.Second)
		s.StandAndRead(s.B)
	}, Catches: []string{"copied folder is trusted", "copied folder passes for its original"}},

	stage.Story{Name: "a trusted volume goes back beneath its watermark", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		s.Remember()
		goBackBesideOwner(s, func() {})
		s.StandAndRead(s.B)
	}, Catches: []string{"disk behind its watermark passes for its original"}},

	stage.Story{Name: "a trusted volume is put back, and its neighbours are slow to be asked", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		s.Isolate(s.B)
		copied := s.A.Disk.AfterCrash(0)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Pass(time.Second)
		s.A.Crash()
		s.LeaveOnly(s.Owner)
		s.Blind = false
		s.A.ReplaceDisk(copied)
		for _, m := range s.Machines {
			if m != s.B {
				s.After(2*time.Second, s.Drop(s.A, m, wire.Introduce))
			}
		}
		s.A.Start()
		s.StandAndRead(s.B)
	}, Catches: []string{"trusted disk spares the hearing"}},

	stage.Story{Name: "a trusted volume is put back after the peer that saw its restart has lost its disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		trustDisks(s)
		copied := s.StopCleanly(s.A)
		s.A.Start()
		s.Pass(2 * time.Second)
		loseAttesterAndWrite(s)
		s.PutBack(s.A, copied)
		s.Pass(5 * time.Second) // for its hearing
		s.Do(s.B, s.Put())
	}, Catches: []string{"trusted disk needs no attester"}},
)
