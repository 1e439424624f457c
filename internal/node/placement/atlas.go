package placement

import (
	"cmp"
	"math"
	"slices"

	"tagalong/internal/member"
)

const (
	nearbyEdges       = 48 // how many of a node's nearest edges are remembered
	partnerEdges      = 15 // how many of those may share its groups
	partnersPerDomain = 3
)

// node is a member in the form that planning needs.
type node struct {
	id            member.ID
	edge, active  bool
	metro, domain int
	at            point
	smallness     float64 // 0 for a standard edge or better, towards 1 for a tiny one
	gauge         *gauge  // nil if never measured

	// Filled on first use, since one planner looks at few of a large cluster's nodes.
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

// atlas indexes one list of members. Removed members are not in it, and its lists are in order of ID.
type atlas struct {
	self             *node
	byID             map[member.ID]*node
	nodes, regionals []*node
	metros           []metro

	neighbours, watched []member.ID
}

type metro struct{ edges, regionals []*node }

func newAtlas(members []member.Member, self member.ID) *atlas {
	slices.SortFunc(members, func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) })
	a := &atlas{byID: make(map[member.ID]*node, len(members))}
	metros, domains := map[string]int{}, map[string]int{}
	for i := range members {
		m := &members[i]
		if m.Standing == member.Removed {
			continue
		}
		n := &node{
			id: m.ID, edge: m.Kind != member.Regional, active: m.Standing != member.Draining,
			metro: number(metros, m.Metro), domain: number(domains, cmp.Or(m.Domain, "\x00"+m.Name)),
			at: pointAt(m.Lat, m.Lon), smallness: smallness(m.Profile),
		}
		if n.metro == len(a.metros) {
			a.metros = append(a.metros, metro{})
		}
		if home := &a.metros[n.metro]; n.edge {
			home.edges = append(home.edges, n)
		} else {
			home.regionals = append(home.regionals, n)
			a.regionals = append(a.regionals, n)
		}
		a.nodes = append(a.nodes, n)
		a.byID[n.id] = n
	}
	a.self = a.byID[self]
	return a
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
		n.partners = []*node{}
		taken := map[int]int{}
		edges := a.metros[n.metro].edges
		for _, e := range cheapestFew(edges, len(edges), func(e *node) float64 { return remoteness(n, e) }) {
			if e.active && taken[e.domain] < partnersPerDomain && len(n.partners) < partnerEdges {
				taken[e.domain]++
				n.partners = append(n.partners, e)
			}
		}
	}
	return n.partners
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
	all := make([]priced, 0, len(nodes))
	for _, n := range nodes {
		if c := cost(n); c < never {
			all = append(all, priced{n, c})
		}
	}
	slices.SortFunc(all, func(a, b priced) int { return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.id, b.id)) })
	few := make([]*node, min(limit, len(all)))
	for i := range few {
		few[i] = all[i].node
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
