package disks

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// awaitHeld gives the one of two unmounted machines that may not join.
func awaitHeld(s *stage.Stage, pair ...*sim.Machine) (held *sim.Machine) {
	s.Await(sim.ProgressWithin, func() string {
		i := slices.IndexFunc(pair, func(m *sim.Machine) bool { return stage.Status(m).Held != "" })
		if i < 0 || !stage.Status(pair[1-i]).Ready {
			return "one node should be held, and the other ready"
		}
		held = pair[i]
		return ""
	})
	return held
}

var _ = Stories.Tell(
	stage.Story{Name: "two voters of three start without their volumes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.PutEverywhere()
		mounts := []func(){s.Owner.StartUnmounted(), s.A.StartUnmounted()}
		held := awaitHeld(s, s.Owner, s.A)
		problems := fmt.Sprint(stage.PlainStatus(s.StatusAt(s.B)).Problems)
		if !strings.Contains(problems, s.G.String()) || !strings.Contains(problems, "--lose-groups "+held.Name) {
			s.Failf("status says %s", problems)
		}
		mustRefuseOne(s, "lose their majority", s.RemoveDead(s.B, held))
		for _, mount := range mounts {
			mount()
		}
	}, Catches: []string{"a new disk takes its name unasked", "an empty disk answers for the last"}},

	stage.Story{Name: "a node waits for its volume, and the groups that can do without it are repaired", Kind: stage.Strict, Play: func(s *stage.Stage) {
		needy := s.G
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		s.MustWriteAt(s.A, sim.ProgressWithin)
		s.SettleOn(s.C, s.A, s.B)
		s.Destroy(s.Owner)
		mount := s.A.StartUnmounted()
		s.A.Crash()
		s.Owner.Start()
		s.Await(sim.ProgressWithin, func() string { return unless(stage.Status(s.Owner).Ready, "the first node isn't let in") })
		s.A.Start()
		s.Pass(45 * time.Second)
		if info, err := s.Inspect(s.B, s.G); err != nil || slices.Contains(info.Replicas, s.A.Name) {
			s.Failf("a group still counts on a node that is held: %+v, %v", info, err)
		}
		s.G = needy
		mount()
	}, Catches: []string{"a held node passes for up"}},

	stage.Story{Name: "two regionals of three start without their volumes, and no machine boots", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		mounts := []func(){s.ByName["r1"].StartUnmounted(), s.ByName["r2"].StartUnmounted()}
		s.Pass(3 * time.Second)
		for _, mount := range mounts {
			mount()
		}
	}, Catches: []string{"an empty store moves the watermark"}},

	stage.Story{Name: "a voter is given up, and another is then exposed as old before the repair", Kind: stage.Strict, Play: func(s *stage.Stage) {
		old := s.A.Disk.AfterCrash(0)
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		s.A.Crash()
		s.Destroy(s.Owner)
		s.WriteOff(s.Owner)
		s.PutBack(s.A, old)
		s.Await(sim.ProgressWithin, func() string {
			return unless(s.A.Process != nil && strings.Contains(stage.Status(s.A).Held, g.String()), "the node that has set its disk aside isn't held")
		})
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, s.A.Name+" may hold later writes")
		s.WriteOff(s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.Reinstate(s.Owner, s.A)
		s.AddOne(g, s.Machines...)
	}},

	stage.Story{Name: "two voters of three are down, and get plain removals", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Owner.Crash()
		s.A.Crash()
		s.Owner.OldDisk = true
		s.SetStanding(member.Removed, s.Owner)
		for _, standing := range []member.Standing{member.Removed, member.RemovedDrained} {
			err := s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.SetStanding(s.A.Name, standing, done) })
			if err == nil || err.Code != call.Conflict {
				s.Failf("a removal that takes a majority gives %v", err)
			}
		}
		s.Reinstate(s.Owner)
	}, Catches: []string{"a plain removal skips the gate"}},

	stage.Story{Name: "a domain's edges are wiped together, while other edges are out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Annex("far")
		far := s.Machines[len(s.Machines)-16:]
		s.Isolate(far[0])
		far[1].Crash()
		for _, m := range append(far[2:12:12], s.A) {
			s.Destroy(m)
			m.Start()
		}
		s.Await(10*time.Second, func() string {
			return unless(!slices.ContainsFunc(append(far[2:12:12], s.A), func(m *sim.Machine) bool { return !stage.Status(m).Ready }), "a wiped node isn't let in")
		})
	}},
)

func unless(holds bool, complaint string) string {
	if holds {
		return ""
	}
	return complaint
}
