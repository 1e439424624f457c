package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// These stories put back whole volumes, which can't tell that they are copies, and no node's last seen count exposes them.

func TestSeedsInWhichTwoDisksOfFiveGoBad(t *testing.T) {
	t.Parallel()
	summary := sweep(t, TwoDisksFrom, *seeds/2)
	if summary.Stats["pairs of disks lost"] == 0 {
		t.Error("no seed had two bad disks at once")
	}
}

// ownerAndFollowerVolumesGoBack leaves a write on d alone, which is no witness of a. Only a has started again.
func (s *stage) ownerAndFollowerVolumesGoBack(write func()) {
	s.blind = true
	owner, a := s.owner.disk.afterCrash(0), s.a.disk.afterCrash(0)
	write()
	s.owner.replaceDisk(owner)
	s.a.replaceDisk(a)
	s.a.watermark.Run, s.owner.watermark.Run = 0, 0
	s.heal()
	for _, m := range []*machine{s.owner, s.d} {
		s.drop(m, anyone, wire.Prepare, wire.Promise, wire.Nudge)
	}
}

func (s *stage) putAtOwner() { s.mustWriteAt(s.owner, failOverWithin) }

// hideFromSurvey has a restart as given, once all have vouched for it but d has yet to answer its survey.
func hideFromSurvey(restart func(*stage)) func(*stage) {
	return func(s *stage) {
		s.setApart()
		s.ownerAndFollowerVolumesGoBack(s.putAtOwner)
		s.drop(s.d, s.a, wire.Polled)
		s.pass(3 * time.Second)
		restart(s)
		s.startAndPress(5 * time.Second)
	}
}

// moveOff is settleOn for a cluster that isn't whole. It ends once a machine has given up its voter.
func (s *stage) moveOff(leaving *machine, voters ...*machine) {
	s.await(progressWithin, func() string {
		s.voter(s.g, voters...)
		if s.pass(300 * ms); leaving.disk.voterOf(s.g.Group) != nil {
			return leaving.Name + " keeps its voter"
		}
		return ""
	})
}

// moveWithoutB commits a write on the owner and a, and moves the group off the owner, all unknown to b. It gives a's disk from before.
func (s *stage) moveWithoutB() *disk {
	s.blind = true
	s.isolate(s.b)
	copied := s.a.disk.afterCrash(0)
	s.putAtOwner()
	s.moveOff(s.owner, s.a, s.c, s.byName["r1"])
	return copied
}

func (s *stage) removeInOrder(m *machine) {
	m.oldDisk, s.nemesis.drained = true, m
	s.setStanding(member.Removed, m)
	s.pass(time.Second)
}

var _ = disksStories.tell(
	story{"two volumes go back, and the third that holds a write is out", strict, func(s *stage) {
		s.setApart()
		s.writeAndGoBack(s.owner, s.copyBoth())
		s.startAndPress(8 * time.Second)
	}, nil},

	story{"an owner's volume and a follower's go back", strict, func(s *stage) {
		s.setApart()
		s.ownerAndFollowerVolumesGoBack(s.putAtOwner)
		s.startAndPress(3 * time.Second)
	}, []string{"voter votes without a survey"}},

	story{"an owner's volume and a follower's go back, and the follower is killed during its survey", strict, hideFromSurvey(func(s *stage) {
		s.keepsMemory = true
		s.restart(s.a)
	}), []string{"restart hides an unclean start"}},

	story{"an owner's volume and a follower's go back, and the follower is rebooted during its survey", strict, hideFromSurvey(func(s *stage) {
		s.keepsMemory = false
		s.restartCleanly(s.a)
	}), []string{"clean stop hides an unclean start"}},

	story{"two volumes go back to before a group's birth", strict, func(s *stage) {
		s.spareOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		s.isolate(s.owner, s.a, s.d)
		s.ownerAndFollowerVolumesGoBack(s.putAtOwner)
		s.drop(s.d, anyone, wire.Call, wire.Hint)
		s.pass(3 * time.Second)
		s.startAndPress(3 * time.Second)
	}, []string{"forgotten birth voter passes for new"}},

	story{"an owner's volume and a follower's go back to before a move, and the third holder has given up its voter", strict, func(s *stage) {
		s.goBackToBeforeAMove(func(next []*machine) { s.moveOff(s.d, next...) })
	}, []string{"survey overlooks a voter that has left"}},

	story{"an owner's volume and a follower's go back to before a move, and the third holder is a learner for the next", strict, func(s *stage) {
		s.goBackToBeforeAMove(func(next []*machine) {
			// It is never told that it has left, and so keeps its voter.
			s.after(15*time.Second, s.sever(link(anyone, s.d, false, []wire.Kind{wire.Release, wire.Consulted, wire.Answer})))
			s.moveOff(s.a, next...)
			s.drop(s.d, next[0], wire.Ack)
			s.await(progressWithin, func() string {
				s.voter(s.g, next[0], next[1], s.d)
				s.pass(500 * ms)
				if voter := s.d.disk.voterOf(s.g.Group); voter == nil || voter.Header.Config.Has(voter.ID) || !voter.Header.Settled() {
					return "the dropped voter is no learner"
				}
				return ""
			})
		})
	}, []string{"a voter that has left passes for one that lags"}},

	story{"five voters' machines crash, and one goes out once all looks well", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		for _, m := range s.machines {
			s.restart(m)
		}
		s.await(progressWithin, s.weakness)
		s.isolate(s.owner)
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"idle voter isn't surveyed"}},

	story{"a disk goes back after its only witness has been drained and removed", strict, func(s *stage) {
		copied := s.moveWithoutB()
		s.removeInOrder(s.owner)
		s.a.replaceDisk(copied)
		s.leaveOnly(s.a, s.b, s.d) // which tells them of the removal
		s.a.start()
		s.pass(5 * time.Second)
		s.standAndRead(s.b)
		s.standAndRead(s.a)
	}, []string{"retired witness has vouched"}},

	story{"a disk goes back after its only witness has been drained and wiped, and the new disk vouches", strict, func(s *stage) {
		copied := s.moveWithoutB()
		s.a.replaceDisk(copied)
		s.leaveOnly(s.a, s.b, s.owner)
		s.owner.replaceDisk(newDisk())
		s.owner.start()
		s.a.start()
		s.pass(time.Second)
		s.standAndRead(s.b)
		s.standAndRead(s.a)
	}, nil},
)

var _ = disksStories.tell(story{"a minted group loses one of its two disks, and the other is asked about it just as it is woken", strict, func(s *stage) {
	s.bearUnlisted(s.spareOnThree())
	s.owner.replaceDisk(newDisk())
	s.leaveOnly(s.a)
	s.owner.start()
	s.pass(4 * time.Second)
	untilWoken := func() time.Duration {
		return time.UnixMilli(s.a.disk.voterOf(s.g.Group).WakeAt).Sub(epoch) - s.now
	}
	s.within(progressWithin, func() bool { return untilWoken() > 2*time.Second })
	s.pass(untilWoken() - 900*ms)
	news := s.hold(anyone, s.a, wire.Changes)
	s.drop(s.a, anyone, wire.Call, wire.Consultation, wire.Prepare, wire.Hint)
	s.drop(anyone, s.a, wire.Call)
	s.undo[len(s.undo)-4]()
	s.pass(untilWoken() - 400*ms)
	s.begin(s.c, s.dump())
	s.pass(untilWoken() - s.upTo(50*ms))
	news()
	s.pass(2 * time.Second)
}, nil})

// A voter that has just been borne, like one that has just been woken, is out of the index of wakes until its lane has settled.
var _ = disksStories.tell(story{"a node takes its voter of a minted group, and hears a roll call in the same turn", strict, func(s *stage) {
	s.spareOnThree()
	s.pass(time.Second)
	s.hush(s.owner)
	s.drop(s.owner, s.b, wire.Update)
	_ = outcome(s.world, func(done func(*call.Error)) {
		question := s.delay(s.c, s.a, wire.Query, func() {
			s.c.operate(func(n *node.Node, done func(*call.Error)) {
				n.List(s.g.Function, "", service.LivingGroups, func(_ []string, _ string, err *call.Error) { done(err) })
			}, done)
		})
		s.pass(50 * ms) // in which all others answer
		birth := s.delay(s.owner, s.a, wire.Update, func() { s.begin(s.owner, s.put()) })
		resume := s.a.pause()
		for _, next := range []func(){birth, question, resume} {
			next()
			s.pass(5 * ms)
		}
	})
	s.isolate(s.owner, s.a) // so that only the directory can tell of the group
	if listed, _ := s.list(s.c); !slices.Contains(listed, s.g.Name) {
		s.failf("%s answered the roll call without entering its voter: %q", s.a.Name, listed)
	}
}, []string{"roll call overlooks a voter that is being woken"}})

var _ = disksStories.tell(
	story{"a name is minted, the power is cut, and it is first used when one of its nodes is out", strict, func(s *stage) {
		voters := s.spareBeforePowerCut()
		out := s.rand.IntN(len(voters))
		voters[out].crash()
		s.mustWriteAt(voters[(out+1)%len(voters)], failOverWithin)
	}, []string{"survey awaits a voter that has vouched for all"}},

	story{"an owner's volume and a follower's go back, and the third holder vouches only for the follower", strict, func(s *stage) {
		s.setApart()
		s.ownerAndFollowerVolumesGoBack(s.putAtOwner)
		s.drop(s.d, s.a, wire.Polled)
		for _, m := range s.machines { // so that the owner's old disk isn't exposed
			if m != s.a {
				s.drop(m, s.owner)
			}
		}
		s.startAndPress(3 * time.Second)
	}, []string{"survey does without any one voter"}},
)

// spareBeforePowerCut gives the first voters of a name that is still unused once the cluster is healthy again.
func (s *stage) spareBeforePowerCut() []*machine {
	voters := s.spare(s.c)
	s.pass(time.Second)
	s.keepsMemory = false
	for _, m := range s.machines {
		s.restart(m)
	}
	s.await(progressWithin, s.weakness)
	return voters
}

var _ = disksStories.tell(story{"a name is minted, the power is cut, and later one of its nodes restarts while another is out", strict, func(s *stage) {
	voters := s.spareBeforePowerCut()
	s.remember()
	voters[2].crash()
	s.pass(time.Second)
	s.restartCleanly(voters[1])
	s.mustWriteAt(voters[0], failOverWithin)
}, nil})

// goBackToBeforeAMove leaves a write of five voters with d alone, whom a move has since dropped.
func (s *stage) goBackToBeforeAMove(move func(next []*machine)) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.pass(2 * time.Second)
	unaware := func(of ...wire.Kind) {
		for _, m := range []*machine{s.c, s.b} {
			s.drop(anyone, m, of...)
			s.drop(m, anyone, wire.Consultation, wire.Call)
		}
	}
	unaware(wire.Update, wire.Release)
	next := []*machine{s.annex("far-"), s.byName["r1"], s.byName["r2"]}
	s.ownerAndFollowerVolumesGoBack(func() {
		s.putAtOwner()
		move(next)
	})
	unaware(wire.Release, wire.Hint)
	s.drop(anyone, s.a, wire.Release, wire.Consulted)
	for _, m := range s.machines { // so that the owner's old disk isn't exposed, and vouches
		if m != s.a {
			s.drop(m, s.owner)
		}
	}
	s.startAndPress(4 * time.Second)
}
