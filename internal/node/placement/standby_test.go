package placement_test

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func TestALoadedGroupHasAVoterAtItsStandby(t *testing.T) {
	for _, queues := range []time.Duration{0, time.Millisecond} {
		w := newWorld(t, city.Far, 96, placement.Follow)
		w.queues = queues
		for _, cell := range w.edgesFrom(home) {
			p := w.planner(cell)
			if standby := p.Neighbours()[0]; !slices.Contains(p.BirthAt(cell), standby) {
				t.Errorf("with queues of %v, a group loaded at %s has no voter at %s", queues, w.member(cell).Name, w.member(standby).Name)
			}
		}
	}
}
