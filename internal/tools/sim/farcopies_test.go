package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestCopiesGoToTheFarthestTeamsAndOthersAreAskedAboutOnce(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-18", 1)
	l.must(t, func() {
		l.demand("deploy", deployment("score", 0))
		entry := l.edges[0]
		found := func(teams int, least, most time.Duration) (owner *machine, approach func()) {
			owner = l.edges[slices.IndexFunc(l.edges, func(m *machine) bool {
				trip := l.city.RoundTrip(entry.Profile, m.Profile)
				return m != entry && least <= trip && trip <= most
			})]
			team := func(i int) call.Group { return named("score", fmt.Sprint(owner.Name, "-", i)) }
			for i := range teams {
				l.call(&player{group: team(i)}, owner, "add", func(time.Duration) {})
			}
			l.pass(2 * time.Second)
			return owner, func() {
				for i := range teams {
					entry.process.post(func() { entry.process.node.Approach(team(i), "", call.Caller{}) })
				}
				l.pass(time.Second)
			}
		}
		near, approachNear := found(50, 0, 6*ms)
		_, approachMiddling := found(150, 8*ms, 9500*time.Microsecond)
		_, approachFar := found(40, 12*ms, 18*ms)

		approachMiddling()
		middling := entry.status().Copies
		if approachFar(); middling != 32 || entry.status().Copies != middling+40 {
			l.failf("the entry has %d copies, and had %d before it heard of the far teams", entry.status().Copies, middling)
		}
		approachNear()
		calls := near.status().Messages["call"]
		if approachNear(); near.status().Messages["call"] > calls+5 {
			l.failf("an owner got %d calls for teams that had been passed over", near.status().Messages["call"]-calls)
		}
	})
}
