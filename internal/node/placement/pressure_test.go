package placement_test

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func TestABusyProcessorShedsFewGroupsAndTheBusiest(t *testing.T) {
	const strain, seconds, mostCalls = 50 * time.Millisecond, 20, 100
	for name, c := range map[string]struct {
		processor, disk time.Duration
		busy            bool
	}{"processor": {strain, 0, true}, "disk": {0, strain, false}} {
		w := newWorld(t, city.Far, 96, placement.Follow)
		p := w.planner(home)
		voters, shed, callsOfShed := p.Voter(home, placement.Group{}), 0, 0
		for ; w.now < seconds*time.Second; w.now += 2 * time.Millisecond {
			_, w.full[home] = p.Feel(c.processor, c.disk, w.now)
			g, calls := placement.Group{Level: call.Strict, Voters: voters, Tally: new(placement.Tally)}, 1+w.random.IntN(mostCalls)
			for range calls {
				g.Tally.Note(home, w.now)
			}
			if plan, ok := p.Decide(g, w.now); ok && plan.Reason == placement.ReasonShed {
				shed, callsOfShed = shed+1, callsOfShed+calls
			}
		}
		few, busiest := shed < 15*seconds, callsOfShed > shed*mostCalls*2/3
		if shed == 0 || few != c.busy || busiest != c.busy || p.KeepsCopies() != c.busy {
			t.Errorf("%s: shed %d groups with %d calls; keeps copies: %v", name, shed, callsOfShed, p.KeepsCopies())
		}
	}
}
