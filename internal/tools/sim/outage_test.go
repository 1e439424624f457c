package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func (s story) takeAll(t *testing.T) {
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := s.take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func (m *machine) status() service.Status { return ask(m.process, (*node.Node).Status) }

// mustServe makes a write that needs no takeover, and says who must answer it.
func (s *stage) mustServe(entry, owner *machine) {
	lift := s.drop(anyone, anyone, wire.Prepare)
	defer lift()
	if reply := s.stranger().must(s.put(), entry, time.Second); reply.Node != owner.Name {
		s.failf("%s answered, not %s", reply.Node, owner.Name)
	}
}

// mustTakeOver makes a call that a bid alone must answer, with no update after it.
func (s *stage) mustTakeOver(successor *machine, r *request) {
	lift := s.drop(successor, anyone, wire.Update)
	defer lift()
	if reply := s.stranger().must(r, successor, 0); reply.Node != successor.Name {
		s.failf("%s answered, not %s", reply.Node, successor.Name)
	}
}

func TestAnOutageTouchesNoIdleGroup(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		before, _ := s.inspect(s.owner, s.g)
		back := s.isolate(s.owner)
		s.pass(time.Second)
		s.a.process.post(func() { s.a.process.node.Approach(s.g.Group, "", call.Caller{Kind: call.Admin}) })
		s.pass(time.Second)
		back()
		s.pass(3 * time.Second)
		s.mustServe(s.owner, s.owner)
		if after, _ := s.inspect(s.owner, s.g); after.Epoch != before.Epoch {
			s.failf("the group has had an election: %v", after.RecentMoves)
		}
	}}.takeAll(t)
}

func TestTheWorkOfAnOutageFollowsTheGroupsCalled(t *testing.T) {
	t.Parallel()
	few, failure := outageCost(100, 50)
	many, otherFailure := outageCost(2000, 50)
	grew := func(from, to int64) bool { return to-from > max(from, -from)/2 } // a node that is out saves its syncs
	if failure+otherFailure != "" || grew(few.messages, many.messages) || grew(few.syncs, many.syncs) || grew(few.reads, many.reads) {
		t.Fatalf("with 100 groups held it is %+v, and with 2,000 %+v. %s%s", few, many, failure, otherFailure)
	}
}

func TestTheFirstCallRidesOnTheElection(t *testing.T) {
	t.Parallel()
	for _, five := range []bool{false, true} {
		for _, first := range []func(*stage) *request{(*stage).put, (*stage).dump} {
			story{kind: strict, play: func(s *stage) {
				if five {
					s.settleOn(s.owner, s.a, s.d, s.c, s.b)
				}
				s.isolate(s.owner)
				s.pass(time.Second)
				s.mustTakeOver(s.a, first(s))
			}}.takeAll(t)
		}
	}
}

func TestAnEdgeWithAVoterTakesOverTheGroupsThatAreCalledThere(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.do(s.d, s.dump()) // so that its route is the present one
		s.isolate(s.owner)
		s.pass(time.Second)
		s.mustTakeOver(s.d, s.put())
	}}.takeAll(t)
}

func TestARestartedOwnerTakesItsGroupBackWithItsFirstCall(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.pass(time.Second)
		s.restart(s.owner)
		s.pass(time.Second)
		s.mustTakeOver(s.owner, s.put())
	}}.takeAll(t)
}

func TestAVoterThatMissedTheLastWriteDelaysABidLittle(t *testing.T) {
	t.Parallel()
	for _, candidateIsBehind := range []bool{false, true} {
		story{kind: strict, play: func(s *stage) {
			s.settleOn(s.owner, s.a, s.d, s.c, s.b)
			s.do(s.c, s.dump())
			s.drop(s.owner, s.c, wire.Update)
			s.do(s.owner, s.put())
			s.isolate(s.owner)
			s.pass(time.Second)
			s.drop(s.b, anyone, wire.Promise, wire.Ack) // the regional mustn't be needed
			if candidateIsBehind {
				s.mustAnswerWithin(32*ms, s.c, s.put())
			} else {
				s.mustAnswerWithin(20*ms, s.a, s.put())
			}
		}}.takeAll(t)
	}
}

func TestABidGoesRoundASilentVoterBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.isolate(s.owner)
		s.pass(time.Second)
		s.drop(s.a, s.d, wire.Prepare, wire.Update)
		s.mustAnswerWithin(65*ms, s.a, s.put())
	}}.takeAll(t)
}

func (s *stage) mustAnswerWithin(limit time.Duration, entry *machine, r *request) {
	began := s.now
	if s.stranger().must(r, entry, time.Second); s.now-began > limit {
		s.failf("%s at %s took %v", r.method, entry.Name, s.now-began)
	}
}

func TestATimerFiresOnTimeWhileItsOwnerIsOut(t *testing.T) {
	t.Parallel()
	story{kind: posting, play: func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.timedID(0), method: "arm", arg: argument{Key: "soon", N: 1, Lat: 2000, Tag: s.unique()}})
		s.pass(300 * ms)
		s.isolate(s.owner)
		s.pass(1300 * ms)
		version := func() uint64 { return s.a.disk.voterOf(s.g.Group).Header.Version }
		if before := version(); !s.within(600*ms, func() bool { return version() > before }) {
			s.failf("the timer is late")
		}
	}}.takeAll(t)
}

func TestACallGoesRoundASilentVoterBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.drop(s.owner, s.a, wire.Update)
		s.mustServe(s.owner, s.owner)
		began := s.now
		if s.mustServe(s.owner, s.owner); s.now-began > 12*ms {
			s.failf("the second write took %v", s.now-began)
		}
	}}.takeAll(t)
}

func TestACalledGroupGoesBackWithItsCaller(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		back := s.isolate(s.owner)
		s.pass(2 * time.Second)
		s.mustTakeOver(s.a, s.put())
		back()
		s.pass(3 * time.Second)
		s.mustServe(s.owner, s.a)
		s.pass(2 * time.Second)
		s.mustServe(s.owner, s.owner)
	}}.takeAll(t)
}

func TestAStandbyServesItsEdgesCausalGroupsAtOnce(t *testing.T) {
	t.Parallel()
	story{kind: causal, play: func(s *stage) {
		s.sleep(3 * time.Minute) // for the site at which the group was first called to lapse
		s.useCopy(s.c)
		player := s.newClient(s.c)
		player.must(s.put(), s.c, time.Second)
		s.isolate(s.c)
		s.pass(time.Second)
		// On a connection no read can overtake the request for the copy, and so be answered before that.
		s.net.streams = &streams{timeout: 200 * ms, of: map[streamID]*stream{}}
		for _, r := range []*request{s.put(), s.dump()} {
			if op := player.must(r, s.d, time.Second); time.Duration(op.End-op.Start) > call.UsualAllowance {
				s.failf("the first %s at the standby takes %v", r.method, time.Duration(op.End-op.Start))
			}
		}
		if op := s.stranger().must(s.dump(), s.d, time.Second); op.Node != s.d.Name {
			s.failf("the next read runs at %s", op.Node)
		}
	}}.takeAll(t)
}

// A regional watches no edge, and here hears no warning, so only its own probes can meet the turns.
func TestAProbeOutlastsALongTurn(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.drop(anyone, s.b, wire.Suspect)
		before := s.b.status().Counters.Verdicts
		for range 100 {
			s.after(80*ms, s.d.pause())
			s.do(s.b, s.put())
			s.pass(100*ms + s.upTo(50*ms))
		}
		if n := s.b.status().Counters.Verdicts - before; n > 0 {
			s.failf("%d verdicts", n)
		}
	}}.takeAll(t)
}

func TestARestingNodeIsQuietAndIsMissed(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.pass(20 * time.Second)
		for _, m := range s.machines {
			m.framesSent = 0
		}
		s.pass(10 * time.Second)
		for _, m := range s.machines {
			if m.framesSent > 150 {
				s.failf("%s is idle, and sent %d frames in 10 s", m.Name, m.framesSent)
			}
			if down := m.status().Down; len(down) > 0 {
				s.failf("%s takes %v to be down", m.Name, down)
			}
		}
		s.d.crash()
		if s.pass(time.Second); !slices.Contains(s.c.status().Down, s.d.Name) {
			s.failf("nobody missed it")
		}
	}}.takeAll(t)
}

func TestAReadThatEntersAtAVoterAsksNoOther(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.mustServe(s.a, s.owner)
		s.pass(300 * ms)
		s.drop(s.owner, anyone, wire.Update)
		if reply := s.stranger().must(s.dump(), s.a, 20*ms); reply.Node != s.owner.Name {
			s.failf("the read gave %+v", reply)
		}
	}}.takeAll(t)
}

func TestOnlyANodeAtRestDropsItsIdleGroups(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.g = s.addGroup(strict.function, strict.level)
		s.stranger().must(s.put(), s.owner, progressWithin)
		s.settleOn(s.owner, s.a, s.b)
		before := s.a.status().Counters.Evictions
		resident := func() bool { return s.a.status().Counters.Evictions == before }
		for range 200 {
			s.stranger().must(s.put(), s.a, time.Second)
			s.pass(time.Second)
		}
		if !resident() {
			s.failf("a busy heir dropped a group that it had room for")
		}
		if s.pass(20 * time.Second); resident() {
			s.failf("a node at rest kept an idle group in memory")
		}
	}}.takeAll(t)
}

// In a script, O, H and T are the owner, its successor and the third in line going out, and o, h and t are their returns.
// A dot is a wait, and w a write. Steps with no dot between them come before any verdict.
func TestOutagesThatOverlapLeaveNoCallWaiting(t *testing.T) {
	t.Parallel()
	for _, script := range []string{
		"O.oH", "O.Ho", "O.H.o", "O.H.h.o", "TO.tHo", "O.w.oH.w", "O.w.H.o.w", "O.w.oH", "O.w.H.o", // the owner returns without its successor
		"O.H.h", "O.H.o.h.O", "O.Ho.h.O", "O.H.w.h", "H.w.h.O", // the successor has been out
		"OH", "O.H", "O.w.H",
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			story{kind: strict, play: func(s *stage) {
				voters := []*machine{s.owner, s.a, s.d, s.c, s.b}
				s.settleOn(voters...)
				s.mustAnswerWithin(50*ms, s.playOutages(script+".", voters), s.put())
			}}.takeAll(t)
		})
	}
}

// playOutages gives the first of the voters that is then in service.
func (s *stage) playOutages(script string, voters []*machine) *machine {
	back := make([]func(), len(voters))
	entry := func() *machine { return voters[slices.IndexFunc(back, func(end func()) bool { return end == nil })] }
	for _, step := range script {
		out, in := strings.IndexRune("OHT", step), strings.IndexRune("oht", step)
		switch {
		case step == '.':
			s.pass(2500 * ms)
		case step == 'w':
			s.stranger().must(s.put(), entry(), time.Second)
		case in >= 0:
			back[in]()
			back[in] = nil
		case s.chance(0.5):
			back[out] = s.isolate(voters[out])
		default:
			back[out] = s.once(voters[out].pause())
		}
		s.pass(s.upTo(20 * ms))
	}
	return entry()
}

func TestOnlyTheSuccessorsOwnVerdictDeposesAnOwner(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		back := s.isolate(s.a)
		s.pass(2 * time.Second)
		back()
		s.pass(time.Second)
		s.drop(s.owner, s.b)
		s.begin(s.b, s.dump())
		if s.pass(time.Second); !slices.Contains(s.b.status().Down, s.owner.Name) {
			s.failf("the third voter has no verdict")
		}
		if s.a.status().Counters.Takeovers > 0 {
			s.failf("the heir stood")
		}
	}}.takeAll(t)
}
