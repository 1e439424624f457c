package sim

import (
	"testing"
	"time"

	"tagalong/internal/wire"
)

func TestSeedsWithTrustedDisks(t *testing.T) {
	t.Parallel()
	sweep(t, TrustedDisksFrom, *seeds/4)
}

// trustDisks restarts every node with the setting. From then on each crash is a machine's.
func (s *stage) trustDisks() {
	s.trustsDisks, s.keepsMemory = true, false
	for _, m := range s.machines {
		s.restartCleanly(m)
		s.await(progressWithin, s.weakness)
	}
	s.settleOn(s.owner, s.a, s.b)
	s.pass(5 * time.Second) // for the hearings
}

// losePromise crashes b, which has been asked for its promise to a's bid, and leaves it with the owner.
func (s *stage) losePromise(hearing time.Duration, beforeStart func()) {
	s.cutFromOwner()
	s.drop(s.owner, s.b)
	free := s.once(s.b.stallDisk())
	s.drop(s.a, s.b, wire.Update)
	s.bidWith(s.put())
	s.pass(200 * ms)
	s.b.crashKeeping(0)
	s.leaveOnly(s.owner, s.b)
	free()
	beforeStart()
	s.b.start()
	s.pass(hearing)
	for range 3 {
		s.do(s.owner, s.put())
	}
	s.leaveTo(s.a, s.owner)
}

var _ = outagesStories.tell(
	story{"a box dies in a power cut of trusted disks, and the power is cut again", strict, func(s *stage) {
		s.trustDisks()
		for range 2 {
			for _, m := range s.machines {
				m.crashKeeping(0)
			}
			s.pass(20 * time.Second)
			for _, m := range s.machines {
				if m != s.owner {
					m.start()
				}
			}
			s.mustWriteAt(s.c, failOverWithin)
			s.pass(300 * ms)
		}
	}, []string{"trusted disk excuses nobody"}},

	story{"trusted disks are stopped a minute apart beside an outage", strict, func(s *stage) {
		s.trustDisks()
		s.owner.crash()
		s.pass(time.Second)
		s.stopCleanly(s.a)
		s.pass(time.Minute)
		s.stopCleanly(s.b)
		s.a.start()
		s.b.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"trusted node relies on its roll call"}},

	story{"a trusted disk's power is cut before its promise is synced", strict, func(s *stage) {
		s.trustDisks()
		s.losePromise(5*time.Second, func() {})
	}, []string{"trusted node promises early"}},

	story{"a disk is first trusted after a power cut that took its promise", strict, func(s *stage) {
		s.keepsMemory = false
		s.losePromise(5*time.Second, func() { s.trustsDisks = true })
	}, []string{"trust covers a run that made early promises"}},

	story{"a trusted folder is copied back", strict, func(s *stage) {
		s.trustDisks()
		copied := copyOfFolder(s.a.disk.afterCrash(0))
		s.writeWithout(s.b)
		s.leaveOnly(s.a, s.b)
		s.blind = true
		s.putBack(s.a, copied)
		s.pass(4 * time.Second)
		s.standAndRead(s.b)
	}, []string{"copied folder is trusted", "copied folder passes for its original"}},

	story{"a trusted volume goes back beneath its watermark", strict, func(s *stage) {
		s.trustDisks()
		s.remember()
		s.goBackBesideOwner(func() {})
		s.standAndRead(s.b)
	}, []string{"disk behind its watermark passes for its original"}},

	story{"a trusted volume is put back, and its neighbours are slow to be asked", strict, func(s *stage) {
		s.trustDisks()
		s.isolate(s.b)
		copied := s.a.disk.afterCrash(0)
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(time.Second)
		s.a.crash()
		s.leaveOnly(s.owner)
		s.blind = false
		s.a.replaceDisk(copied)
		for _, m := range s.machines {
			if m != s.b {
				s.after(2*time.Second, s.drop(s.a, m, wire.Introduce))
			}
		}
		s.a.start()
		s.standAndRead(s.b)
	}, []string{"trusted disk spares the hearing"}},

	story{"a trusted volume is put back after the peer that saw its restart has lost its disk", strict, func(s *stage) {
		s.trustDisks()
		copied := s.stopCleanly(s.a)
		s.a.start()
		s.pass(2 * time.Second)
		s.loseAttesterAndWrite()
		s.putBack(s.a, copied)
		s.pass(5 * time.Second) // for its hearing
		s.do(s.b, s.put())
	}, []string{"trusted disk needs no attester"}},
)
