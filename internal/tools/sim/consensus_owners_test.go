package sim

import (
	"time"

	"tagalong/internal/wire"
)

var _ = consensusStories.tell([]story{
	{"power fails everywhere just after replies from slow disks", strict, func(s *stage) {
		s.syncTime = 40 * ms
		s.after(300*ms, s.owner.stallDisk())
		for range 4 {
			s.begin(s.owner, s.put())
			s.pass(s.upTo(30 * ms))
			s.begin(s.owner, s.dump())
			s.do(s.c, s.put())
			for _, m := range s.machines {
				m.crashKeeping(0)
			}
			s.heal()
			s.await(progressWithin, s.weakness)
		}
	}, []string{"ack before sync", "owner counts its unsynced copy"}},

	{"the owner is heard but can't hear, then the reverse, then reaches only edges", strict, func(s *stage) {
		for _, cut := range []func(){
			func() { s.drop(anyone, s.owner) },
			func() { s.drop(s.owner, anyone) },
			func() {
				s.settleOn(s.owner, s.byName["r2"], s.b)
				for _, name := range []string{"r1", "r2", "r3"} {
					s.drop(s.owner, s.byName[name])
					s.drop(s.byName[name], s.owner)
				}
			},
		} {
			cut()
			s.stranger().must(s.put(), s.c, failOverWithin)
			s.heal()
			s.pass(2 * time.Second)
			s.settleOn(s.owner, s.a, s.b)
		}
	}, nil},

	{"answers to an old read reach a deposed owner", strict, func(s *stage) {
		deliver := s.hold(anyone, s.owner, wire.Ack)
		s.begin(s.owner, s.dump())
		s.pass(20 * ms)
		s.drop(anyone, s.owner, wire.Update, wire.Prepare)
		s.drop(s.owner, anyone, wire.Update)
		s.a.campaign(s.g)
		s.pass(20 * ms)
		s.do(s.a, s.put())
		s.begin(s.owner, s.dump())
		s.pass(5 * ms)
		deliver()
		s.pass(100 * ms)
	}, []string{"late answer confirms a later read", "read shares a confirmation in flight"}},

	{"a voter repeats a read to an owner that doesn't know it is deposed", strict, func(s *stage) {
		deposeUnawares(s)
		s.drop(s.b, s.a, wire.Call)
		s.do(s.b, s.dump())
	}, []string{"assent to another owner counts"}},

	{"an answer to an owner's last run reaches its next", strict, func(s *stage) {
		deliver := s.delay(s.a, s.owner, wire.Ack, func() { s.begin(s.owner, s.dump()) })
		s.drop(anyone, s.owner, wire.Update, wire.Prepare)
		s.drop(s.owner, anyone, wire.Update, wire.Prepare)
		s.restart(s.owner)
		s.a.campaign(s.g)
		s.pass(50 * ms)
		s.do(s.a, s.put())
		s.begin(s.owner, s.dump())
		s.pass(5 * ms)
		deliver()
		s.pass(100 * ms)
	}, []string{"ballot survives a restart"}},

	{"a voter promises, crashes and hears from the old owner", strict, func(s *stage) {
		s.drop(s.a, s.owner, wire.Prepare, wire.Update)
		s.drop(s.owner, s.a, wire.Update)
		speak := s.drop(s.a, s.b, wire.Update)
		free := s.once(s.b.stallDisk())
		s.a.campaign(s.g)
		s.pass(20 * ms)
		s.restart(s.b)
		free()
		s.do(s.owner, s.put())
		speak()
		loseOwner(s)
	}, []string{"promise before sync"}},

	{"a winner crashes before its own promise is durable", strict, func(s *stage) {
		s.drop(s.a, s.owner, wire.Prepare, wire.Update)
		s.drop(s.owner, s.b, wire.Update)
		free := s.once(s.a.stallDisk())
		s.a.campaign(s.g)
		s.pass(30 * ms)
		s.restart(s.a)
		free()
		s.do(s.owner, s.put())
		loseOwner(s)
	}, []string{"lead before the own promise is synced"}},

	{"a deposed owner returns with more writes than its heir", strict, func(s *stage) {
		back := s.isolate(s.owner)
		for range 1 + s.rand.IntN(4) {
			s.begin(s.owner, s.put())
			s.pass(5 * ms)
		}
		s.pass(3 * time.Second)
		s.do(s.a, s.put())
		s.drop(s.a, s.b, wire.Update)
		s.begin(s.a, s.put())
		back()
		s.pass(time.Second)
		s.do(s.a, s.put())
		s.isolate(s.a)
		s.pass(500 * ms)
		s.do(s.owner, s.dump())
	}, []string{"count another ballot's position", "delta ignores the ballot"}},

	{"a snapshot arrives after the writes that followed it", strict, func(s *stage) {
		catchUp := s.drop(s.owner, s.a, wire.Update)
		s.do(s.owner, s.put())
		s.drop(s.owner, s.b, wire.Update, wire.Prepare)
		s.restart(s.owner)
		s.pass(100 * ms)
		catchUp()
		deliver := s.delay(s.owner, s.a, wire.Update, func() {
			s.owner.campaign(s.g) // a bid would carry the snapshot itself
			s.begin(s.owner, s.dump())
		})
		s.do(s.owner, s.put())
		deliver()
		s.pass(2 * ms)
		loseOwner(s)
	}, []string{"snapshot over a higher position"}},

	{"a handoff arrives after its target has promised to another", strict, func(s *stage) {
		// A handoff to the first in succession travels alone, with no write to change the order.
		s.a.campaign(s.g)
		s.pass(200 * ms)
		s.owner, s.a = s.a, s.owner
		s.drop(anyone, s.a, wire.Call, wire.Nudge)
		deliver := s.delay(s.owner, s.a, wire.Handoff, func() { s.voter(s.g, s.a, s.owner, s.b) })
		s.drop(s.b, s.owner, wire.Prepare, wire.Update)
		speak := s.drop(s.b, s.a, wire.Update)
		s.drop(s.a, s.b, wire.Update, wire.Prepare)
		s.pass(50 * ms)
		s.b.campaign(s.g)
		s.pass(50 * ms)
		deliver()
		s.pass(5 * ms)
		s.do(s.a, s.put())
		speak()
		s.do(s.b, s.dump())
	}, []string{"handoff below the promise"}},

	{"a handoff races a takeover of the same round", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		speak := s.drop(s.b, anyone, wire.Prepare)
		s.b.campaign(s.g)
		s.a.campaign(s.g)
		s.pass(60 * ms)
		s.drop(anyone, s.c, wire.Call)
		deliver := s.delay(s.a, s.c, wire.Handoff, func() { s.voter(s.g, s.c, s.a, s.b, s.owner, s.d) })
		s.pass(30 * ms)
		for _, m := range []*machine{s.a, s.c} {
			s.drop(s.b, m, wire.Prepare, wire.Update)
		}
		speak()
		s.pass(150 * ms)
		s.do(s.b, s.put())
		deliver()
		s.pass(5 * ms)
		s.do(s.c, s.dump())
	}, []string{"hop outranks run"}},

	{"a handoff reaches a voter that has lost sight of its fellows", strict, func(s *stage) {
		r2 := s.byName["r2"]
		deliver := s.delay(s.owner, s.c, wire.Handoff, func() { s.voter(s.g, s.c, s.d, r2) })
		for _, m := range []*machine{s.d, r2} {
			s.drop(s.c, m)
			s.drop(m, s.c)
		}
		s.pass(s.upTo(2 * time.Second))
		if s.chance(0.5) {
			deliver()
		}
		s.stranger().must(s.put(), pick(s.rand, s.a, s.b, s.d), failOverWithin)
	}, nil},

	{"a learner that is behind loses its bid, and only then hears that it has taken a promise", strict, func(s *stage) {
		s.drop(s.c, s.owner, wire.Ack)
		s.voter(s.g, s.owner, s.c, s.b)
		s.pass(500 * ms)
		s.drop(anyone, s.c, wire.Update)
		s.drop(anyone, s.b, wire.Update)
		s.drop(s.a, s.b, wire.Prepare)
		s.a.campaign(s.g)
		s.do(s.a, s.put())
		unheard := s.drop(s.c, s.b, wire.Prepare)
		s.c.campaign(s.g) // so that its next ballot is above the owner's
		s.pass(400 * ms)
		unheard()
		promised, nudges := s.hold(s.b, s.c, wire.Promise), link(s.c, anyone, true, []wire.Kind{wire.Nudge})
		s.once(s.sever(nudges))
		s.c.campaign(s.g)
		s.pass(20 * ms)
		promised()
		if s.pass(50 * ms); len(nudges.held) == 0 {
			s.failf("stuck: %s waits for the learner, which has asked no other voter to take over", s.b.Name)
		}
	}, []string{"late promise is ignored"}},

	{"a far entry's write meets one slow disk", strict, func(s *stage) {
		s.drop(s.owner, s.b, wire.Update)
		s.after(200*ms, pick(s.rand, s.owner, s.a).stallDisk())
		s.do(s.byName["r1"], s.put())
	}, []string{"owner offers before its sync", "vote before sync", "offer needs no votes"}},

	{"an owner that false alarms have made patient is outranked by a voter that is gone", strict, func(s *stage) {
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b, wire.Update)
		s.a.campaign(s.g)
		s.pass(200 * ms)
		s.isolate(s.a)
		s.makePatient(s.owner, s.c, s.d, s.byName["r1"], s.byName["r2"])
		s.stranger().must(s.put(), s.owner, failOverWithin) // it is ahead once it has written, so no other voter can win
	}, []string{"voter defers without a limit"}},
}...)
