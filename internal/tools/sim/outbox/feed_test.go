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
	unseen := []string{"fed repeats", "fed calls by admin", "fed calls by group", "fed calls by timer", "fed $expire", "fed $migrate", "fed $import", "fed $patch", "fed $delete", "full feeds",
		"moves", "takeovers"}
	// Few seeds fill a feed, and any change to the node draws them anew. So more are played until one has.
	for batch, played := *stage.Seeds/5, uint64(0); len(unseen) > 0; played += batch {
		if played >= 5*batch {
			t.Fatalf("none of %d seeds had %q", played, unseen)
		}
		summary := stage.Sweep(t, sim.FedFrom+played, batch)
		t.Logf("\n%s", summary)
		unseen = slices.DeleteFunc(unseen, func(name string) bool { return summary.Stats[name] > 0 })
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
