package city

import (
	"cmp"
	"math"
	"slices"

	"tagalong/internal/member"
)

// Cells finds the edge that serves a place. It is safe for concurrent use.
type Cells struct {
	sites []site // from south to north
}

type site struct {
	point
	node int
}

// point lies on the unit sphere, where straight-line distance ranks as great-circle distance does.
type point struct{ x, y, z float64 }

func pointAt(lat, lon float64) point {
	sinLat, cosLat := math.Sincos(lat * math.Pi / 180)
	sinLon, cosLon := math.Sincos(lon * math.Pi / 180)
	return point{cosLat * cosLon, cosLat * sinLon, sinLat}
}

// Cells indexes the city's edges, or its regionals if it has no edge.
func (c *City) Cells() *Cells {
	hasEdges := len(c.OfKind(member.Edge)) > 0
	var sites []site
	for i, n := range c.Nodes {
		if n.Kind == member.Edge || !hasEdges {
			sites = append(sites, site{pointAt(n.Lat, n.Lon), i})
		}
	}
	slices.SortStableFunc(sites, func(a, b site) int { return cmp.Compare(a.z, b.z) })
	return &Cells{sites}
}

// Nearest gives the index in City.Nodes of the edge nearest to a place.
func (c *Cells) Nearest(lat, lon float64) int {
	p := pointAt(lat, lon)
	start, _ := slices.BinarySearchFunc(c.sites, p.z, func(s site, z float64) int { return cmp.Compare(s.z, z) })
	nearest, least := c.sites[0].node, math.Inf(1)
	// Sweep north, then south, until the difference in latitude alone is too large.
	for _, sweep := range [...]struct{ from, step int }{{start, 1}, {start - 1, -1}} {
		for i := sweep.from; i >= 0 && i < len(c.sites); i += sweep.step {
			s := c.sites[i]
			dx, dy, dz := s.x-p.x, s.y-p.y, s.z-p.z
			if dz*dz > least {
				break
			}
			if d := dx*dx + dy*dy + dz*dz; d < least {
				nearest, least = s.node, d
			}
		}
	}
	return nearest
}
