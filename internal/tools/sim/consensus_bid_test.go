package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// Random seeds seldom break a bid's rules, so each has a story. In all of them the group has five voters,
// a can't reach the owner, and a's bid goes to d and c alone.
func (s *stage) setUpBid() (rejoin func()) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.pass(time.Second)
	s.drop(s.a, s.b, wire.Prepare, wire.Update, wire.Nudge)
	return s.cutFromOwner()
}

func (s *stage) cutFromOwner() (rejoin func()) {
	out, in := s.drop(s.a, s.owner), s.drop(s.owner, s.a)
	s.await(progressWithin, func() string {
		if !slices.Contains(s.a.status().Down, s.owner.Name) {
			return "the heir has no verdict"
		}
		return ""
	})
	return func() {
		s.drop(s.a, s.owner, wire.Prepare, wire.Call)
		out()
		in()
	}
}

// bidWith has a bid with a call, and lets its first messages arrive.
func (s *stage) bidWith(r *request) {
	s.begin(s.a, r)
	s.pass(30 * ms)
	s.drop(s.a, anyone, wire.Prepare, wire.Nudge)
}

// leaveTo cuts some voters off, has another stand, and reads.
func (s *stage) leaveTo(candidate *machine, without ...*machine) {
	s.heal()
	s.isolate(without...)
	candidate.campaign(s.g)
	s.pass(500 * ms)
	s.do(candidate, s.dump())
}

// bidFromBehind has a and d miss a write, and c miss the bid.
func (s *stage) bidFromBehind(r *request) {
	s.setUpBid()
	s.drop(s.owner, s.d, wire.Update)
	s.do(s.owner, s.put())
	s.drop(s.a, s.c, wire.Prepare)
	s.bidWith(r)
	s.pass(1500 * ms)
}

// bidToForgetfulVoters has d and c promise, and crash before any sync.
func (s *stage) bidToForgetfulVoters(meanwhile func()) {
	frees := []func(){s.once(s.d.stallDisk()), s.once(s.c.stallDisk())}
	s.drop(s.a, s.d, wire.Update)
	s.drop(s.a, s.c, wire.Update)
	s.bidWith(s.put())
	s.pass(200 * ms)
	s.d.crashKeeping(0)
	s.c.crashKeeping(0)
	meanwhile()
	for _, free := range frees {
		free()
	}
	s.d.start()
	s.c.start()
	s.pass(time.Second)
}

// loseWonBid has a's disk go back to just before it won its bid, once the bid's write has been answered.
func (s *stage) loseWonBid(meanwhile func()) {
	promises := s.hold(anyone, s.a, wire.Promise, wire.Ack)
	s.bidWith(s.put())
	meanwhile()
	s.drop(s.a, anyone, wire.Update)
	copied := s.a.disk.afterCrash(0)
	promises()
	s.pass(30 * ms)
	s.a.replaceDisk(copied)
	s.heal()
	s.drop(s.d, anyone, wire.Prepare)
	s.drop(s.c, anyone, wire.Prepare)
	s.drop(s.a, anyone, wire.Prepare, wire.Call)
	s.pass(500 * ms)
	s.leaveTo(s.a, s.d, s.c)
}

// otherGroup voters a group that no checker looks at, and gives a write to it.
func (s *stage) otherGroup(name string, voters ...*machine) call.Request {
	write := invoking(named("kv", name), "add", `{"key":"n","n":1}`, "")
	s.callAt(voters[0], write)
	s.pass(time.Second)
	s.voter(&group{Group: write.Group}, voters...)
	s.pass(2 * time.Second)
	return write
}

var _ = consensusStories.tell(
	story{"a bid wins, and its winner is lost", strict, func(s *stage) {
		s.setUpBid()
		s.bidWith(s.put())
		s.leaveTo(s.d, s.a)
	}, []string{"winner stores another state than it bid"}},

	story{"a candidate that is behind bids, and a voter that is behind stands", strict, func(s *stage) {
		s.bidFromBehind(s.put())
		s.leaveTo(s.d, s.owner)
	}, []string{"voter stores a bid on receipt"}},

	story{"a candidate that is behind bids, and stands again", strict, func(s *stage) {
		s.bidFromBehind(s.put())
		s.leaveTo(s.a, s.owner)
	}, []string{"candidate stores its bid at once"}},

	story{"a candidate that is behind bids with a read", strict, func(s *stage) {
		s.bidFromBehind(s.dump())
	}, []string{"read in a bid needs no quorum"}},

	story{"a voter crashes before its promise to a bid is durable", strict, func(s *stage) {
		s.setUpBid()
		s.drop(s.owner, s.c, wire.Update)
		s.drop(s.c, anyone, wire.Promise, wire.Ack)
		s.drop(s.d, s.a, wire.Promise) // or a's claim would give the promise back
		free := s.once(s.d.stallDisk())
		s.bidWith(s.put())
		s.restart(s.d)
		free()
		s.pass(300 * ms)
		s.do(s.owner, s.put())
		s.leaveTo(s.c, s.owner)
	}, []string{"voter keeps no unconfirmed write for a promise"}},

	story{"a candidate crashes before its promise to its own bid is durable", strict, func(s *stage) {
		rejoin := s.setUpBid()
		s.drop(s.owner, s.c, wire.Update)
		s.drop(s.owner, s.d, wire.Update)
		s.drop(s.c, anyone, wire.Promise)
		s.drop(s.d, s.a, wire.Promise)
		last := s.hold(s.d, s.c, wire.Promise) // so that c counts a's promise after a has been vouched for
		free := s.once(s.a.stallDisk())
		s.bidWith(s.put())
		s.restart(s.a)
		free()
		rejoin()
		s.pass(time.Second)
		last()
		s.do(s.owner, s.put())
		s.leaveTo(s.c, s.owner)
	}, []string{"a bid counts as its candidate's synced promise"}},

	story{"the old owner reaches a candidate that has yet to hear of its bid", strict, func(s *stage) {
		rejoin := s.setUpBid()
		s.drop(s.owner, s.c, wire.Update)
		s.drop(s.owner, s.d, wire.Update)
		s.drop(s.c, s.a, wire.Promise, wire.Ack)
		s.drop(s.d, s.a, wire.Promise, wire.Ack)
		s.bidWith(s.put())
		rejoin()
		s.pass(700 * ms)
		s.do(s.owner, s.put())
		s.leaveTo(s.c, s.owner)
	}, []string{"candidate doesn't promise its bid"}},

	story{"both voters crash before their promises are durable, and the candidate has stored its bid", strict, func(s *stage) {
		s.setUpBid()
		s.bidToForgetfulVoters(func() {})
		s.do(s.owner, s.put())
		s.leaveTo(s.a, s.owner)
	}, []string{"candidate keeps no unconfirmed write for a promise"}},

	story{"both voters crash before their promises are durable, and the candidate loses its disk", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		s.drop(s.a, s.b, wire.Prepare)
		s.drop(s.owner, s.b, wire.Update)
		s.drop(s.b, anyone, wire.Prepare)
		s.cutFromOwner()
		s.bidToForgetfulVoters(func() {
			s.a.replaceDisk(newDisk())
			s.a.start()
		})
		s.do(s.owner, s.put())
		s.leaveTo(s.b, s.owner)
	}, []string{"provisional winner feeds other voters"}},

	story{"a voter promises another candidate before it has seen a bid's quorum", strict, func(s *stage) {
		s.setUpBid()
		s.drop(s.a, s.c, wire.Update)
		s.drop(s.b, s.a, wire.Prepare, wire.Update)
		s.drop(s.b, s.d, wire.Prepare, wire.Update)
		s.drop(s.b, s.c, wire.Update)
		last := s.hold(s.d, s.c, wire.Promise)
		s.bidWith(s.put())
		s.b.campaign(s.g)
		s.pass(50 * ms)
		last()
		s.pass(50 * ms)
		s.leaveTo(s.b, s.a, s.d)
	}, []string{"bid is accepted below the promise"}},

	story{"a disk goes back to before a promise that only a fellow voter has counted", strict, func(s *stage) {
		s.setUpBid()
		s.drop(s.owner, s.c, wire.Update)
		s.drop(s.c, anyone, wire.Promise, wire.Ack)
		s.drop(s.d, s.a, wire.Promise)
		copied := s.d.disk.afterCrash(0)
		s.bidWith(s.put())
		s.d.replaceDisk(copied)
		s.d.start()
		s.pass(300 * ms)
		s.do(s.owner, s.put())
		s.leaveTo(s.c, s.owner)
	}, nil},

	story{"a winner's disk goes back to before the write that it bid", strict, func(s *stage) {
		s.setUpBid()
		s.loseWonBid(func() {})
	}, []string{"voter keeps no unconfirmed write for a candidate"}},

	story{"a candidate syncs a thousand times before it wins, and its disk then goes back", strict, func(s *stage) {
		// Some groups have a sync for each call, and another then shows the voters how far it has got.
		var busy []call.Request
		for _, name := range "abcdefgh" {
			busy = append(busy, s.otherGroup(string(name), s.d, s.a, s.b))
		}
		shown := s.otherGroup("shown", s.a, s.d, s.c, s.owner, s.b)
		s.setUpBid()
		s.syncTime = 50 * time.Microsecond
		s.loseWonBid(func() {
			for i := range 1600 {
				s.send(s.d, busy[i%len(busy)], func(call.Reply) {})
				s.pass(ms / 2)
			}
			s.send(s.a, shown, func(call.Reply) {})
			s.pass(20 * ms)
		})
	}, []string{"bid outlives its unconfirmed writes"}},

	story{"a voter's disk goes back after its answer to a bid has overtaken a promise", strict, func(s *stage) {
		s.setUpBid()
		toVoter, toCandidate := s.hold(s.c, s.d, wire.Promise), s.hold(s.c, s.a, wire.Promise)
		s.bidWith(s.put())
		s.drop(s.a, anyone, wire.Update)
		copied := s.d.disk.afterCrash(0)
		toVoter()
		s.pass(30 * ms)
		s.d.replaceDisk(copied)
		s.d.start()
		s.pass(300 * ms)
		toCandidate()
		s.pass(30 * ms)
		s.leaveTo(s.d, s.a, s.c)
	}, []string{"early answer leaves no stored count"}},

	story{"the voters accept a bid whose candidate never hears of it", strict, func(s *stage) {
		s.setUpBid()
		s.drop(anyone, s.a, wire.Promise, wire.Ack)
		s.bidWith(s.put())
		s.pass(4 * time.Second)
		s.leaveTo(s.d, s.owner)
	}, nil},
)

// A bid is open to harm for three message delays. These takes crowd rival bids, short faults and one old disk into that time.
func TestBidsAmidShortFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstTake; seed < *firstTake+10**takes; seed++ {
		if failure := (story{kind: strict, play: rivalBids}).take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func rivalBids(s *stage) {
	voters := []*machine{s.owner, s.a, s.d, s.c, s.b}
	s.settleOn(voters...)
	voter := func() *machine { return pick(s.rand, voters...) }
	victim, copied, lifts := voter(), (*disk)(nil), []func(){}
	for range 10 + s.rand.IntN(30) {
		m, kind := voter(), pick(s.rand, wire.Update, wire.Update, wire.Ack, wire.Prepare, wire.Promise, wire.Promise, wire.Promise)
		switch s.rand.IntN(12) {
		case 0, 1, 2:
			m.suspect(s.g)
			fallthrough
		case 3:
			s.begin(m, pick(s.rand, s.put, s.put, s.dump)())
		case 4, 5:
			lifts = append(lifts, s.drop(pick(s.rand, m, anyone), voter(), kind))
		case 6:
			lifts = append(lifts, s.hold(pick(s.rand, m, anyone), voter(), kind))
		case 7:
			lifts = append(lifts, s.once(m.stallDisk()))
		case 8:
			if len(lifts) > 0 {
				pick(s.rand, lifts...)()
			}
		case 9:
			s.restart(m)
		case 10:
			copied = cmp.Or(copied, victim.disk.afterCrash(0))
		case 11:
			if copied != nil && s.stats["disks lost"] == 0 {
				victim.replaceDisk(copied)
				victim.start()
			}
		}
		s.pass(s.upTo(pick(s.rand, 2*ms, 6*ms, 6*ms, 40*ms)))
	}
	s.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	s.leaveTo(voters[0], voters[3:]...)
}
