package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// A minted birth leaves before its owner has synced it, and commits before any stored count is stored.

// bearOnTwo has a minted group commit its first write on the owner and a. The owner then crashes, before either has stored its stored count.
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

var _ = consensusStories.tell(story{"a first voter goes back to before a minted birth, and is called before it hears of that", strict, func(s *stage) {
	before, _ := s.bearOnTwo()
	s.leaveOnly(s.a)
	s.putBack(s.owner, before)
	s.drop(s.b, s.owner, wire.Call)
	s.do(s.b, s.dump())
	s.b.campaign(s.g) // which has the owner's empty voter ask the directory
	s.pass(1500 * ms)
	s.drop(s.owner, s.b, wire.Call)
	s.begin(s.owner, s.put())
	s.pass(2 * time.Second)
}, []string{"later run leads a minted name's first round"}},

	story{"a first voter crashes before it has synced a minted birth that another holds", strict, func(s *stage) {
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

	story{"a minted birth that its owner never synced arrives after the name was born elsewhere", strict, func(s *stage) {
		s.deliverUnsyncedBirth(func() {
			s.b.replaceDisk(newDisk())
			s.b.start()
		})
	}, nil},

	story{"a minted birth that its owner never synced arrives after a drain has had the name born elsewhere", strict, func(s *stage) {
		s.addRegional("r4", "r4", s.b.Metro)
		s.deliverUnsyncedBirth(func() { s.setStanding(member.Draining, s.b) })
		s.heal()
		s.setStanding(member.Active, s.b)
	}, []string{"unsynced birth is taken after a lapse"}},

	story{"a voter goes back to before a minted birth of which no stored count was stored", strict, func(s *stage) {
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

func TestAMintedBirthWhoseFirstVoterIsOutRidesABid(t *testing.T) {
	t.Parallel()
	s := story{kind: strict, play: func(s *stage) {
		s.spareOn(s.owner, s.a, s.d)
		s.pass(time.Second)
		s.owner.crash()
		s.within(progressWithin, func() bool { return slices.Contains(s.a.status().Down, s.owner.Name) })
		s.drop(s.a, s.d, wire.Update) // so that only a prepare can carry the write
		s.stranger().must(s.put(), s.a, time.Second)
	}}
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := s.take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

// deliverUnsyncedBirth holds back a birth that its owner forgets, until b has left and the name is born elsewhere.
func (s *stage) deliverUnsyncedBirth(leave func()) {
	s.spareOnThree()
	s.pass(time.Second)
	free := s.once(s.owner.stallDisk())
	s.drop(s.owner, s.b, wire.Update)
	deliver := s.delay(s.owner, s.a, wire.Update, func() { s.begin(s.owner, s.put()) })
	s.owner.crashKeeping(0)
	free()
	unheard := s.drop(s.owner, s.a) // or it would refuse the frames of that run
	s.owner.start()
	s.pass(3 * time.Second)
	leave()
	s.pass(5 * time.Second)
	s.drop(s.c, s.a, wire.Update)
	s.drop(s.c, s.owner, wire.Update)
	s.do(s.c, s.put())
	unheard()
	deliver()
	s.pass(10 * ms)
	s.standAndRead(s.a)
}
