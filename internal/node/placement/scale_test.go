package placement_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

// alter gives a member that has changed in some way, or not at all.
func alter(m member.Member, all []member.Member, random *rand.Rand) member.Member {
	switch other := all[random.IntN(len(all))]; random.IntN(6) {
	case 0:
		m.Standing = []member.Standing{member.Active, member.Draining, member.Removed}[random.IntN(3)]
	case 1:
		m.Domain = other.Domain
	case 2:
		m.Metro, m.Lat, m.Lon = other.Metro, other.Lat, other.Lon
	case 3:
		m.Kind = other.Kind
	case 4:
		m.Incarnation++
	}
	return m
}

// outlook is what a node works out anew after a change of members.
func outlook(p *placement.Planner, self member.ID) [][]member.ID {
	return [][]member.ID{p.Watched(), p.Watchers(self), p.Neighbours(), p.Audience(self), p.Birth(), p.SystemVoters(7, 3), p.BoroughRegionals(), p.ForeignRegionals()}
}

func TestAPlannerThatFollowsChangesAgreesWithANewOne(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, city.Far, random.IntN(250), placement.Follow)
		if domains := random.IntN(8); domains > 0 && domains < 4 {
			for i := range w.members {
				w.members[i].Domain = fmt.Sprint(random.IntN(domains))
			}
		}
		self := w.members[random.IntN(1+random.IntN(len(w.members)))].ID
		old := placement.NewPlanner(w.policy, self, w)
		old.SetMembers(w.members)
		for range 20 {
			i := random.IntN(len(w.members))
			w.members[i] = alter(w.members[i], w.members, random)
			old.UpdateMembers(w.members[i : i+1])
			fresh := placement.NewPlanner(w.policy, self, w)
			fresh.SetMembers(w.members)
			if got, want := outlook(old, self), outlook(fresh, self); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: it has %v, not %v", seed, got, want)
			}
			for _, m := range w.members {
				if slices.Contains(old.Watched(), m.ID) != slices.Contains(fresh.Watchers(m.ID), self) {
					t.Fatalf("seed %d: %s and its watcher disagree", seed, m.Name)
				}
			}
		}
	}
}

// changes gives a function that drains a far edge or takes it back, and has an edge work out its outlook.
func changes(t testing.TB, edges int) func() {
	w := newWorld(t, city.Far, edges, placement.Follow)
	self, other := w.members[len(w.members)/2].ID, w.members[len(w.members)-1:]
	p := w.planner(self)
	return func() {
		other[0].Standing = map[bool]member.Standing{true: member.Draining, false: member.Active}[other[0].Standing == member.Active]
		p.UpdateMembers(other)
		outlook(p, self)
	}
}

func TestAChangeOfMembersAllocatesNoMoreInALargerCluster(t *testing.T) {
	if small, large := testing.AllocsPerRun(2, changes(t, 1200)), testing.AllocsPerRun(2, changes(t, 12000)); large > 2*small {
		t.Errorf("%.0f allocations among 1,240 nodes, and %.0f among 12,400", small, large)
	}
}

func BenchmarkChangeOfMembers(b *testing.B) {
	for _, edges := range []int{1200, 12000} {
		b.Run(fmt.Sprint(edges+edges/30), func(b *testing.B) {
			b.ReportAllocs()
			for change := changes(b, edges); b.Loop(); {
				change()
			}
		})
	}
}
