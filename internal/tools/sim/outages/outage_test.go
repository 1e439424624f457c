package outages

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// mustTakeOver makes a call that a bid alone must answer, with no update after it.
func mustTakeOver(s *stage.Stage, successor *sim.Machine, r *sim.Request) {
	lift := s.Drop(successor, stage.Anyone, wire.Update)
	defer lift()
	if reply := s.Stranger().Must(r, successor, 0); reply.Node != successor.Name {
		s.Failf("%s answered, not %s", reply.Node, successor.Name)
	}
}

func TestAnOutageTouchesNoIdleGroup(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		before, _ := s.Inspect(s.Owner, s.G)
		back := s.Isolate(s.Owner)
		s.Pass(time.Second)
		s.A.Process.Post(func() { s.A.Process.Node.Approach(s.G.Group, "", call.Caller{Kind: call.Admin}) })
		s.Pass(time.Second)
		back()
		s.Pass(3 * time.Second)
		s.MustServe(s.Owner, s.Owner)
		if after, _ := s.Inspect(s.Owner, s.G); after.Epoch != before.Epoch {
			s.Failf("the group has had an election: %v", after.RecentMoves)
		}
	}}.TakeAll(t)
}

func TestTheWorkOfAnOutageFollowsTheGroupsCalled(t *testing.T) {
	t.Parallel()
	few, failure := outageCost(100, 50)
	many, otherFailure := outageCost(2000, 50)
	grew := func(from, to int64) bool { return to-from > max(from, -from)/2 } // a node that is out saves its syncs
	if failure+otherFailure != "" || grew(few.Messages, many.Messages) || grew(few.Syncs, many.Syncs) || grew(few.Reads, many.Reads) {
		t.Fatalf("with 100 groups held it is %+v, and with 2,000 %+v. %s%s", few, many, failure, otherFailure)
	}
}

func TestTheFirstCallRidesOnTheElection(t *testing.T) {
	t.Parallel()
	for _, five := range []bool{false, true} {
		for _, first := range []func(*stage.Stage) *sim.Request{(*stage.Stage).Put, (*stage.Stage).Dump} {
			stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
				if five {
					s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
				}
				s.Isolate(s.Owner)
				s.Pass(time.Second)
				mustTakeOver(s, s.A, first(s))
			}}.TakeAll(t)
		}
	}
}

func TestAnEdgeWithAVoterTakesOverTheGroupsThatAreCalledThere(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Do(s.D, s.Dump()) // so that its route is the present one
		s.Isolate(s.Owner)
		s.Pass(time.Second)
		mustTakeOver(s, s.D, s.Put())
	}}.TakeAll(t)
}

func TestARestartedOwnerTakesItsGroupBackWithItsFirstCall(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(time.Second)
		s.Restart(s.Owner)
		s.Pass(time.Second)
		mustTakeOver(s, s.Owner, s.Put())
	}}.TakeAll(t)
}

func TestAVoterThatMissedTheLastWriteDelaysABidLittle(t *testing.T) {
	t.Parallel()
	for _, candidateIsBehind := range []bool{false, true} {
		stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
			s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
			s.Do(s.C, s.Dump())
			s.Drop(s.Owner, s.C, wire.Update)
			s.Do(s.Owner, s.Put())
			s.Isolate(s.Owner)
			s.Pass(time.Second)
			s.Drop(s.B, stage.Anyone, wire.Promise, wire.Ack) // the regional mustn't be needed
			if candidateIsBehind {
				s.MustAnswerWithin(32*ms, s.C, s.Put())
			} else {
				s.MustAnswerWithin(20*ms, s.A, s.Put())
			}
		}}.TakeAll(t)
	}
}

func TestABidGoesRoundASilentVoterBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Isolate(s.Owner)
		s.Pass(time.Second)
		s.Drop(s.A, s.D, wire.Prepare, wire.Update)
		s.MustAnswerWithin(65*ms, s.A, s.Put())
	}}.TakeAll(t)
}

func TestATimerFiresOnTimeWhileItsOwnerIsOut(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.TimedID(0), Method: "arm", Arg: sim.Argument{Key: "soon", N: 1, Lat: 2000, Tag: s.Unique()}})
		s.Pass(300 * ms)
		s.Isolate(s.Owner)
		s.Pass(1300 * ms)
		version := func() uint64 { return s.A.Disk.VoterOf(s.G.Group).Header.Version }
		if before := version(); !s.Within(600*ms, func() bool { return version() > before }) {
			s.Failf("the timer is late")
		}
	}}.TakeAll(t)
}

func TestACallGoesRoundASilentVoterBeforeAnyVerdict(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Drop(s.Owner, s.A, wire.Update)
		s.MustServe(s.Owner, s.Owner)
		began := s.Now
		if s.MustServe(s.Owner, s.Owner); s.Now-began > 12*ms {
			s.Failf("the second write took %v", s.Now-began)
		}
	}}.TakeAll(t)
}

func TestACalledGroupGoesBackWithItsCaller(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := s.Isolate(s.Owner)
		s.Pass(2 * time.Second)
		mustTakeOver(s, s.A, s.Put())
		back()
		s.Pass(3 * time.Second)
		s.MustServe(s.Owner, s.A)
		s.Pass(2 * time.Second)
		s.MustServe(s.Owner, s.Owner)
	}}.TakeAll(t)
}

func TestAStandbyServesItsEdgesCausalGroupsAtOnce(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.Sleep(3 * time.Minute) // for the site at which the group was first called to lapse
		s.UseCopy(s.C)
		player := s.NewClient(s.C)
		player.Must(s.Put(), s.C, time.Second)
		s.Isolate(s.C)
		s.Pass(time.Second)
		// On a connection no read can overtake the request for the copy, and so be answered before that.
		s.Net.Streams = &sim.Streams{Timeout: 200 * ms, Of: map[sim.StreamID]*sim.Stream{}}
		for _, r := range []*sim.Request{s.Put(), s.Dump()} {
			if op := player.Must(r, s.D, time.Second); time.Duration(op.End-op.Start) > call.UsualAllowance {
				s.Failf("the first %s at the standby takes %v", r.Method, time.Duration(op.End-op.Start))
			}
		}
		if op := s.Stranger().Must(s.Dump(), s.D, time.Second); op.Node != s.D.Name {
			s.Failf("the next read runs at %s", op.Node)
		}
	}}.TakeAll(t)
}

// A regional watches no edge, and here hears no warning, so only its own probes can meet the turns.
func TestAProbeOutlastsALongTurn(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(stage.Anyone, s.B, wire.Suspect)
		before := stage.Status(s.B).Counters.Verdicts
		for range 100 {
			s.After(80*ms, s.D.Pause())
			s.Do(s.B, s.Put())
			s.Pass(100*ms + s.UpTo(50*ms))
		}
		if n := stage.Status(s.B).Counters.Verdicts - before; n > 0 {
			s.Failf("%d verdicts", n)
		}
	}}.TakeAll(t)
}

func TestARestingNodeIsQuietAndIsMissed(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(20 * time.Second)
		for _, m := range s.Machines {
			m.FramesSent = 0
		}
		s.Pass(10 * time.Second)
		for _, m := range s.Machines {
			if m.FramesSent > 150 {
				s.Failf("%s is idle, and sent %d frames in 10 s", m.Name, m.FramesSent)
			}
			if down := stage.Status(m).Down; len(down) > 0 {
				s.Failf("%s takes %v to be down", m.Name, down)
			}
		}
		s.D.Crash()
		if s.Pass(time.Second); !slices.Contains(stage.Status(s.C).Down, s.D.Name) {
			s.Failf("nobody missed it")
		}
	}}.TakeAll(t)
}

func TestAReadThatEntersAtAVoterAsksNoOther(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.MustServe(s.A, s.Owner)
		s.Pass(300 * ms)
		s.Drop(s.Owner, stage.Anyone, wire.Update)
		if reply := s.Stranger().Must(s.Dump(), s.A, 20*ms); reply.Node != s.Owner.Name {
			s.Failf("the read gave %+v", reply)
		}
	}}.TakeAll(t)
}

func TestOnlyANodeAtRestDropsItsIdleGroups(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
		s.SettleOn(s.Owner, s.A, s.B)
		before := stage.Status(s.A).Counters.Evictions
		resident := func() bool { return stage.Status(s.A).Counters.Evictions == before }
		for range 200 {
			s.Stranger().Must(s.Put(), s.A, time.Second)
			s.Pass(time.Second)
		}
		if !resident() {
			s.Failf("a busy heir dropped a group that it had room for")
		}
		if s.Pass(20 * time.Second); resident() {
			s.Failf("a node at rest kept an idle group in memory")
		}
	}}.TakeAll(t)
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
			stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
				voters := []*sim.Machine{s.Owner, s.A, s.D, s.C, s.B}
				s.SettleOn(voters...)
				s.MustAnswerWithin(50*ms, playOutages(s, script+".", voters), s.Put())
			}}.TakeAll(t)
		})
	}
}

// playOutages gives the first of the voters that is then in service.
func playOutages(s *stage.Stage, script string, voters []*sim.Machine) *sim.Machine {
	back := make([]func(), len(voters))
	entry := func() *sim.Machine {
		return voters[slices.IndexFunc(back, func(end func()) bool { return end == nil })]
	}
	for _, step := range script {
		out, in := strings.IndexRune("OHT", step), strings.IndexRune("oht", step)
		switch {
		case step == '.':
			s.Pass(2500 * ms)
		case step == 'w':
			s.Stranger().Must(s.Put(), entry(), time.Second)
		case in >= 0:
			back[in]()
			back[in] = nil
		case s.Chance(0.5):
			back[out] = s.Isolate(voters[out])
		default:
			back[out] = s.Once(voters[out].Pause())
		}
		s.Pass(s.UpTo(20 * ms))
	}
	return entry()
}

func TestOnlyTheSuccessorsOwnVerdictDeposesAnOwner(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := s.Isolate(s.A)
		s.Pass(2 * time.Second)
		back()
		s.Pass(time.Second)
		s.Drop(s.Owner, s.B)
		s.Begin(s.B, s.Dump())
		if s.Pass(time.Second); !slices.Contains(stage.Status(s.B).Down, s.Owner.Name) {
			s.Failf("the third voter has no verdict")
		}
		if stage.Status(s.A).Counters.Takeovers > 0 {
			s.Failf("the heir stood")
		}
	}}.TakeAll(t)
}
