package game

import (
	"math"
	"math/rand/v2"
	"sort"
)

// Speeds in metres a second, before Config.Speedup.
const (
	walkSpeed  = 1.4
	tramSpeed  = 8
	driveSpeed = 15

	tramStopMetres = 800
	tramDwellShare = 0.25 // of a tram's time is spent at stops; tramSpeed includes it
	gpsNoiseMetres = 15
)

// A route says where a player is, some seconds into the run.
type route interface{ at(seconds float64) Point }

// stroll is a walk round the block.
type stroll struct {
	centre              Point
	radius, phase, turn float64 // turn is in radians a second
}

func newStroll(r *rand.Rand, home Point, speedup float64) *stroll {
	radius := 50 + 250*r.Float64()
	return &stroll{home, radius, 2 * math.Pi * r.Float64(), walkSpeed * speedup / radius}
}

func (s *stroll) at(t float64) Point { return s.centre.plus(polar(s.radius, s.phase+s.turn*t)) }

// trip is a straight journey. The riders of a tram share one.
type trip struct {
	from, to       Point
	depart, arrive float64
	stops          float64 // zero for a car
}

func (t *trip) at(now float64) Point {
	share := min(max((now-t.depart)/(t.arrive-t.depart), 0), 1)
	if t.stops > 0 {
		passed, part := math.Modf(share * t.stops)
		share = (passed + min(part/(1-tramDwellShare), 1)) / t.stops
	}
	return t.from.toward(t.to, share)
}

// dither flips between two sites, and may leave for a third.
type dither struct {
	sites  [2]Point
	period float64
	leave  float64 // +Inf for one who stays
	away   Point
}

func (d *dither) at(t float64) Point {
	if t >= d.leave {
		return d.away
	}
	return d.sites[int(t/d.period)%2]
}

// Waypoint is one fix of a Track.
type Waypoint struct {
	Seconds float64
	Point
}

// Track is a recorded route, in time order. A player moves in a straight line between waypoints.
type Track struct {
	Metro     int
	Waypoints []Waypoint
}

func (k *Track) at(t float64) Point {
	w := k.Waypoints
	next := sort.Search(len(w), func(i int) bool { return w[i].Seconds > t })
	if next == 0 || next == len(w) {
		return w[max(next-1, 0)].Point
	}
	a, b := w[next-1], w[next]
	return a.toward(b.Point, (t-a.Seconds)/(b.Seconds-a.Seconds))
}

// noise is a player's GPS error during one second. It is a pure function, so every generator agrees on it.
func noise(seed uint64, player int, second int64) Point {
	h := Mix(seed ^ Mix(uint64(player)<<32^uint64(second)))
	triangle := func(bits uint64) float64 { // of variance 1
		return (float64(bits&0xffff) - float64(bits>>16&0xffff)) / 0xffff * math.Sqrt(6)
	}
	return Point{gpsNoiseMetres * triangle(h), gpsNoiseMetres * triangle(h>>32)}
}

// Mix scrambles a number, as SplitMix64 does.
func Mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
