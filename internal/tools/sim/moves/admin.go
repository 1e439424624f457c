package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// mustNotRemove has a removal refused, and the node stay active once all is well again.
func mustNotRemove(s *stage.Stage, entry, m *sim.Machine) {
	err := s.Command(entry, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	if err == nil || err.MaybeApplied {
		s.Failf("the removal of %s gives %+v", m.Name, err)
	}
	s.Heal()
	s.Await(sim.RepairWithin, s.Weakness)
	for _, known := range s.Owner.Process.Node.Members() {
		if known.Standing != member.Active {
			s.Failf("%s is %s", known.Name, known.Standing)
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "the owner dies while it installs an import", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		parts := s.ExportParts()
		s.UseCopy(s.C)
		s.ImportAsItIs(parts)
		s.Pass(s.UpTo(10 * ms))
		s.Owner.CrashKeeping(0)
		for range 5 {
			s.Begin(s.C, s.Dump())
			s.Pass(s.UpTo(10 * ms))
		}
		s.Do(s.A, s.Put())
	}, Catches: []string{"copy shows half an import"}},

	stage.Story{Name: "a regional is removed while the root awaits its word", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1, r2, r3 := s.ByName["r1"], s.ByName["r2"], s.ByName["r3"]
		s.Destroy(r3)
		s.KeepsMemory = false // r2's machine is booted
		s.Restart(r2)
		s.Pass(time.Second)
		mustNotRemove(s, r1, r3)
	}, Catches: []string{"standing is written with no quorum"}},

	stage.Story{Name: "a node that has slept through a replacement is asked to remove the old disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		wake := s.Once(s.B.Pause())
		s.Destroy(s.C)
		s.C.Start()
		s.Pass(3 * time.Second)
		back := s.Isolate(s.B)
		wake()
		s.After(100*ms, back)
		mustNotRemove(s, s.B, s.C)
	}, Catches: []string{"late removal falls on a new disk"}},
)
