package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = disksStories.tell([]story{
	{"a read enters at an old disk, which still follows a deposed owner", strict, func(s *stage) {
		s.do(s.owner, s.put())
		s.pass(300 * ms)
		copied := s.b.disk.afterCrash(0)
		deposeUnawares(s)
		s.drop(s.a, s.b)
		s.b.replaceDisk(copied)
		s.b.start()
		s.pass(100 * ms)
		s.do(s.b, s.dump())
	}, []string{"old disk assents"}},

	{"one of two holders of a write loses its disk, and the other is down", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		s.do(s.owner, s.put())
		s.owner.crash()
		s.drop(anyone, s.b, wire.Changes)
		s.a.replaceDisk(pick(s.rand, copied, newDisk()))
		s.a.start()
		s.pass(200 * ms)
		s.b.campaign(s.g)
		s.do(s.b, s.dump())
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.drop(anyone, s.owner, wire.Prepare)
		s.owner.start()
		s.pass(time.Second)
		loseOwner(s)
	}, []string{"vote without the other voters' word", "wiped voter votes"}},

	{"a learner takes over, and then a voter's disk goes back", strict, func(s *stage) {
		s.drop(s.c, s.owner, wire.Ack)
		s.voter(s.g, s.owner, s.c, s.b)
		s.pass(500 * ms)
		copied := s.a.disk.afterCrash(0)
		back := s.isolate(s.owner)
		s.drop(s.c, anyone, wire.Handoff)
		s.c.campaign(s.g)
		s.begin(s.c, s.put())
		s.pass(300 * ms)
		s.isolate(s.c)
		s.drop(s.b, s.owner)
		s.drop(s.b, s.a, wire.Prepare)
		s.a.replaceDisk(copied)
		s.a.start()
		back()
		s.pass(2 * time.Second)
		s.do(s.owner, s.dump())
	}, []string{"learner takes over"}},

	{"a joint config reaches only its new voter, which takes over, and then a voter's disk goes back", strict, func(s *stage) {
		joiner, copied := s.byName["r1"], s.a.disk.afterCrash(0)
		s.drop(s.owner, s.a, wire.Update)
		s.drop(anyone, s.b, wire.Update, wire.Prepare, wire.Release, wire.Nudge)
		s.voter(s.g, s.owner, s.a, joiner)
		s.pass(600 * ms)
		s.drop(joiner, anyone, wire.Handoff)
		joiner.campaign(s.g)
		s.begin(joiner, s.put())
		s.pass(300 * ms)
		s.isolate(joiner)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare, wire.Promise)
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(100 * ms)
		s.b.campaign(s.g)
		s.do(s.b, s.dump())
	}, []string{"new voter gets a joint config first"}},

	{"a voter that is being dropped takes over and stays, and a disk goes back to before it joined", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		deaf := s.drop(s.a, s.owner, wire.Ack)
		s.voter(s.g, s.owner, s.a, s.b, s.c, s.d)
		s.pass(1500 * ms)
		s.voter(s.g, s.owner, s.a, s.b)
		s.within(3*time.Second, func() bool { return len(s.owner.disk.voterOf(s.g.Group).Header.Config.AllVoters()) == 3 })
		back := s.isolate(s.owner)
		s.c.campaign(s.g)
		s.begin(s.c, s.put())
		s.pass(50 * ms)
		s.isolate(s.c)
		s.isolate(s.d)
		s.drop(s.b, anyone, wire.Prepare, wire.Nudge)
		if s.chance(0.5) { // the owner doesn't learn that it was deposed
			s.drop(s.b, s.owner)
		}
		s.a.replaceDisk(copied)
		s.a.start()
		deaf()
		back()
		s.pass(2 * time.Second)
		s.do(s.owner, s.dump())
		s.do(s.owner, s.dump())
	}, []string{"dropped voter isn't asked", "bid hides the dropped voters"}},

	{"a disk goes back to before it met its group's owner, and another is lost as soon as all looks well", strict, func(s *stage) {
		owner, old := s.annex("north-"), s.annex("south-")
		copied := old.disk.afterCrash(0)
		s.settleOn(owner, old, s.b)
		s.pass(6 * time.Second) // for new nodes to stop measuring, and the group to fall silent
		old.replaceDisk(copied)
		old.start()
		s.await(repairWithin, s.weakness)
		pick(s.rand, owner, s.b).replaceDisk(newDisk())
	}, []string{"forgotten peer stays silent"}},

	{"the owner crashes before it has stored its counts, and the voter's disk goes back", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		deliver := s.delay(s.a, s.owner, wire.Ack, func() { s.begin(s.owner, s.put()) })
		free := s.once(s.owner.stallDisk())
		deliver()
		s.pass(10 * ms)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		noted := s.drop(s.owner, s.a, wire.Note)
		s.restart(s.owner)
		free()
		s.pass(pick(s.rand, 0, 50*ms))
		noted()
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(200 * ms)
		loseOwner(s)
	}, []string{"owner keeps no unconfirmed write", "only the first lane's owners keep unconfirmed writes", "unconfirmed writes lapse without a stored count", "candidate below its floor counts itself"}},

	{"a write that has waited long is acknowledged, the owner crashes, and the voter's disk goes back", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		deliver := s.hold(s.a, s.owner, wire.Ack)
		s.begin(s.owner, s.put())
		s.pass(300 * ms)
		other := s.stranger()
		other.attempt(other.invent(s.addGroup("kv", call.Strict), true), s.owner, time.Second, func(call.Reply) {}) // a sync, which ends the claims
		s.pass(100 * ms)
		free := s.once(s.owner.stallDisk())
		deliver()
		s.pass(10 * ms)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.restart(s.owner)
		free()
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(200 * ms)
		loseOwner(s)
	}, []string{"commit before the counts are stored"}},

	{"the owner's disk goes back to just before a write that one other voter holds", strict, func(s *stage) {
		copied := s.owner.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		s.do(s.owner, s.put())
		s.drop(s.a, anyone, wire.Update, wire.Prepare, wire.Promise)
		s.owner.replaceDisk(copied)
		s.owner.start()
		s.pass(100 * ms)
		s.isolate(s.a)
		s.b.campaign(s.g)
		s.pass(500 * ms)
		s.do(s.b, s.dump())
	}, []string{"follower keeps no unconfirmed write", "only the first lane honours unconfirmed writes", "voter promises below its floor"}},

	{"a far entry counts a vote that the owner never hears of, and the voter's disk goes back", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		s.drop(s.a, s.owner, wire.Ack)
		s.stranger().must(s.put(), s.byName["r1"], time.Second)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.pass(300 * ms)
		if s.do(s.owner, s.put()); s.chance(0.5) { // a sync, which ends the claims on writes in flight
			s.restart(s.owner)
		}
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(200 * ms)
		loseOwner(s)
	}, []string{"owner keeps no short-cut write", "only the first lane's short-cut writes are told", "short-cut write isn't stored"}},

	{"a read's vote is cast after a later write, the voter's disk goes back, and the read is repeated", strict, func(s *stage) {
		far, copied := s.byName["r1"], s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		s.drop(s.a, s.owner, wire.Ack)
		// Few repeats take the short cut again. One does if the entry finds a voter down that it didn't know to be the owner.
		s.drop(anyone, far, wire.Hint)
		deliver := s.delay(s.owner, s.a, wire.Update, func() { s.begin(far, s.dump()) })
		offer, repeat := s.drop(s.owner, far), s.hold(far, anyone, wire.Call)
		s.begin(s.owner, s.put()) // takes no short cut, and so keeps no short-cut write
		s.pass(10 * ms)
		deliver()
		s.pass(20 * ms)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(300 * ms)
		offer()
		repeat()
		s.pass(50*ms + s.upTo(150*ms)) // since the entry's verdict, and so its repeat, comes with its next probe
		loseOwner(s)
	}, []string{"vote names the latest position"}},

	{"both followers take a floor, and its holder's disk goes back unnoticed", strict, func(s *stage) {
		copied := s.owner.disk.afterCrash(0)
		s.drop(s.owner, anyone, wire.Update, wire.Note)
		s.stranger().attempt(s.put(), s.byName["r1"], 50*ms, func(call.Reply) {})
		s.pass(20 * ms)
		s.restart(s.a)
		s.restart(s.b)
		s.pass(60 * ms)
		s.owner.replaceDisk(copied)
	}, []string{"floor outlasts its holder's write"}},

	{"a short-cut write is handed over unsynced and lost in a crash, after it has replaced an earlier one", strict, func(s *stage) {
		far, copied := s.byName["r1"], s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		s.drop(s.a, s.owner, wire.Ack)
		s.stranger().must(s.put(), far, time.Second)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		vouch := s.drop(s.owner, s.a, wire.Vouch) // a repeated vouch waits for no sync
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(50 * ms)
		free := s.once(s.owner.stallDisk())
		s.stranger().attempt(s.put(), far, 50*ms, func(call.Reply) {})
		s.pass(20 * ms)
		note := s.hold(s.a, s.owner, wire.Note)
		vouch()
		s.pass(100 * ms)
		s.drop(s.owner, s.a, wire.Vouch) // another would bring the earlier pledge back
		s.restart(s.owner)
		free()
		s.pass(50 * ms)
		note()
		for range 20 {
			s.pass(100 * ms)
			s.a.campaign(s.g)
		}
		loseOwner(s)
	}, []string{"floor falls below its holder"}},

	{"the root's other voters miss a write and restart, and its owner's disk is lost", strict, func(s *stage) {
		regionals := []*machine{s.byName["r1"], s.byName["r2"], s.byName["r3"]}
		for _, m := range regionals {
			s.drop(anyone, m, wire.Update)
		}
		s.b.process.post(func() { s.b.process.node.SetSetting("x", []byte("y"), func(*call.Error) {}) })
		s.pass(50 * ms)
		for _, m := range regionals {
			s.restart(m)
		}
		s.pass(50 * ms)
		pick(s.rand, regionals...).replaceDisk(newDisk())
	}, []string{"root keeps unconfirmed writes"}},

	{"a group is born again, under a lower ballot than its voters' floors", strict, func(s *stage) {
		copied := s.c.disk.afterCrash(0)
		s.g = s.addGroup("kv", call.Strict)
		speak := s.drop(s.c, anyone, wire.Update, wire.Prepare, wire.Note)
		s.begin(s.c, s.put())
		s.pass(100 * ms)
		s.restart(s.c)
		for _, m := range s.machines {
			if s.pass(30 * ms); m != s.c {
				s.restart(m)
			}
		}
		s.pass(100 * ms)
		s.c.replaceDisk(copied)
		speak()
		s.c.start()
		s.pass(500 * ms)
		s.do(s.c, s.put())
	}, []string{"floor is no promise"}},

	{"a vote arrives after its disk has gone back and been vouched for", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b, wire.Update)
		deliver := s.delay(s.a, s.owner, wire.Ack, func() { s.begin(s.owner, s.put()) })
		s.drop(s.owner, s.a, wire.Update)
		s.a.replaceDisk(copied)
		s.a.start()
		s.pass(30 * ms)
		deliver()
		s.pass(10 * ms)
		loseOwner(s)
	}, []string{"vote of an earlier run counts late"}},
}...)
