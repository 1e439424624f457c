package game

import (
	"errors"
	"math"
	"slices"

	"tagalong/internal/member"
)

const (
	metresPerDegree = 111_195
	smallestRadius  = 1000
)

// Point is a place in a metro, in metres east and north of its centre.
type Point struct{ X, Y float64 }

func (p Point) plus(q Point) Point       { return Point{p.X + q.X, p.Y + q.Y} }
func (p Point) distance(q Point) float64 { return math.Hypot(p.X-q.X, p.Y-q.Y) }

func (p Point) toward(q Point, share float64) Point {
	return Point{p.X + (q.X-p.X)*share, p.Y + (q.Y-p.Y)*share}
}

func polar(radius, angle float64) Point {
	sin, cos := math.Sincos(angle)
	return Point{radius * cos, radius * sin}
}

// grid divides the square around a metro into side x side equal squares.
type grid struct {
	radius float64
	side   int
}

func (g grid) size() int      { return g.side * g.side }
func (g grid) width() float64 { return 2 * g.radius / float64(g.side) }

// square gives the square that holds p, or the nearest one.
func (g grid) square(p Point) int {
	axis := func(v float64) int { return min(max(int((v+g.radius)/g.width()), 0), g.side-1) }
	return axis(p.Y)*g.side + axis(p.X)
}

func (g grid) centre(square int) Point {
	axis := func(i int) float64 { return (float64(i)+0.5)*g.width() - g.radius }
	return Point{axis(square % g.side), axis(square / g.side)}
}

type site struct {
	node int
	at   Point
}

// Metro is the map of one metro area, flattened around the middle of its edges.
type Metro struct {
	Name     string
	Lat, Lon float64
	Radius   float64 // metres from the centre to the sides of the square that holds every edge

	sites     []site
	tiles     grid // neighbourhoods
	firstTile int
}

// Metros maps the metros that have edges.
func Metros(nodes []member.Profile) ([]*Metro, error) {
	var metros []*Metro
	for i, node := range nodes {
		if node.Kind != member.Edge {
			continue
		}
		at := slices.IndexFunc(metros, func(m *Metro) bool { return m.Name == node.Metro })
		if at < 0 {
			at, metros = len(metros), append(metros, &Metro{Name: node.Metro})
		}
		metros[at].sites = append(metros[at].sites, site{node: i})
	}
	if len(metros) == 0 {
		return nil, errors.New("the city has no edge for players to attach to")
	}
	for _, m := range metros {
		m.survey(nodes)
	}
	return metros, nil
}

func (m *Metro) survey(nodes []member.Profile) {
	first := nodes[m.sites[0].node]
	m.Lat, m.Lon = first.Lat, first.Lon
	var low, high Point
	for _, s := range m.sites {
		p := m.Project(nodes[s.node].Lat, nodes[s.node].Lon)
		low, high = Point{min(low.X, p.X), min(low.Y, p.Y)}, Point{max(high.X, p.X), max(high.Y, p.Y)}
	}
	m.Lat, m.Lon = m.LatLon(low.toward(high, 0.5))
	m.Radius = smallestRadius
	for i := range m.sites {
		s := &m.sites[i]
		s.at = m.Project(nodes[s.node].Lat, nodes[s.node].Lon)
		m.Radius = max(m.Radius, math.Abs(s.at.X), math.Abs(s.at.Y))
	}
}

// Project places a position on the map.
func (m *Metro) Project(lat, lon float64) Point {
	return Point{math.Remainder(lon-m.Lon, 360) * metresPerDegree * math.Cos(m.Lat*math.Pi/180), (lat - m.Lat) * metresPerDegree}
}

// LatLon is the inverse of Project.
func (m *Metro) LatLon(p Point) (lat, lon float64) {
	return m.Lat + p.Y/metresPerDegree, math.Remainder(m.Lon+p.X/metresPerDegree/math.Cos(m.Lat*math.Pi/180), 360)
}
