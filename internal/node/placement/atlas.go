package placement

import (
	"cmp"
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
)

const (
	nearbyEdges       = 48 // how many of a node's nearest edges are remembered
	partnerEdges      = 15 // how many of those may share its groups
	partnersPerDomain = 3
)

// traits are all that planning needs of a member's record.
type traits struct {
	id            member.ID
	edge, active  bool
	metro, domain int
	at            point
	smallness     float64 // 0 for a standard edge or better, towards 1 for a tiny one
}

// node is a member in the form that planning needs.
type node struct {
	traits
	rank  float64 // a regional's place among those of its metro, from 0 to 1
	gauge *gauge  // nil if never measured
	surroundings
}

// surroundings are filled on first use, since one planner looks at few of a large cluster's nodes.
type surroundings struct {
	nearby, partners []*node
	watchers         []member.ID
	ideals           []ideal // one for each deadline
	detour           detour
}

// point is a place in kilometres from the Earth's centre. Within a metro a chord is as good as an arc, and far cheaper.
type point struct{ x, y, z float64 }

func pointAt(lat, lon float64) point {
	const radians, earthRadiusKm = math.Pi / 180, 6371
	sinLat, cosLat := math.Sincos(lat * radians)
	sinLon, cosLon := math.Sincos(lon * radians)
	// Whole metres hide the last-bit differences between processors.
	metres := func(v float64) float64 { return math.Round(v*earthRadiusKm*1000) / 1000 }
	return point{metres(cosLat * cosLon), metres(cosLat * sinLon), metres(sinLat)}
}

func (a point) km(b point) float64 {
	x, y, z := a.x-b.x, a.y-b.y, a.z-b.z
	return math.Sqrt(float64(x*x) + float64(y*y) + float64(z*z)) // the conversions forbid fused arithmetic
}

// atlas indexes the members. Removed ones are not in it, and its lists are in order of ID.
type atlas struct {
	self             *node
	byID             map[member.ID]*node
	nodes, regionals []*node
	metros           []metro

	metroNumbers, domainNumbers map[string]int

	neighbours, watched []member.ID
	borough             int // of self, in its metro
}

type metro struct{ edges, regionals []*node }

func newAtlas() *atlas {
	return &atlas{byID: map[member.ID]*node{}, metroNumbers: map[string]int{}, domainNumbers: map[string]int{}}
}

// update takes in a member, and reports whether that bears on any plan. If so, resurvey must follow.
func (a *atlas) update(m *member.Member, g *gauge) (changed bool) {
	old, n := a.byID[m.ID], &node{traits: a.traitsOf(m), gauge: g}
	removed := m.Standing == member.Removed
	if old == nil && removed || old != nil && !removed && old.traits == n.traits {
		return false
	}
	if old != nil {
		delete(a.byID, old.id)
		for _, list := range a.listsOf(old) {
			i := placeIn(*list, old.id)
			*list = slices.Delete(*list, i, i+1)
		}
	}
	if !removed {
		a.byID[n.id] = n
		for _, list := range a.listsOf(n) {
			*list = slices.Insert(*list, placeIn(*list, n.id), n)
		}
	}
	return true
}

func (a *atlas) traitsOf(m *member.Member) traits {
	t := traits{
		id: m.ID, edge: m.Kind != member.Regional, active: m.Standing != member.Draining && (m.DiskID != 0 || mutant.On("a node with no disk is made a voter")),
		metro: number(a.metroNumbers, m.Metro), domain: number(a.domainNumbers, cmp.Or(m.Domain, "\x00"+m.Name)),
		at: pointAt(m.Lat, m.Lon), smallness: smallness(m.Profile),
	}
	if t.metro == len(a.metros) {
		a.metros = append(a.metros, metro{})
	}
	return t
}

func (a *atlas) listsOf(n *node) []*[]*node {
	if n.edge {
		return []*[]*node{&a.nodes, &a.metros[n.metro].edges}
	}
	return []*[]*node{&a.nodes, &a.metros[n.metro].regionals, &a.regionals}
}

func placeIn(nodes []*node, id member.ID) int {
	i, _ := slices.BinarySearchFunc(nodes, id, func(n *node, id member.ID) int { return cmp.Compare(n.id, id) })
	return i
}

// resurvey drops all that was derived from the members as they were.
func (a *atlas) resurvey(self member.ID) {
	a.self, a.neighbours, a.watched = a.byID[self], nil, nil
	for _, n := range a.nodes {
		n.surroundings = surroundings{}
	}
	for _, m := range a.metros {
		for i, n := range m.regionals {
			n.rank = (float64(i) + 0.5) / float64(len(m.regionals))
		}
	}
	if a.self != nil {
		a.borough = a.metros[a.self.metro].boroughOf(a.self)
	}
}

// number gives each name a number, counting from zero.
func number(numbers map[string]int, name string) int {
	n, ok := numbers[name]
	if !ok {
		n = len(numbers)
		numbers[name] = n
	}
	return n
}

func smallness(p member.Profile) float64 {
	const cores, memoryMiB = 4, 2048
	return 1 - min(1, float64(cmp.Or(p.Cores, cores))/cores, float64(cmp.Or(p.MemoryMiB, memoryMiB))/memoryMiB)
}

// nearbyOf lists the other edges of n's metro that are closest to it, those of its own domain first.
func (a *atlas) nearbyOf(n *node) []*node {
	if n.nearby == nil {
		n.nearby = cheapestFew(a.metros[n.metro].edges, nearbyEdges, func(e *node) float64 { return remoteness(n, e) })
	}
	return n.nearby
}

// standbyOf gives the edge that the clients of a cell turn to when its own is out, if the metro has another.
func (a *atlas) standbyOf(cell *node) *node {
	if near := a.nearbyOf(cell); len(near) > 0 {
		return near[0]
	}
	return nil
}

// partnersOf lists the few edges that n shares groups with. Few partners mean full batches.
func (a *atlas) partnersOf(n *node) []*node {
	if n.partners == nil {
		edges := a.metros[n.metro].edges
		n.partners = partnersAmong(a.nearbyOf(n))
		for searched := nearbyEdges; len(n.partners) < partnerEdges && searched < len(edges); searched *= 4 {
			n.partners = partnersAmong(cheapestFew(edges, 4*searched, func(e *node) float64 { return remoteness(n, e) }))
		}
	}
	return n.partners
}

func partnersAmong(nearest []*node) []*node {
	partners, taken := []*node{}, map[int]int{}
	for _, e := range nearest {
		if e.active && taken[e.domain] < partnersPerDomain && len(partners) < partnerEdges {
			taken[e.domain]++
			partners = append(partners, e)
		}
	}
	return partners
}

// remoteness orders other edges by distance, those of the same domain first.
func remoteness(from, to *node) float64 {
	switch {
	case to == from:
		return never
	case to.domain == from.domain:
		return -1 / (1 + distance(from, to))
	}
	return distance(from, to)
}

// distance is in kilometres. Up to a metre is added, so that nodes in one place do not all favour the same peer.
func distance(from, to *node) float64 {
	return from.at.km(to.at) + draw(uint64(from.id), to.id)/1000
}

// draw is a rendezvous hash in [0, 1).
func draw(key uint64, id member.ID) float64 {
	h := key*0x9e3779b97f4a7c15 + uint64(id)
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return float64((h^h>>31)>>11) / (1 << 53)
}

// never is the cost of a node that must not be chosen.
const never = math.MaxFloat64

// cheapest gives the first node of least cost, or nil.
func cheapest(nodes []*node, cost func(*node) float64) *node {
	var best *node
	least := never
	for _, n := range nodes {
		if c := cost(n); c < least {
			best, least = n, c
		}
	}
	return best
}

// cheapestFew gives up to limit nodes in order of cost. The result is never nil.
func cheapestFew(nodes []*node, limit int, cost func(*node) float64) []*node {
	type priced struct {
		*node
		cost float64
	}
	kept, bar := make([]priced, 0, min(2*limit, len(nodes))), never
	trim := func() {
		slices.SortFunc(kept, func(a, b priced) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.id, b.id)) })
		kept = kept[:min(limit, len(kept))]
	}
	for _, n := range nodes {
		if c := cost(n); c <= bar && c < never {
			if kept = append(kept, priced{n, c}); len(kept) == 2*limit {
				trim()
				bar = kept[limit-1].cost
			}
		}
	}
	trim()
	few := make([]*node, len(kept))
	for i := range few {
		few[i] = kept[i].node
	}
	return few
}

func idsOf(nodes []*node) []member.ID {
	ids := make([]member.ID, len(nodes))
	for i, n := range nodes {
		ids[i] = n.id
	}
	return ids
}
