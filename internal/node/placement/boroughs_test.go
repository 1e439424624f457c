package placement

import (
	"slices"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

type allUp struct{ Health }

func (allUp) Up(member.ID) bool { return true }

func TestBoroughsKeepTheirSizeAsTheClusterGrows(t *testing.T) {
	for edges, boroughs := range map[int]int{96: 1, 1200: 1, 2400: 2, 12000: 8} {
		c, err := city.Sized(city.Far, edges).Generate()
		if err != nil {
			t.Fatal(err)
		}
		var members []member.Member
		for _, n := range c.Nodes {
			members = append(members, member.Member{Profile: n, ID: member.IDOf(n.Name), DiskID: 1, Standing: member.Active})
		}
		last := len(members) - 1
		p := NewPlanner(Follow, members[last-1].ID, allUp{})
		p.SetMembers(members[:last])
		a := p.atlas()
		home, before, sizes := &a.metros[a.self.metro], map[*node]int{}, make([]int, boroughs)
		for _, e := range home.edges {
			before[e] = home.boroughOf(e)
			sizes[before[e]]++
		}
		if t.Log(edges, sizes); slices.Max(sizes) > 2*slices.Min(sizes) || slices.Max(sizes) > mostBoroughEdges {
			t.Errorf("%d edges: the boroughs have %v", edges, sizes)
		}
		for _, id := range p.BoroughRegionals() {
			if home.boroughOf(a.byID[id]) != p.Borough() {
				t.Errorf("%d edges: one reports to another borough's regional", edges)
			}
		}
		if own, foreign := len(p.BoroughRegionals()), len(p.ForeignRegionals()); own < 3 || own > 20 || foreign != 3*boroughs-1 {
			t.Errorf("%d edges: one has %d regionals, and %d foreign ones", edges, own, foreign)
		}
		p.UpdateMembers(members[last:])
		moved := 0
		for e, borough := range before {
			if home.boroughOf(e) != borough {
				moved++
			}
		}
		if moved > 10 {
			t.Errorf("%d edges: one more moves %d to another borough", edges, moved)
		}
	}
}
