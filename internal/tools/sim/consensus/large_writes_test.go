package consensus

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAFedWriteThatFitsNoFrameCommits(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Fed = true
		s.Demand("deploy", s.Deployment("churn", 0))
		s.Write(stage.Named("churn", "g"), "replace", sim.Argument{N: 1})
		s.Write(stage.Named("churn", "g"), "replace", sim.Argument{N: 2})
	})
}

func TestAVoterThatIsBeingCopiedCountsAsMissing(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.B.CrashKeeping(len(s.B.Disk.TurnEnds))
		for range 8 {
			s.Do(s.Owner, s.PutLarge())
		}
		s.Owner.CrashKeeping(len(s.Owner.Disk.TurnEnds)) // so that no history has those
		s.A.CrashKeeping(len(s.A.Disk.TurnEnds))
		s.Heal()
		s.Begin(s.Owner, s.Put())
		copying := func(m *sim.Machine) bool { return stage.Status(m).Counters.BytesCopied > 1<<20 }
		if !s.Within(sim.ProgressWithin, func() bool { return copying(s.Owner) || copying(s.A) }) {
			s.Failf("no snapshot begins")
		}
		if stage.Status(s.Owner).UnderStrength+stage.Status(s.A).UnderStrength == 0 {
			s.Failf("no group is under strength")
		}
	})
}
