package sim

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// remember makes crashes end only the process, from now on.
func (s *stage) remember() {
	s.keepsMemory = true
	s.pass(time.Second)
}

// goBackBesideOwner has a's disk go back to before a write that only the owner shares, and leaves it with b.
func (s *stage) goBackBesideOwner(meanwhile func()) {
	copied := s.a.disk.afterCrash(0)
	s.writeWithout(s.b)
	s.leaveOnly(s.a, s.b)
	s.a.crash()
	meanwhile()
	s.blind = true
	s.putBack(s.a, copied)
	s.pass(4 * time.Second) // for its hearing
}

var _ = outagesStories.tell(
	story{"one of three voters is dead, and the others' processes are killed, twice", strict, func(s *stage) {
		s.remember()
		s.owner.crash()
		s.mustWriteAt(s.c, 2*time.Second)
		for _, m := range []*machine{s.a, s.b, s.a, s.b} {
			s.pass(300 * ms)
			s.restart(m)
			s.mustWriteAt(s.c, failOverWithin)
		}
	}, []string{"watermark excuses nobody"}},

	story{"one of three voters goes out while another is stopped", strict, func(s *stage) {
		s.remember()
		s.stopCleanly(s.a)
		s.owner.crash()
		s.a.start()
		s.mustWriteAt(s.c, 3*time.Second)
	}, nil},

	story{"a disk goes back beneath its watermark", strict, func(s *stage) {
		s.remember()
		s.goBackBesideOwner(func() {})
		s.standAndRead(s.b)
	}, []string{"watermark stands still"}},

	story{"a disk goes back, and its machine is booted", strict, func(s *stage) {
		s.remember()
		s.goBackBesideOwner(func() { s.a.watermark = env.Watermark{} })
		s.standAndRead(s.b)
		s.restart(s.a) // with a watermark, of a run that the owner never vouched for
		s.pass(5 * time.Second)
		s.standAndRead(s.b)
	}, []string{"crash needs no watermark"}},

	story{"a killed node's volume runs on another machine, and then the first starts again", strict, func(s *stage) {
		s.remember()
		s.a.crash()
		left, memory := s.a.disk.afterCrash(0), s.a.watermark
		s.a.watermark = env.Watermark{}
		s.a.start()
		s.pass(time.Second)
		s.writeWithout(s.b)
		s.leaveOnly(s.a, s.b)
		s.a.crash()
		s.a.watermark = memory
		s.putBack(s.a, left)
		s.pass(4 * time.Second)
		s.standAndRead(s.b)
	}, nil},

	story{"a stopped node's machine is put back with its memory", strict, func(s *stage) {
		s.remember()
		copied := s.stopCleanly(s.a)
		memory := s.a.watermark
		s.isolate(s.b)
		s.a.start()
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(time.Second)
		s.a.crash()
		s.leaveOnly(s.owner)
		s.a.watermark, s.blind = memory, false
		s.a.replaceDisk(copied)
		for _, m := range s.machines {
			if m != s.b {
				s.after(2*time.Second, s.drop(s.a, m, wire.Introduce))
			}
		}
		s.a.start()
		s.standAndRead(s.b)
	}, []string{"watermark spares the hearing"}},

	story{"the other voter of a bid among three is killed before its sync", strict, func(s *stage) {
		s.remember()
		s.losePromise(2*time.Second, func() {})
	}, []string{"watermark ignores an early promise", "logged promise isn't made again"}},

	story{"a voter is killed before its promise is synced, and its voter's record is damaged", strict, func(s *stage) {
		s.remember()
		s.cutFromOwner()
		s.drop(s.owner, s.b)
		free := s.once(s.b.stallDisk())
		s.bidWith(s.put())
		s.pass(200 * ms)
		s.b.crashKeeping(0)
		free()
		key := keyspace.Voter.Key(s.g.String())
		record, _ := s.b.disk.Get(key)
		s.b.disk.keys.Set(string(key), record[:len(record)/2])
		s.b.oldDisk = true
		s.b.start()
		s.heal()
		s.mustWriteAt(s.a, progressWithin)
	}, nil},

	story{"a process is killed as it takes over from a dead owner", strict, func(s *stage) {
		s.remember()
		s.cutFromOwner()
		s.owner.crash()
		killed := pick(s.rand, s.a, s.b)
		free := s.once(killed.stallDisk())
		s.begin(s.a, s.put())
		s.pass(30 * ms)
		if killed.watermark.Promised <= killed.watermark.Synced {
			s.failf("%s has made no early promise", killed.Name)
		}
		killed.crashKeeping(0)
		free()
		killed.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, nil},

	story{"two disks go back beneath their watermarks, and no node in reach can tell", strict, func(s *stage) {
		s.setApart()
		s.remember()
		s.writeAndGoBack(s.owner, s.copyBoth())
		s.startAndPress(5 * time.Second)
	}, nil},
)
