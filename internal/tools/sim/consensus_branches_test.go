package sim

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

var _ = consensusStories.tell(
	story{"a voter is left with the end of a move that the group has since turned back from", strict, func(s *stage) {
		config := func(m *machine) uint64 { return m.disk.voterOf(s.g.Group).Header.Config.Number }
		s.remember()
		last := config(s.owner) + 2
		s.voter(s.g, s.a, s.c, s.d)
		s.within(3*time.Second, func() bool { return config(s.a) == last })
		back := s.isolate(s.a)
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(2 * time.Second)
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b)
		back()
		s.restart(s.a)
		s.pass(5 * time.Second)
		s.a.campaign(s.g)
		s.pass(time.Second)
		s.heal()
		s.pass(time.Second)
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
	}, nil},

	story{"a voter that is behind keeps being evicted, and the nearest that is ahead reaches no quorum", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.memoryBytes = 1
		s.restart(s.a)
		s.pass(2 * time.Second)
		behind := s.drop(s.owner, s.a, wire.Update)
		s.do(s.owner, s.put())
		s.pass(time.Second)
		s.isolate(s.owner)
		behind()
		for _, m := range []*machine{s.c, s.b} {
			s.drop(s.d, m)
			s.drop(m, s.d)
		}
		unasked := s.drop(s.d, s.a, wire.Prepare)
		s.d.campaign(s.g) // so that it knows whom it can't reach, and doesn't stand again
		s.pass(time.Second)
		unasked()
		s.mustWriteAt(s.a, failOverWithin)
	}, []string{"evicted voter always asks the nearest", "voter waits for a ballot below its own"}},

	story{"a birth is held up until one of its disks has been lost and repaired", strict, func(s *stage) {
		s.g = s.addGroup(strict.function, strict.level)
		// Its shard must exist, and the entry know the way there.
		sibling := s.g.Group
		for i := 0; i == 0 || directory.Parent(state.GroupOf(sibling)) != directory.Parent(state.GroupOf(s.g.Group)); i++ {
			sibling.Name = strconv.Itoa(i)
		}
		s.callAt(s.c, call.Request{Group: sibling, Method: "put", Argument: encode(s.put().arg), ID: s.timedID(0)})
		birth := link(s.c, anyone, true, []wire.Kind{wire.Consultation, wire.Call})
		late := s.once(s.sever(birth))
		s.begin(s.c, s.put())
		s.pass(200 * ms)
		birth.blocks = func(_, _ *machine) bool { return false }
		s.restart(s.c)
		s.d.replaceDisk(newDisk())
		s.d.start()
		s.pass(time.Second)
		s.await(repairWithin, s.weakness)
		late()
		s.pass(time.Second)
		s.await(repairWithin, s.weakness)
		s.isolate(s.c, s.a) // two of its five
		s.mustWriteAt(s.b, failOverWithin)
	}, []string{"late birth names a lost disk"}},
)
