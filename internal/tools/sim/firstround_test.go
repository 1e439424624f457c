package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// A minted birth leaves before its owner has synced it, and commits before any testimony is stored.

// bearOnTwo has a minted group commit its first write on the owner and a. The owner then crashes, before either has stored its testimony.
func (s *stage) bearOnTwo() (ownerBefore, aBefore *disk) {
	s.spareOnThree()
	s.pass(time.Second)
	ownerBefore, aBefore = s.owner.disk.afterCrash(0), s.a.disk.afterCrash(0)
	s.hush(s.owner, s.a)
	s.drop(s.owner, s.b, wire.Update)
	saved := false
	deliver := s.delay(s.a, s.owner, wire.Ack, func() {
		s.stranger().attempt(s.put(), s.owner, time.Second, func(reply call.Reply) { saved = reply.Err == nil })
	})
	s.drop(s.owner, s.a)
	s.pass(10 * ms)
	s.once(s.owner.stallDisk())
	deliver()
	if s.pass(10 * ms); !saved {
		s.failf("the birth waits for a second sync")
	}
	s.owner.crashKeeping(0)
	return ownerBefore, aBefore
}

var _ = tell(story{"a first seat goes back to before a minted birth, and is called before it hears of that", strict, func(s *stage) {
	before, _ := s.bearOnTwo()
	s.leaveOnly(s.a)
	s.putBack(s.owner, before)
	s.drop(s.b, s.owner, wire.Call)
	s.do(s.b, s.dump())
	s.b.campaign(s.g) // which has the owner's empty seat ask the directory
	s.pass(1500 * ms)
	s.drop(s.owner, s.b, wire.Call)
	s.begin(s.owner, s.put())
	s.pass(2 * time.Second)
}, []string{"later run leads a minted name's first round"}},

	story{"a first seat crashes before it has synced a minted birth that another holds", strict, func(s *stage) {
		s.spareOnThree()
		s.pass(time.Second)
		s.drop(s.owner, s.b, wire.Update)
		s.once(s.owner.stallDisk())
		s.begin(s.owner, s.put())
		s.pass(20 * ms)
		s.owner.crashKeeping(0)
		s.leaveOnly(s.a)
		s.owner.start()
		for _, entry := range []*machine{s.owner, s.b, s.owner} {
			s.do(entry, s.put())
		}
		s.leaveOnly(s.owner)
		s.standAndRead(s.a)
	}, nil},

	story{"a voter goes back to before a minted birth of which no testimony was stored", strict, func(s *stage) {
		_, before := s.bearOnTwo()
		s.a.replaceDisk(before)
		s.heal()
		s.hush(s.owner)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.pass(200 * ms)
		s.isolate(s.owner)
		if names, err := s.list(s.c); err == nil && !slices.Contains(names, s.g.Name) {
			s.failf("the list is %q", names)
		}
		s.standAndRead(s.b)
	}, nil},
)
