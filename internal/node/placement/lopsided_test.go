package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// A group that counts as lopsided keeps its nodes under strength until it is repaired, so its owner must have a plan.
func TestEveryLopsidedGroupHasARepair(t *testing.T) {
	lopsided := 0
	for seed := range uint64(20000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var members []member.Member
		regionals, domains, metros := 3+random.IntN(3), 1+random.IntN(5), 1+random.IntN(2)
		for i := range regionals + random.IntN(7) {
			m := member.Member{DiskID: 1, Standing: member.Active, Incarnation: 1}
			m.Name, m.Kind, m.Domain, m.Metro = fmt.Sprint("n", i), member.Edge, fmt.Sprint(random.IntN(domains)), fmt.Sprint(random.IntN(metros))
			if m.ID, m.Lon = member.IDOf(m.Name), random.Float64()/10; i < regionals {
				m.Kind = member.Regional
			}
			members = append(members, m)
		}
		g := Group{Level: call.Strict, System: random.IntN(4) == 0}
		pool := members
		if g.System {
			pool = members[:regionals]
		}
		for _, i := range random.Perm(len(pool))[:min((len(pool)-1)|1, 3+2*random.IntN(2))] {
			g.Voters = append(g.Voters, pool[i].ID)
		}
		p := NewPlanner(Follow, g.Voters[0], allWell{})
		if p.SetMembers(slices.Clone(members)); !p.Lopsided(g.Voters, g.Voters[0], g.System) {
			continue
		}
		lopsided++
		if plan, ok := p.Decide(g, 0); !ok || p.Lopsided(plan.Voters, plan.Voters[0], g.System) {
			t.Fatalf("seed %d: %+v gets %+v among %+v", seed, g, plan, members)
		}
	}
	if lopsided < 500 {
		t.Errorf("only %d groups were lopsided", lopsided)
	}
}
