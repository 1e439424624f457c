package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/history"
	"tagalong/internal/wire"
)

func TestStories(t *testing.T) {
	t.Parallel()
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= *takes; seed++ {
				told := story{kind: s.kind, play: func(st *stage) {
					st.unmarked = seed%3 == 0 // as over plain HTTP
					s.play(st)
				}}
				if failure := told.take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}

var (
	strict  = groupKind{"kv", call.Strict}
	bounded = groupKind{"kv", call.Bounded}
	causal  = groupKind{"kv", call.Causal}
	posting = groupKind{"post", call.Strict}
)

// loseOwner cuts the owner off, and reads from whoever is left.
func loseOwner(s *stage) {
	s.isolate(s.owner)
	s.pass(500 * ms)
	s.do(s.b, s.dump())
}

func copyLargeGroup(s *stage) {
	s.keys, s.valueBytes = 16, 64<<10
	for range s.keys {
		r := s.put()
		r.arg.Value = new(strings.Repeat("x", s.valueBytes))
		s.do(s.owner, r)
	}
	s.mustServeLocally(s.g, s.c)
}

// tell adds the stories of another file.
func tell(more ...story) int {
	stories = append(stories, more...)
	return len(stories)
}

var stories = []story{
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

	{"a new voter takes over in a joint config that the old voters never saw", strict, func(s *stage) {
		for _, m := range []*machine{s.a, s.b} {
			s.drop(anyone, m, wire.Update)
		}
		s.voter(s.g, s.c, s.d, s.byName["r2"])
		s.pass(400 * ms) // for the learners to catch up, and be sent the joint config
		s.c.campaign(s.g)
		s.pass(100 * ms)
		s.do(s.c, s.put())
		s.heal()
		s.isolate(s.a, s.b)
		s.a.campaign(s.g)
		s.do(s.a, s.dump())
	}, nil},

	{"an owner restarts in a joint config that the old voters never saw", strict, func(s *stage) {
		for _, m := range []*machine{s.a, s.b} {
			s.drop(anyone, m, wire.Update, wire.Release)
		}
		s.voter(s.g, s.owner, s.d, s.byName["r2"])
		s.pass(600 * ms)
		s.restart(s.owner)
		s.pass(200 * ms)
		s.do(s.owner, s.put())
		s.do(s.owner, s.put())
		s.heal()
		s.isolate(s.a, s.b)
		s.a.campaign(s.g)
		s.do(s.a, s.dump())
	}, []string{"change before the opening write commits"}},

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

	{"a group leaves and returns while a slow write runs", strict, func(s *stage) {
		s.slowCalls, s.slowTime = 1, 3*time.Second
		s.begin(s.owner, s.add(0))
		s.pass(5 * ms)
		s.slowCalls = 0
		s.a.campaign(s.g)
		s.do(s.a, s.add(0))
		s.owner.campaign(s.g)
		s.pass(3 * time.Second)
	}, []string{"slow write outlives its ballot"}},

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

	{"a voter restarts while another is gone for good, and the group moves on without that one", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.d.crash()
		s.restart(s.a)
		s.voter(s.g, s.owner, s.a, s.b)
		s.pass(3 * time.Second)
		s.isolate(pick(s.rand, s.owner, s.b))
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},

	{"all lose power while one follower alone holds a write, and it goes out again within a second", strict, func(s *stage) {
		s.pass(time.Second)
		free, lift := s.once(s.owner.stallDisk()), s.drop(s.owner, s.a, wire.Update)
		s.begin(s.owner, s.put())
		s.pass(150 * ms)
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		free()
		lift()
		for _, m := range s.machines {
			s.after(s.upTo(60*ms), m.start)
		}
		s.pass(70 * ms)
		for range 4 {
			s.begin(pick(s.rand, s.owner, s.a, s.b, s.c), s.put())
			s.pass(s.upTo(60 * ms))
		}
		s.pass(800 * ms)
		s.isolate(s.b)
		s.stranger().must(s.put(), s.owner, 8*time.Second)
	}, []string{"candidate awaits its own answer"}},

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

	{"an owner of five restarts while a voter is gone for good", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.d.crash()
		s.restart(s.owner)
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},

	{"a joint config stays on its owner's disk, and an heir that has only taught the same learner fails", strict, func(s *stage) {
		learner := s.byName["r1"]
		s.drop(s.owner, s.a, wire.Update)
		mute := s.drop(s.owner, s.b, wire.Update)
		s.voter(s.g, s.owner, s.a, learner)
		s.pass(600 * ms)
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b, wire.Update)
		s.a.campaign(s.g)
		s.pass(30 * ms)
		s.voter(s.g, s.a, s.b, learner)
		s.pass(400 * ms)
		s.isolate(s.a)
		mute()
		s.stranger().must(s.put(), s.b, failOverWithin)
	}, []string{"learner outruns the voters"}},

	{"a site loses its disk, and its buddy does as soon as all looks well", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		mute := s.drop(s.c, anyone, wire.Call)
		s.do(s.c, s.put())
		s.c.replaceDisk(newDisk())
		mute()
		holders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
			empty := true
			m.disk.Scan(keyspace.Effect.Start(), keyspace.Effect.End(), func(_, _ []byte) bool { empty = false; return false })
			return empty
		})
		s.c.start()
		s.await(repairWithin, s.weakness)
		holders[0].replaceDisk(newDisk())
	}, []string{"pending writes hide a lost disk"}},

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

	{"the owner crashes before it has stored its stored count, and the voter's disk goes back", strict, func(s *stage) {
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

	{"both followers take a floor, and its claimant's disk goes back unnoticed", strict, func(s *stage) {
		copied := s.owner.disk.afterCrash(0)
		s.drop(s.owner, anyone, wire.Update, wire.Note)
		s.stranger().attempt(s.put(), s.byName["r1"], 50*ms, func(call.Reply) {})
		s.pass(20 * ms)
		s.restart(s.a)
		s.restart(s.b)
		s.pass(60 * ms)
		s.owner.replaceDisk(copied)
	}, []string{"floor outlasts its claimant's write"}},

	{"a pledge is handed over unsynced and lost in a crash, after it has replaced an earlier one", strict, func(s *stage) {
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
	}, []string{"floor falls below its claimant"}},

	{"a far entry's write meets one slow disk", strict, func(s *stage) {
		s.drop(s.owner, s.b, wire.Update)
		s.after(200*ms, pick(s.rand, s.owner, s.a).stallDisk())
		s.do(s.byName["r1"], s.put())
	}, []string{"owner offers before its sync", "vote before sync", "offer needs no votes"}},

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

	{"IDs from the past and the future meet the horizon", strict, func(s *stage) {
		first, slow := s.add(0), s.add(-time.Hour)
		s.do(s.owner, first)
		if s.chance(0.5) {
			s.do(s.owner, s.add(time.Hour))
		}
		s.sleep(9*time.Minute + 45*time.Second)
		if s.chance(0.5) {
			s.do(s.owner, slow)
			defer s.do(s.owner, slow)
		}
		s.sleep(20 * time.Second)
		for _, r := range []*request{s.add(0), s.add(0), first} {
			s.do(s.owner, r)
		}
	}, []string{"forget a young record", "forget an ID from the future", "forgotten ID runs again"}},

	{"a call with no ID enters where the clocks are hours slow", strict, func(s *stage) {
		s.do(s.owner, s.add(0))
		s.sleep(11 * time.Minute)
		s.do(s.owner, s.add(0))
		s.jump(-3 * time.Hour)
		s.pass(5 * time.Second)
		r := s.add(0)
		r.id = ""
		s.stranger().must(r, s.c, failOverWithin)
	}, nil},

	{"a birth is cut short, and then the disks are replaced one by one", strict, func(s *stage) {
		s.g = s.addGroup("kv", call.Strict)
		s.begin(s.c, s.put())
		s.pass(s.upTo(40 * ms))
		s.c.crash()
		s.pass(time.Second)
		s.c.start()
		for _, m := range s.machines {
			s.await(repairWithin, s.weakness)
			s.pass(time.Second)
			s.await(repairWithin, s.weakness)
			m.replaceDisk(newDisk())
			m.start()
		}
	}, []string{"repair overlooks unborn groups"}},

	{"an ID is minted and forgotten while the clocks are hours fast", strict, func(s *stage) {
		s.jump(3 * time.Hour)
		s.pass(5 * time.Second)
		for range 2 {
			r := s.add(0)
			r.id = ""
			s.do(s.owner, r)
			s.sleep(11 * time.Minute)
		}
		s.do(s.owner, s.add(0))
	}, nil},

	{"a timer comes due among slow writes that never let up", posting, func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 1, Lat: 500}})
		s.slowCalls, s.slowTime = 1, 400*ms
		for range 50 {
			s.begin(s.owner, &request{group: s.g, id: s.newID(), method: "lease", arg: argument{Key: "k", Lat: 1}})
			s.pass(50 * ms)
		}
		if s.slowCalls = 0; s.post.asleep() != "" {
			s.failf("the timer is two seconds late")
		}
	}, nil},

	{"many slow timers come due together", posting, func(s *stage) {
		for i := range 10 {
			s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: strconv.Itoa(i), N: 1, Lat: 1000}})
		}
		s.slowCalls, s.slowTime = 1, 20*ms
		s.pass(3 * time.Second)
		if s.slowCalls = 0; s.post.asleep() != "" {
			s.failf("a timer is two seconds late")
		}
	}, nil},

	{"a forced move names a node that has just said that it has no voter", strict, func(s *stage) {
		s.settleOn(s.c, s.a, s.b)
		s.do(s.d, s.dump())
		hear := s.drop(anyone, s.d, wire.Hint)
		s.settleOn(s.owner, s.a, s.b)
		hear()
		s.restart(s.c)
		s.pass(2 * time.Second)
		began := s.now
		if err := s.command(s.d, func(at *node.Node, done func(*call.Error)) { at.Move(s.g.Group, s.c.Name, done) }); err != nil || s.now-began > time.Second {
			s.failf("the move took %v: %v", s.now-began, err)
		}
	}, nil},

	{"a group is deleted while a voter is down, and stays so", strict, func(s *stage) {
		pick(s.rand, s.owner, s.a, s.b).crash()
		s.demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(s.g.Group, done) })
		s.groups = nil
		for _, m := range s.machines {
			s.restart(m)
		}
		s.await(progressWithin, s.weakness)
		for _, m := range s.machines {
			reply := s.callAt(m, call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}")})
			if reply.Err == nil || reply.Err.Code != call.NotFound {
				s.failf("at %s, a deleted group gives %s, %v", m.Name, reply.Result, reply.Err)
			}
		}
		s.await(repairWithin, func() string { return s.needlessVoter(s.g, nil) })
	}, nil},

	{"a watch outlives a move or the owner's death, and tells of the next write at once", strict, func(s *stage) {
		watcher, watch, told := s.newClient(s.c), s.dump(), false
		s.as(watcher, s.c, s.dump())
		watch.watch = true
		watcher.attempt(watch, s.c, time.Second, func(reply call.Reply) { told = reply.Err == nil })
		s.pass(100 * ms)
		pick(s.rand, func() {}, s.owner.crash, func() { s.voter(s.g, s.d, s.a, s.b) })()
		s.pass(s.upTo(time.Second))
		s.stranger().must(s.put(), s.d, failOverWithin)
		if !s.within(time.Second, func() bool { return told }) {
			s.failf("the watcher has heard nothing a second after the write")
		}
	}, nil},

	{"an owner and a copy are cut off together", bounded, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.owner, s.c)
		s.pass(300 * ms)
		s.do(s.b, s.put())
		s.pass(2100 * ms)
		s.begin(s.c, s.dump())
		s.do(s.owner, s.dump())
	}, []string{"bounded owner reads unconfirmed", "proof without confirmation", "proof never runs out"}},

	{"a read at a copy takes the ID of a write that has just entered elsewhere", bounded, func(s *stage) {
		s.useCopy(s.c)
		write := s.put()
		s.stranger().must(write, s.owner, failOverWithin)
		read := call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}"), ID: write.id}
		if reply := s.callAt(s.c, read); reply.Err == nil || reply.Err.Code != call.Conflict {
			s.failf("the read gives %s, %v", reply.Result, reply.Err)
		}
		read.ID, read.FreshID = s.timedID(0), true
		if reply := s.callAt(s.c, read); reply.Node != s.c.Name {
			s.failf("a read with a fresh ID ran at %q: %v", reply.Node, reply.Err)
		}
	}, []string{"copy answers under a write's ID"}},

	{"a large bounded group gets a copy", bounded, copyLargeGroup, nil},
	{"a large causal group gets a site", causal, copyLargeGroup, nil},

	{"a proof is slow to arrive", bounded, func(s *stage) {
		s.useCopy(s.c)
		deliver := s.delay(s.owner, s.c, wire.Answer, func() {})
		s.drop(s.c, anyone, wire.Call)
		s.drop(anyone, s.c, wire.Update)
		s.do(s.owner, s.put())
		s.pass(600 * ms)
		deliver()
		s.pass(1500 * ms)
		s.do(s.c, s.dump())
	}, []string{"proof dates from its answer"}},

	{"a slow proof arrives while the next is on its way", bounded, func(s *stage) {
		deliver := delayRenewal(s)
		s.drop(anyone, s.c, wire.Update)
		s.do(s.owner, s.put())
		s.drop(s.c, anyone, wire.Call)
		s.pass(850 * ms)
		s.begin(s.c, s.dump()) // its proof has run out, so it asks for another
		s.pass(10 * ms)
		deliver()
		s.pass(1200 * ms)
		s.do(s.c, s.dump())
	}, []string{"proof dates from the latest renewal"}},

	{"an owner that false alarms have made patient is outranked by a voter that is gone", strict, func(s *stage) {
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b, wire.Update)
		s.a.campaign(s.g)
		s.pass(200 * ms)
		s.isolate(s.a)
		s.makePatient(s.owner, s.c, s.d, s.byName["r1"], s.byName["r2"])
		s.stranger().must(s.put(), s.owner, failOverWithin) // it is ahead once it has written, so no other voter can win
	}, []string{"voter defers without a limit"}},

	{"a site is cut off as it answers its first call", causal, func(s *stage) {
		player, first := s.newClient(s.c), s.dump()
		first.noStandby = true
		s.as(player, s.c, first)
		s.isolate(s.c)
		if reply := outcome(s.world, func(then func(call.Reply)) { player.attempt(s.put(), s.c, time.Second, then) }); reply.Saved != call.SavedLocal {
			s.failf("the site refuses a write: %v", reply.Err)
		}
	}, nil},

	{"a voter stops as soon as another is ready after a restart", strict, func(s *stage) {
		s.after(300*ms, s.hold(s.owner, s.a))
		s.restart(s.a)
		s.within(3*time.Second, func() bool { return ask(s.a.process, (*node.Node).Status).Ready })
		s.isolate(s.owner)
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},

	{"a buddy misses a write, and gets the next", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		s.drop(s.c, anyone, wire.Call)
		s.delay(s.c, anyone, wire.Hold, func() { s.begin(s.c, s.put()) })
		s.do(s.c, s.put())
	}, []string{"buddy holds past a gap"}},

	{"a site is wiped while only its buddy has a write", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		s.drop(anyone, s.owner, wire.Call)
		player := s.newClient(s.c)
		s.as(player, s.c, s.put())
		s.c.replaceDisk(newDisk())
		s.c.start()
		s.pass(500 * ms)
		s.as(player, s.owner, s.dump())
	}, []string{"seal before the buddies are drained"}},

	{"a site is removed, hasn't heard, and takes a write", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		s.c.oldDisk = true
		s.drop(anyone, s.c, wire.Changes, wire.Update, wire.Answer)
		s.drop(s.c, anyone, wire.Call)
		s.records = append(s.records, history.Record{DiskLoss: &history.DiskLoss{Node: s.c.Name, Start: history.Time(s.now), End: history.Time(time.Hour)}})
		s.nemesis.drained = s.c
		r1 := s.byName["r1"].process
		r1.post(func() { r1.node.SetStanding(s.c.Name, member.Removed, func(*call.Error) {}) })
		s.pass(400 * ms)
		aside{s, s.g.Group}.export() // which has the stream sealed
		s.pass(200 * ms)
		s.do(s.c, s.put())
	}, []string{"buddy holds for a retired site"}},

	{"two owners give one stream number to two sites of one node", causal, func(s *stage) {
		s.drop(s.owner, anyone, wire.Update, wire.Nudge)
		deliver := s.hold(s.owner, s.c, wire.Flush)
		s.do(s.c, s.dump())
		// A write that never commits takes the number that the next owner's opening write will.
		speak := s.hold(s.c, anyone, wire.Call)
		s.begin(s.owner, s.put())
		s.pass(20 * ms)
		speak()
		s.pass(11 * time.Second)
		s.owner.crash()
		s.c.crash()
		s.pass(300 * ms)
		s.c.start()
		s.useCopy(s.c)
		s.drop(anyone, s.c, wire.Update, wire.Answer)
		deliver()
		s.pass(300 * ms)
		s.isolate(s.c)
		s.begin(s.c, s.put())
		s.pass(3 * time.Second)
	}, []string{"stream is known by its number alone"}},

	{"forced moves cross", strict, func(s *stage) {
		moved := 0
		const moves = 5
		for range moves {
			at, to := pick(s.rand, s.byName["r1"], s.byName["r2"], s.b).process, pick(s.rand, s.owner, s.a, s.b, s.c)
			at.post(func() { at.node.Move(s.g.Group, to.Name, func(*call.Error) { moved++ }) })
			s.pass(s.upTo(5 * ms))
		}
		if !s.within(3*time.Second, func() bool { return moved == moves }) {
			s.failf("only %d of the moves have ended", moved)
		}
	}, nil},

	{"a site is cut off for longer than IDs are kept", causal, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.c)
		s.pass(300 * ms)
		r := s.add(0)
		s.do(s.c, r)
		s.do(s.owner, r)
		for range 2 {
			s.sleep(11 * time.Minute)
			s.do(s.owner, s.add(0))
		}
	}, []string{"forget what a site may hold"}},

	{"a timer comes due across an eviction, a move, a deploy or the owner's death", posting, func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 1, Lat: 1000}})
		s.pass(s.upTo(time.Second))
		pick(s.rand,
			func() {
				s.memoryBytes = 1
				s.restart(s.owner)
			},
			func() { s.voter(s.g, s.c, s.d, s.byName["r1"]) },
			func() { s.demand("deploy", deployment("post", 1)) },
			func() { s.owner.crash() },
		)()
		s.await(progressWithin, s.post.asleep)
	}, []string{"only the owner wakes"}},
}

// deposeUnawares has a take over and write, with b's vote, while the owner hears nothing of it.
func deposeUnawares(s *stage) {
	s.drop(anyone, s.owner, wire.Update, wire.Prepare)
	s.drop(s.owner, anyone, wire.Update)
	s.a.campaign(s.g)
	s.pass(50 * ms)
	s.do(s.a, s.put())
}
