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

func TestADenseCitysGroupsBearTheLossOfANeighbouringDomain(t *testing.T) {
	spec, _ := city.Named("far-32-dense")
	w := worldOf(t, spec, placement.Follow)
	for _, cell := range w.edgesFrom(home) {
		p, domains := w.planner(cell), map[string]int{}
		voters := p.BirthAt(cell)
		for _, id := range voters {
			domains[w.member(id).Domain]++
		}
		if len(voters) != 5 || len(domains) != 4 || domains[w.member(cell).Domain] != 2 || !slices.Contains(voters, p.Watchers(cell)[0]) {
			t.Errorf("a group at %s has voters in %v, and its third entry among them: %v", w.member(cell).Name, domains, slices.Contains(voters, p.Watchers(cell)[0]))
		}
	}
}
