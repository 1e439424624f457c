package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// position is where a player of the presence sample is.
type position struct {
	Player string  `json:"player"`
	Lat    float64 `json:"lat"`
	Lon    float64 `json:"lon"`
}

func (p position) cell() cell {
	text := strconv.AppendFloat(make([]byte, 0, 48), p.Lat, 'g', -1, 64)
	return cell{text: string(strconv.AppendFloat(append(text, ','), p.Lon, 'g', -1, 64)), set: true}
}

// listing is a position in an answer.
type listing struct {
	position
	value cell
}

// listings are decoded once, by their text, since a crowd's answers repeat each thousands of times.
type listings map[string]*listing

func (known listings) decode(text []byte) (*listing, error) {
	if l := known[string(text)]; l != nil {
		return l, nil
	}
	l := new(listing)
	if err := decode(text, &l.position); err != nil {
		return nil, err
	}
	l.value, known[string(text)] = l.cell(), l
	return l, nil
}

// circle is where a read must list every player. The zero circle covers none.
type circle struct {
	centre  position
	metres  float64
	squeeze float64 // of longitudes, at the centre
}

// rimMetres allows for other ways to measure a few hundred metres on the earth.
const rimMetres = 0.05

func circleAround(centre position, metres float64) circle {
	return circle{centre, metres, math.Cos(centre.Lat * math.Pi / 180)}
}

func (c circle) distance(p position) float64 {
	const metresPerDegree = 111_195
	north, east := p.Lat-c.centre.Lat, (p.Lon-c.centre.Lon)*c.squeeze
	return math.Sqrt(north*north+east*east) * metresPerDegree
}

func (c circle) covers(w *causalWrite) bool {
	return w.new.set && c.distance(w.at.centre) < c.metres-rimMetres
}

// checkUnlisted demands that each player whom an answer leaves out may have been outside the circle that it covers.
func (c *causalCheck) checkUnlisted(a *attempt, o outcome, learned past) (found *Finding) {
	if o.covered.metres == 0 {
		return nil
	}
	var first key
	for k, h := range c.keys {
		if h.newest != nil && !o.covered.covers(h.newest) || o.all[k].set || found != nil && compareKeys(first, k) < 0 {
			continue
		}
		v := c.view(a, h, cell{})
		known := v.known(learned, v.until, nil)
		if a.op.Final {
			known = h.lastRequired()
		}
		excuses := func(w *causalWrite) bool { return !o.covered.covers(w) && v.mayShow(w, known) }
		if len(known) > 0 && !v.expired(known) && !slices.ContainsFunc(h.writes, excuses) {
			why := fmt.Sprintf("though it lists all within %.1f m, and had to know of this write", o.covered.metres)
			found, first = v.wrong(why, slices.MinFunc(known, latestFirst).attempts[0]), k
		}
	}
	return found
}
