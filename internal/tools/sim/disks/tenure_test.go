package disks

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// It is a race with the news of the recovery, so it takes many tries.
func TestAGroupThatMovedBehindACutServesNothingOnceItIsRecovered(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "moved-group-outlives-its-recovery", func() (broken error) {
		story := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
			g := countOn(s, call.Strict, s.Owner, s.A, s.B)
			lift := s.Isolate(s.Owner, s.A, s.C, s.D)
			s.Voter(g.TrackedGroup, s.C, s.D, s.Owner)
			s.Pass(5 * time.Second)
			s.WriteOff(s.Owner, s.A)
			mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
			s.AddOne(g, s.B)
			s.Pass(20*time.Second + s.UpTo(time.Second))
			lift()
			for range 200 {
				s.Pass(10 * ms)
				s.Send(sim.Pick(s.Rand, s.C, s.D), call.Request{Group: g.Group, Method: "count", Argument: sim.Encode(sim.Argument{Key: "n"})}, func(reply call.Reply) {
					if reply.Err == nil && reply.Version < g.Version {
						broken = fmt.Errorf("%s answers from version %d, after %d", reply.Node, reply.Version, g.Version)
					}
				})
			}
			s.Reinstate(s.Owner, s.A)
		}}
		for take := uint64(1); take <= 200 && broken == nil; take++ {
			if failure := story.Take(take); failure != "" {
				t.Fatal(failure)
			}
		}
		return broken
	})
}
