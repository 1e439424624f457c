package outbox

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestSeedsWithFeeds(t *testing.T) {
	t.Parallel()
	summary := stage.Sweep(t, sim.FedFrom, *stage.Seeds/5)
	t.Logf("\n%s", summary)
	for _, name := range []string{"fed repeats", "fed calls by admin", "fed calls by group", "fed calls by timer", "fed $expire", "fed $migrate", "fed $import", "fed $patch", "fed $delete", "full feeds",
		"moves", "takeovers"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

// If it stored each attempt, what has yet to commit would soon fit no frame.
func TestAShardWithNoQuorumStoresNoBatch(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		f, regionals := feedOf(s), s.AllOf(member.Regional)
		for _, left := range regionals {
			others := slices.DeleteFunc(slices.Clone(regionals), func(m *sim.Machine) bool { return m == left })
			for _, m := range others {
				m.CrashKeeping(len(m.Disk.TurnEnds))
			}
			s.Pass(5 * time.Second)
			s.Do(s.Owner, s.PutLarge())
			s.Pass(time.Minute)
			for _, m := range others {
				m.Start()
			}
			s.Await(sim.ProgressWithin, s.Weakness)
			if f.CatchUp(); f.Stats["fed repeats"] > 20 {
				s.Failf("the feed has %d repeats", f.Stats["fed repeats"])
			}
		}
	})
}

func TestCodeThatWasStoredWithoutItsFeedGetsItWhenDeployedAgain(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment(s.G.Function, 1)) // as a release with no feeds reads the manifest
		feedOf(s)
	})
}
