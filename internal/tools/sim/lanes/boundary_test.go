package lanes

import (
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestTheWatchOnALaneSeesAHiddenWrite(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		n := s.A.Process.Node
		shared, stranger := n.WatchLane(nil), member.IDOf("stranger")
		if field := sim.ChangedBy(func() { n.Links().Strain(stranger) }, true, shared...); field != "" {
			s.Failf("a lane's read changes %s", field)
		}
		if sim.ChangedBy(func() { n.Links().SpokenAt(stranger) }, true, shared...) == "" {
			s.Failf("a read that makes a peer's record goes unseen")
		}
	}}.TakeAll(t)
}
