package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/node/state"
)

func TestResidentsKeepNamesAndOrderAsTheyGrowAndShrink(t *testing.T) {
	var s residents
	var order []*Replica
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 40_000 {
		name, shrinking := state.Group(fmt.Sprint(random.IntN(500))), step/5000%2 == 1
		i := slices.IndexFunc(order, func(r *Replica) bool { return r.Group == name })
		switch r := s.get(name); {
		case (r == nil) != (i < 0) || r != nil && r != order[i]:
			t.Fatalf("step %d: %q gave the wrong replica", step, name)
		case r == nil && !shrinking:
			order = append(order, &Replica{Group: name})
			s.add(order[len(order)-1])
		case r == nil:
		case shrinking || random.IntN(4) == 0:
			order = slices.Delete(order, i, i+1)
			s.remove(r)
			s.remove(r)
		default:
			order = append(slices.Delete(order, i, i+1), r)
			s.touch(r)
		}
		var listed []*Replica
		for r := s.first; r != nil; r = r.after {
			listed = append(listed, r)
		}
		if !slices.Equal(listed, order) || s.count != len(order) || len(s.places) > 16*max(len(order), 16) {
			t.Fatalf("step %d: %d are listed and %d counted in %d places, of %d", step, len(listed), s.count, len(s.places), len(order))
		}
	}
}

func TestResidentsShareOnlyEqualListsOfVoters(t *testing.T) {
	var s residents
	for i := range uint32(1000) {
		voters := []state.VoterID{{Node: 1, Serial: i / 2}, {Node: 2, Incarnation: i % 2}}
		a, b := state.Config{Voters: slices.Clone(voters)}, state.Config{Voters: slices.Clone(voters)}
		s.shareVoters(&a)
		s.shareVoters(&b)
		if !slices.Equal(a.Voters, voters) || !slices.Equal(b.Voters, voters) || &a.Voters[0] != &b.Voters[0] {
			t.Fatalf("two lists of %v became %v at %p and %v at %p", voters, a.Voters, a.Voters, b.Voters, b.Voters)
		}
	}
}
