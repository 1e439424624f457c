package sim

import (
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
)

func TestAShortCutAmongEdgesDoesNotWakeTheRegional(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12-dense-2ms", 1)
	l.must(t, func() {
		owner := l.edges[len(l.edges)-1]
		entry, g := l.standby(owner), l.players[owner][0].group
		var partner, regional *machine
		for _, m := range l.machines {
			if m.Kind == member.Regional {
				regional = m
			} else if m.Domain != owner.Domain {
				partner = m
			}
		}
		l.voter(&group{Group: g}, owner, partner, regional)
		l.pass(time.Second)
		ask(owner.process, func(n *node.Node) bool { n.SetPace(true, false); return true })
		before := entry.status().Messages["vote"]
		l.answerTo(entry, g, "add")
		if votes := entry.status().Messages["vote"] - before; votes != 1 {
			l.failf("the entry has got %d votes", votes)
		}
	})
}
