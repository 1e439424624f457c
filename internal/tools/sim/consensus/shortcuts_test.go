package consensus

import (
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAShortCutAmongEdgesDoesNotWakeTheRegional(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12-dense-2ms", 1)
	l.Must(t, func() {
		owner := l.Edges[len(l.Edges)-1]
		entry, g := l.Standby(owner), l.Players[owner][0].Group
		var partner, regional *sim.Machine
		for _, m := range l.Machines {
			if m.Kind == member.Regional {
				regional = m
			} else if m.Domain != owner.Domain {
				partner = m
			}
		}
		l.Voter(&sim.TrackedGroup{Group: g}, owner, partner, regional)
		owner.DiskLag += ms // so that the write takes the short cut
		l.CallEach(l.Players[owner][1:], owner, "add", time.Second)
		l.Pass(time.Second)
		before := stage.Status(entry).Messages["vote"]
		l.AnswerTo(entry, g, "add")
		if votes := stage.Status(entry).Messages["vote"] - before; votes != 1 {
			l.Failf("the entry has got %d votes", votes)
		}
	})
}
