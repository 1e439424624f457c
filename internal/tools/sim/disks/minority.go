package disks

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// ownerAndFollowerVolumesGoBack leaves a write on d alone, which is no witness of a. Only a has started again.
func ownerAndFollowerVolumesGoBack(s *stage.Stage, write func()) {
	s.Blind = true
	owner, a := s.Owner.Disk.AfterCrash(0), s.A.Disk.AfterCrash(0)
	write()
	s.Owner.ReplaceDisk(owner)
	s.A.ReplaceDisk(a)
	s.A.Watermark.Run, s.Owner.Watermark.Run = 0, 0
	s.Heal()
	for _, m := range []*sim.Machine{s.Owner, s.D} {
		s.Drop(m, stage.Anyone, wire.Prepare, wire.Promise, wire.Nudge)
	}
}

func putAtOwner(s *stage.Stage) { s.MustWriteAt(s.Owner, sim.FailOverWithin) }

// hideFromSurvey has a restart as given, once all have vouched for it but d has yet to answer its survey.
func hideFromSurvey(restart func(*stage.Stage)) func(*stage.Stage) {
	return func(s *stage.Stage) {
		s.SetApart()
		ownerAndFollowerVolumesGoBack(s, func() { putAtOwner(s) })
		s.Drop(s.D, s.A, wire.Polled)
		s.Pass(3 * time.Second)
		restart(s)
		s.StartAndPress(5 * time.Second)
	}
}

// moveWithoutB commits a write on the owner and a, and moves the group off the owner, all unknown to b. It gives a's disk from before.
func moveWithoutB(s *stage.Stage) *sim.Disk {
	s.Blind = true
	s.Isolate(s.B)
	copied := s.A.Disk.AfterCrash(0)
	putAtOwner(s)
	s.MoveOff(s.Owner, s.A, s.C, s.ByName["r1"])
	return copied
}

var _ = Stories.Tell(
	stage.Story{Name: "two volumes go back, and the third that holds a write is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetApart()
		s.WriteAndGoBack(s.Owner, s.CopyBoth())
		s.StartAndPress(8 * time.Second)
	}},

	stage.Story{Name: "an owner's volume and a follower's go back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetApart()
		ownerAndFollowerVolumesGoBack(s, func() { putAtOwner(s) })
		s.StartAndPress(3 * time.Second)
	}, Catches: []string{"voter votes without a survey"}},

	stage.Story{Name: "an owner's volume and a follower's go back, and the follower is killed during its survey", Kind: stage.Strict, Play: hideFromSurvey(func(s *stage.Stage) {
		s.KeepsMemory = true
		s.Restart(s.A)
	}), Catches: []string{"restart hides an unclean start"}},

	stage.Story{Name: "an owner's volume and a follower's go back, and the follower is rebooted during its survey", Kind: stage.Strict, Play: hideFromSurvey(func(s *stage.Stage) {
		s.KeepsMemory = false
		s.RestartCleanly(s.A)
	}), Catches: []string{"clean stop hides an unclean start"}},

	stage.Story{Name: "two volumes go back to before a group's birth", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		s.Isolate(s.Owner, s.A, s.D)
		ownerAndFollowerVolumesGoBack(s, func() { putAtOwner(s) })
		s.Drop(s.D, stage.Anyone, wire.Call, wire.Hint)
		s.Pass(3 * time.Second)
		s.StartAndPress(3 * time.Second)
	}, Catches: []string{"forgotten birth voter passes for new"}},

	stage.Story{Name: "an owner's volume and a follower's go back to before a move, and the third holder has given up its voter", Kind: stage.Strict, Play: func(s *stage.Stage) {
		goBackToBeforeAMove(s, func(next []*sim.Machine) { s.MoveOff(s.D, next...) })
	}, Catches: []string{"survey overlooks a voter that has left"}},

	stage.Story{Name: "an owner's volume and a follower's go back to before a move, and the third holder is a learner for the next", Kind: stage.Strict, Play: func(s *stage.Stage) {
		goBackToBeforeAMove(s, func(next []*sim.Machine) {
			// It is never told that it has left, and so keeps its voter.
			s.After(15*time.Second, s.Sever(stage.Link(stage.Anyone, s.D, false, []wire.Kind{wire.Release, wire.Consulted, wire.Answer})))
			s.MoveOff(s.A, next...)
			s.Drop(s.D, next[0], wire.Ack)
			s.Await(sim.ProgressWithin, func() string {
				s.Voter(s.G, next[0], next[1], s.D)
				s.Pass(500 * ms)
				if voter := s.D.Disk.VoterOf(s.G.Group); voter == nil || voter.Header.Config.Has(voter.ID) || !voter.Header.Settled() {
					return "the dropped voter is no learner"
				}
				return ""
			})
		})
	}, Catches: []string{"a voter that has left passes for one that lags"}},

	stage.Story{Name: "five voters' machines crash, and one goes out once all looks well", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Await(sim.ProgressWithin, s.Weakness)
		s.Isolate(s.Owner)
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"idle voter isn't surveyed"}},

	stage.Story{Name: "a disk goes back after its only witness has been drained and removed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := moveWithoutB(s)
		s.RemoveInOrder(s.Owner)
		s.A.ReplaceDisk(copied)
		s.LeaveOnly(s.A, s.B, s.D) // which tells them of the removal
		s.A.Start()
		s.Pass(5 * time.Second)
		s.StandAndRead(s.B)
		s.StandAndRead(s.A)
	}, Catches: []string{"retired witness has vouched"}},

	stage.Story{Name: "a disk goes back after its only witness has been drained and wiped, and the new disk vouches", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := moveWithoutB(s)
		s.A.ReplaceDisk(copied)
		s.LeaveOnly(s.A, s.B, s.Owner)
		s.Owner.ReplaceDisk(sim.NewDisk())
		s.Owner.Start()
		s.A.Start()
		s.Pass(time.Second)
		s.StandAndRead(s.B)
		s.StandAndRead(s.A)
	}},
)

var _ = Stories.Tell(stage.Story{Name: "a minted group loses one of its two disks, and the other is asked about it just as it is woken", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.BearUnlisted(s.SpareOnThree())
	s.Owner.ReplaceDisk(sim.NewDisk())
	s.LeaveOnly(s.A)
	s.Owner.Start()
	s.Pass(4 * time.Second)
	untilWoken := func() time.Duration {
		return time.UnixMilli(s.A.Disk.VoterOf(s.G.Group).WakeAt).Sub(sim.Epoch) - s.Now
	}
	s.Within(sim.ProgressWithin, func() bool { return untilWoken() > 2*time.Second })
	s.Pass(untilWoken() - 900*ms)
	news := s.Hold(stage.Anyone, s.A, wire.Changes)
	s.Drop(s.A, stage.Anyone, wire.Call, wire.Consultation, wire.Prepare, wire.Hint)
	s.Drop(stage.Anyone, s.A, wire.Call)
	s.Undo[len(s.Undo)-4]()
	s.Pass(untilWoken() - 400*ms)
	s.Begin(s.C, s.Dump())
	s.Pass(untilWoken() - s.UpTo(50*ms))
	news()
	s.Pass(2 * time.Second)
}})

// A voter that has just been borne, like one that has just been woken, is out of the index of wakes until its lane has settled.
var _ = Stories.Tell(stage.Story{Name: "a node takes its voter of a minted group, and hears a roll call in the same turn", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SpareOnThree()
	s.Pass(time.Second)
	s.Hush(s.Owner)
	s.Drop(s.Owner, s.B, wire.Update)
	_ = sim.Outcome(s.World, func(done func(*call.Error)) {
		question := s.Delay(s.C, s.A, wire.Query, func() {
			s.C.Operate(func(n *node.Node, done func(*call.Error)) {
				n.List(s.G.Function, "", service.LivingGroups, func(_ []string, _ string, err *call.Error) { done(err) })
			}, done)
		})
		s.Pass(50 * ms) // in which all others answer
		birth := s.Delay(s.Owner, s.A, wire.Update, func() { s.Begin(s.Owner, s.Put()) })
		resume := s.A.Pause()
		for _, next := range []func(){birth, question, resume} {
			next()
			s.Pass(5 * ms)
		}
	})
	s.Isolate(s.Owner, s.A) // so that only the directory can tell of the group
	if listed, _ := s.List(s.C); !slices.Contains(listed, s.G.Name) {
		s.Failf("%s answered the roll call without entering its voter: %q", s.A.Name, listed)
	}
}, Catches: []string{"roll call overlooks a voter that is being woken"}})

var _ = Stories.Tell(
	stage.Story{Name: "a name is minted, the power is cut, and it is first used when one of its nodes is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareBeforePowerCut()
		out := s.Rand.IntN(len(voters))
		voters[out].Crash()
		s.MustWriteAt(voters[(out+1)%len(voters)], sim.FailOverWithin)
	}, Catches: []string{"survey awaits a voter that has vouched for all"}},

	stage.Story{Name: "an owner's volume and a follower's go back, and the third holder vouches only for the follower", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetApart()
		ownerAndFollowerVolumesGoBack(s, func() { putAtOwner(s) })
		s.Drop(s.D, s.A, wire.Polled)
		for _, m := range s.Machines { // so that the owner's old disk isn't exposed
			if m != s.A {
				s.Drop(m, s.Owner)
			}
		}
		s.StartAndPress(3 * time.Second)
	}, Catches: []string{"survey does without any one voter"}},
)

var _ = Stories.Tell(stage.Story{Name: "a name is minted, the power is cut, and later one of its nodes restarts while another is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
	voters := s.SpareBeforePowerCut()
	s.Remember()
	voters[2].Crash()
	s.Pass(time.Second)
	s.RestartCleanly(voters[1])
	s.MustWriteAt(voters[0], sim.FailOverWithin)
}})

// goBackToBeforeAMove leaves a write of five voters with d alone, whom a move has since dropped.
func goBackToBeforeAMove(s *stage.Stage, move func(next []*sim.Machine)) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Pass(2 * time.Second)
	unaware := func(of ...wire.Kind) {
		for _, m := range []*sim.Machine{s.C, s.B} {
			s.Drop(stage.Anyone, m, of...)
			s.Drop(m, stage.Anyone, wire.Consultation, wire.Call)
		}
	}
	unaware(wire.Update, wire.Release)
	next := []*sim.Machine{s.Annex("far-"), s.ByName["r1"], s.ByName["r2"]}
	ownerAndFollowerVolumesGoBack(s, func() {
		putAtOwner(s)
		move(next)
	})
	unaware(wire.Release, wire.Hint)
	s.Drop(stage.Anyone, s.A, wire.Release, wire.Consulted)
	for _, m := range s.Machines { // so that the owner's old disk isn't exposed, and vouches
		if m != s.A {
			s.Drop(m, s.Owner)
		}
	}
	s.StartAndPress(4 * time.Second)
}
