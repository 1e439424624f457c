package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = outboxStories.tell(
	story{"an owner's count of failed messages is damaged, and a claim makes it store its voter", posting, func(s *stage) {
		s.write(s.g.Group, "send", argument{Player: early.Function, Key: early.Name})
		s.awaitFailed(1)
		free := s.once(s.owner.stallDisk())
		s.begin(s.owner, s.stranger().invent(s.g, true))
		s.pass(50 * ms)
		s.owner.crashKeeping(0)
		free()
		damaged := s.owner.disk.voterOf(s.g.Group).Slot
		s.owner.disk.keys.Set(string(slotPrefix(damaged))+"l", []byte{0xff})
		s.owner.start()
		s.awaitCopiedAgain(s.owner, damaged)
		s.deployLater()
		s.awaitGot(early, 1, progressWithin)
	}, []string{"damaged keys are read"}},

	story{"an owner's failed message is damaged, and it looks for what a deploy may have mended", posting, func(s *stage) {
		s.write(s.g.Group, "send", argument{Player: early.Function, Key: early.Name})
		s.awaitFailed(1)
		s.pass(time.Second)
		s.owner.crash()
		for _, key := range s.owner.disk.keysUnder(slotPrefix(s.owner.disk.voterOf(s.g.Group).Slot)) {
			s.owner.disk.keys.Set(key, []byte{0xff})
		}
		s.owner.oldDisk = true
		unasked := s.drop(s.owner, anyone, wire.Inquiry)
		s.owner.start()
		s.pass(3 * time.Second)
		unasked()
		s.awaitMended()
		s.deployLater()
		s.awaitGot(early, 1, progressWithin)
	}, []string{"damaged keys are searched"}},
)

var _ = outboxStories.tell(story{"a voter's lineage is damaged, and a causal write would have it bid", causal, func(s *stage) {
	g := s.farAt(s.c)
	earlier := g.callWith("", s.owner, "count", countN, "").Session
	s.mustWork(g.restore(g.export()))
	s.pass(time.Second)
	m := s.a
	m.crash()
	for _, key := range m.disk.keysUnder(slotPrefix(m.disk.voterOf(g.Group).Slot)) {
		m.disk.keys.Set(key, []byte{0xff})
	}
	m.oldDisk = true
	unasked := s.drop(m, anyone, wire.Inquiry)
	m.start()
	s.pass(2 * time.Second)
	back := s.isolate(s.owner)
	for range 50 {
		write := invoking(g.Group, "put", putting("k", "v"), s.timedID(0))
		write.Session = earlier + "," + earlier // which only the lineage can judge
		s.send(m, write, func(call.Reply) {})
		s.pass(20 * ms)
	}
	unasked()
	back()
	s.pass(5 * time.Second)
	s.mustWork(g.callWith("", s.owner, "put", putting("k", "w"), "").Err)
}, []string{"damaged keys are read for a bid"}})
