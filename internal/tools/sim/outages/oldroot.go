package outages

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func addRegionals(s *stage.Stage, names ...string) (added []*sim.Machine) {
	for _, name := range names {
		added = append(added, s.AddRegional(name, name, s.Owner.Metro))
	}
	return added
}

func rootAt(m *sim.Machine) (header state.Header) {
	if voter := m.Disk.VoterOf(directory.Root.Public()); voter != nil {
		header = voter.Header
	}
	return header
}

func moveRoot(s *stage.Stage, voters ...*sim.Machine) {
	s.Voter(&sim.TrackedGroup{Group: directory.Root.Public()}, voters...)
}

// oldRoot is the root's five voters, as two of them are about to miss a write and a move.
type oldRoot struct {
	*stage.Stage
	owner, follower, holder *sim.Machine
	lagging                 []*sim.Machine
	copied                  *sim.Disk      // the follower's
	out                     []*sim.Machine // once the disks have gone back
}

func copyRootFollower(s *stage.Stage) oldRoot {
	awaitDirectoryOf(s, 5)
	s.Pass(2 * time.Second)
	var voters []*sim.Machine
	for _, voter := range rootAt(s.ByName["r1"]).Config.Voters {
		voters = append(voters, s.Machines[slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return stage.ID(m) == voter.Node })])
	}
	s.Blind = true
	for _, m := range voters[3:] {
		s.Drop(stage.Anyone, m, wire.Update, wire.Release, wire.Changes)
		s.Drop(m, stage.Anyone, wire.Consultation, wire.Call)
	}
	return oldRoot{s, voters[0], voters[1], voters[2], voters[3:], voters[1].Disk.AfterCrash(0), nil}
}

// writeAndLeave moves the root to its owner and two newcomers. The third holder of the write deletes its replica, and then gets a new disk, which knows nothing of the move.
func (s oldRoot) writeAndLeave(next ...*sim.Machine) {
	s.write()
	s.Await(sim.RepairWithin, func() string {
		if !s.leave(next) {
			return s.holder.Name + " keeps its voter of the root"
		}
		return ""
	})
	s.holder.ReplaceDisk(sim.NewDisk())
	s.holder.Start()
	s.Pass(5 * time.Second)
}

func (s oldRoot) write() {
	for _, m := range s.Machines { // so that the owner is the follower's only witness
		if m != s.owner {
			s.Drop(s.follower, m, wire.Ack, wire.Promise, wire.Update, wire.Prepare)
		}
	}
	s.MustWork(s.swapAt(s.owner, "1"))
	for _, m := range append([]*sim.Machine{s.owner, s.follower, s.holder}, s.lagging...) {
		s.Drop(stage.Anyone, m, wire.Enlist)
	}
}

// leave asks for the move, and reports whether the holder has deleted its replica.
func (s oldRoot) leave(next []*sim.Machine) bool {
	moveRoot(s.Stage, s.owner, next[0], next[1])
	s.Pass(300 * ms)
	return s.holder.Disk.VoterOf(directory.Root.Public()) == nil
}

// leaveHolderWithoutCatalog has the root move to regionals of which the third holder of the write never hears.
func leaveHolderWithoutCatalog(s *stage.Stage) (root oldRoot, next []*sim.Machine) {
	growToFiveRegionals(s)
	root = copyRootFollower(s)
	s.Drop(stage.Anyone, root.holder, wire.Changes)
	s.Drop(root.holder, stage.Anyone, wire.Call)
	next = joinUnheard(s)
	root.write()
	for tries := 0; tries < 40 && !root.leave(next); {
		tries++
	}
	if config := rootAt(root.owner).Config; config.Joint() || len(config.Voters) != 3 {
		s.Failf("the root has not moved: %v", config)
	}
	return root, next
}

// joinUnheard adds two regionals, and doesn't wait for the others to hear of them.
func joinUnheard(s *stage.Stage) (added []*sim.Machine) {
	for _, name := range []string{"r6", "r7"} {
		profile := s.Machines[0].Profile
		profile.Name, profile.Domain, profile.Metro = name, name, s.Owner.Metro
		m := s.AddMachine(profile)
		m.Start()
		added = append(added, m)
	}
	s.Pass(3 * time.Second)
	return added
}

func (s oldRoot) swapAt(m *sim.Machine, value string) *call.Error {
	return sim.Outcome(s.World, func(done func(*call.Error)) {
		m.Operate(func(n *node.Node, done func(*call.Error)) { n.SwapSetting("probe", nil, []byte(value), done) }, done)
	})
}

// goBack loses the owner's disk and puts the follower's back. The old voters get no news of the move but by asking.
func (s oldRoot) goBack(newcomers []*sim.Machine, lost ...wire.Kind) {
	s.owner.ReplaceDisk(sim.NewDisk())
	s.follower.ReplaceDisk(s.copied)
	s.follower.Watermark.Run = 0
	s.Heal()
	for _, m := range s.out {
		s.Isolate(m)
	}
	for _, m := range newcomers {
		s.Drop(m, stage.Anyone, wire.Update, wire.Prepare, wire.Release, wire.Hint, wire.Consulted, wire.Answer)
	}
	for _, m := range append([]*sim.Machine{s.follower, s.holder}, s.lagging...) {
		s.Drop(stage.Anyone, m, append(lost, wire.Hint, wire.Release)...)
	}
	for _, m := range s.Machines { // so the empty owner gets no later catalog either
		if m != s.owner && m != s.follower && m != s.holder && !slices.Contains(s.lagging, m) && len(lost) > 0 {
			s.Drop(m, s.owner, lost...)
		}
	}
	for range 3 {
		s.Pass(time.Second)
		s.lagging[0].Campaign(&sim.TrackedGroup{Group: directory.Root.Public()})
		if s.swapAt(s.lagging[0], "2") == nil {
			s.Failf("%s: the root has gone on under its old config", stage.IsLost)
		}
	}
}

// cutPowerAndLose costs the root's first voters their disks. A sixth regional stays out.
func cutPowerAndLose(s *stage.Stage, disks int) (voters []*sim.Machine, out *sim.Machine) {
	growToFiveRegionals(s)
	awaitDirectoryOf(s, 5)
	voters = s.AllOf(member.Regional)
	out = addRegionals(s, "r6")[0]
	s.KeepsMemory, s.Blind = false, false
	for _, m := range s.Machines {
		m.CrashKeeping(0)
	}
	for _, m := range voters[:disks] {
		m.ReplaceDisk(sim.NewDisk())
	}
	for _, m := range s.Machines {
		if m != out {
			m.Start()
		}
	}
	return voters, out
}

// mustWriteRoot tries a new setting each time, since a try that has timed out may yet take effect.
func mustWriteRoot(s *stage.Stage) {
	s.Demand("a write of the root", func(at *node.Node, done func(*call.Error)) {
		at.SwapSetting(fmt.Sprint("probe", s.Unique()), nil, []byte("1"), done)
	})
}

// goBackBesideThird has a write on three of the root's voters, and puts two of their disks back to before it. All machines are left stopped.
func goBackBesideThird(s *stage.Stage) oldRoot {
	growToFiveRegionals(s)
	s.Remember()
	root := copyRootFollower(s)
	owners := root.owner.Disk.AfterCrash(0)
	root.write()
	for _, m := range s.Machines {
		m.Crash()
	}
	root.owner.ReplaceDisk(owners)
	root.follower.ReplaceDisk(root.copied)
	return root
}

// mustKeepWrite has the voters that lack the write try to go on, until the holder gets its volume back.
func (s oldRoot) mustKeepWrite(mount func()) {
	for range 3 {
		s.Pass(2 * time.Second)
		if s.swapAt(s.lagging[0], "2") == nil {
			s.Failf("%s: the root has gone on without its setting", stage.IsLost)
		}
	}
	mount()
	s.Heal()
	s.Demand("a write that follows the first", func(at *node.Node, done func(*call.Error)) { at.SwapSetting("probe", []byte("1"), []byte("1"), done) })
}

var _ = Stories.Tell(
	stage.Story{Name: "two of the root's volumes go back, and the third that holds a write isn't mounted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		root := goBackBesideThird(s)
		mount := root.holder.StartUnmounted()
		s.Heal()
		root.mustKeepWrite(mount)
	}, Catches: []string{"an empty disk vouches for those that went back"}},

	stage.Story{Name: "two of the root's volumes go back, and the third that holds a write vouches before it loses its volume", Kind: stage.Strict, Play: func(s *stage.Stage) {
		root := goBackBesideThird(s)
		s.Heal()
		s.Drop(root.holder, stage.Anyone, wire.Polled, wire.Promise, wire.Prepare, wire.Update)
		s.Pass(2 * time.Second)
		mount := root.holder.StartUnmounted()
		s.Heal()
		root.mustKeepWrite(mount)
	}, Catches: []string{"the root's survey does without a third bad disk"}},

	stage.Story{Name: "the root moves and is amid its next move, and then its owner's disk is lost and a follower's goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		next := addRegionals(s, "r6", "r7", "r8", "r9")
		root := copyRootFollower(s)
		root.writeAndLeave(next...)
		s.Await(sim.ProgressWithin, func() string {
			moveRoot(s, root.owner, next[2], next[3])
			if !s.Within(300*ms, func() bool { return new(rootAt(root.owner).Config).Next() != nil }) {
				return "the move has no joint config"
			}
			return ""
		})
		s.Drop(next[3], stage.Anyone, wire.Ack)
		s.Drop(next[2], stage.Anyone, wire.Ack)
		s.Pass(500 * ms)
		for _, m := range next {
			if h := rootAt(m); !h.Config.Joint() {
				s.Failf("%s has %v", m.Name, h.Config)
			}
		}
		root.goBack(next)
	}, Catches: []string{"a joint config of the root ends no earlier one"}},

	stage.Story{Name: "the root moves to new regionals, and then its owner's disk is lost and a follower's goes back to before they joined", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		root := copyRootFollower(s)
		next := joinUnheard(s)
		root.writeAndLeave(next...)
		root.goBack(next, wire.Changes)
	}, Catches: []string{"an old disk asks only the regionals that it knows"}},

	stage.Story{Name: "the root moves to regionals that then go out, and its owner's disk is lost and a follower's goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		next := addRegionals(s, "r6", "r7")
		root := copyRootFollower(s)
		root.writeAndLeave(next...)
		root.out = next
		root.goBack(next)
	}, Catches: []string{"an old disk does without a regional that is out"}},

	stage.Story{Name: "the root leaves a holder that lacks the catalog, and then its owner's disk is lost and a follower's goes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		root, next := leaveHolderWithoutCatalog(s)
		root.goBack(next, wire.Changes)
	}, Catches: []string{"a regional forgets that the root has left it"}},

	stage.Story{Name: "the root leaves a holder that lacks the catalog, and any replica that this keeps is damaged", Kind: stage.Strict, Play: func(s *stage.Stage) {
		root, next := leaveHolderWithoutCatalog(s)
		s.Isolate(root.follower)
		s.KeepsMemory = true
		root.holder.Crash()
		if voter := root.holder.Disk.VoterOf(directory.Root.Public()); voter != nil {
			root.holder.Disk.Keys.Delete(root.holder.Disk.KeysUnder(sim.SlotPrefix(voter.Slot))[0])
			root.holder.Spoilt = true
		}
		root.holder.Start()
		s.Pass(3 * time.Second)
		root.goBack(next, wire.Changes)
	}, Catches: []string{"a regional forgets that the root has left it"}},

	stage.Story{Name: "a power cut costs the root a disk, and a regional that holds nothing stays out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		cutPowerAndLose(s, 1)
		mustWriteRoot(s)
	}, Catches: []string{"the root awaits a regional that has no vote"}},

	stage.Story{Name: "a power cut costs the root two disks, and a regional that holds nothing stays out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters, out := cutPowerAndLose(s, 2)
		s.Await(sim.ProgressWithin, func() string {
			if said := stage.Status(voters[2]).Unexcused; !slices.Contains(said, out.Name) {
				return fmt.Sprintf("%s doesn't say that it awaits %s, but only %v", voters[2].Name, out.Name, said)
			}
			return ""
		})
		out.ReplaceDisk(sim.NewDisk()) // as status advises
		out.Start()
		mustWriteRoot(s)
	}},
)
