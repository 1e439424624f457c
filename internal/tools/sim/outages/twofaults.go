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

func growToFiveRegionals(s *stage.Stage) {
	for _, name := range []string{"r4", "r5"} {
		s.AddRegional(name, name, s.Owner.Metro)
	}
}

// awaitDirectoryOf waits until the root and the stage's shard each have a replica, with a settled config, on so many regionals that run.
func awaitDirectoryOf(s *stage.Stage, voters int) {
	s.Await(sim.RepairWithin, func() string {
		for _, g := range []state.Group{directory.Root, directory.Parent(state.GroupOf(s.G.Group))} {
			holders := slices.DeleteFunc(s.AllOf(member.Regional), func(m *sim.Machine) bool {
				v := m.Disk.VoterOf(g.Public())
				return m.Process == nil || v == nil || !v.Header.Settled() || len(v.Header.Config.Voters) != voters
			})
			if len(holders) != voters {
				return fmt.Sprintf("%d regionals hold %s as a group of %d", len(holders), g, voters)
			}
		}
		return ""
	})
}

// mustBear has groups born in a shard that exists, and in one that doesn't, which takes the root.
func mustBear(s *stage.Stage) {
	first := s.G
	for _, s.G = range []*sim.TrackedGroup{s.AddNamed(s.NameInShardOf(first), first.Level), s.AddGroup(first.Function, first.Level)} {
		s.MustWriteAt(s.C, sim.ProgressWithin)
	}
	s.G = first
}

func twoRegionals(s *stage.Stage) (a, b *sim.Machine) {
	all := s.AllOf(member.Regional)
	order := s.Rand.Perm(len(all))
	return all[order[0]], all[order[1]]
}

var _ = Stories.Tell(
	stage.Story{Name: "one of five regionals is out, and the machine of another crashes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		out, crashed := twoRegionals(s)
		out.Crash()
		s.Pass(time.Second)
		s.KeepsMemory = false
		s.Restart(crashed)
		mustBear(s)
	}, Catches: []string{"the directory has three voters"}},

	stage.Story{Name: "an upgrade is finished on five regionals, and two of them go out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		_, next := s.Releases()
		growToFiveRegionals(s)
		for _, m := range s.Machines {
			m.Install(next)
			s.Await(sim.ProgressWithin, s.Weakness)
		}
		s.Demand("finish", func(at *node.Node, done func(*call.Error)) { at.RaiseVersion(next.Latest, nil, done) })
		awaitDirectoryOf(s, 5)
		a, b := twoRegionals(s)
		s.Isolate(a)
		s.Isolate(b)
		mustBear(s)
	}},

	stage.Story{Name: "one of five regionals is out for long, and comes back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		out, _ := twoRegionals(s)
		out.Crash()
		awaitDirectoryOf(s, 3)
		mustBear(s)
		out.Start()
		awaitDirectoryOf(s, 5)
	}},

	stage.Story{Name: "the power is cut, and one of five regionals comes back with no disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		lost, _ := twoRegionals(s)
		s.KeepsMemory = false
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		lost.ReplaceDisk(sim.NewDisk())
		s.Heal()
		mustBear(s)
	}, Catches: []string{"the root waits for its own directory"}},

	// So it goes with disks that prove to be old: they vouch for their peers before they are exposed.
	stage.Story{Name: "the power is cut, and two of five regionals vouch and then lose their disks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		awaitDirectoryOf(s, 5)
		a, b := twoRegionals(s)
		s.KeepsMemory = false
		for _, m := range s.Machines {
			m.CrashKeeping(0)
		}
		liftA, liftB := s.Drop(a, stage.Anyone, wire.Polled), s.Drop(b, stage.Anyone, wire.Polled)
		for _, m := range s.Machines {
			m.Start()
		}
		s.Pass(2 * time.Second)
		for _, m := range []*sim.Machine{a, b} {
			m.Crash()
			m.ReplaceDisk(sim.NewDisk())
		}
		liftA()
		liftB()
		for _, m := range []*sim.Machine{a, b} {
			m.Start()
		}
		s.Demand("a write of the root", func(at *node.Node, done func(*call.Error)) { at.SwapSetting("probe", nil, []byte("1"), done) })
	}, Catches: []string{"the root's survey awaits an empty disk"}},

	stage.Story{Name: "one of five regionals is drained", Kind: stage.Strict, Play: func(s *stage.Stage) {
		growToFiveRegionals(s)
		leaving, _ := twoRegionals(s)
		if !s.Drain(leaving, sim.RepairWithin) {
			s.Failf("stuck: the drain of %s doesn't end: %+v", leaving.Name, stage.Status(leaving))
		}
		mustBear(s)
		s.SetStanding(member.Active, leaving)
		awaitDirectoryOf(s, 5)
	}},
)
