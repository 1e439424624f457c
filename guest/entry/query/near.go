package query

import (
	"fmt"
	"math"

	"tagalong/guest/entry"
)

// EarthRadius is the mean, in millimetres.
const EarthRadius = 6_371_008_800

const radians = math.Pi / 180

// Circle is part of the earth, in the ABI's units.
type Circle struct {
	Lat, Lon int64 // billionths of a degree
	Radius   int64 // millimetres
}

// Near gives a page of at most limit values whose positions are in a circle, nearest first.
func Near(scan Scan, c Circle, limit int) (page []byte, err error) {
	centre, radius := position{float64(c.Lat) / 1e9, float64(c.Lon) / 1e9}, float64(c.Radius)
	if math.Abs(centre.lat) > 90 || radius < 0 {
		return nil, fmt.Errorf("there is no circle of %g m at latitude %g: latitudes run from -90 to 90, and a radius from 0", radius/1000, centre.lat)
	}
	found, squeeze := best{limit: max(limit, 0)}, math.Cos(centre.lat*radians)
	scan(func(key []byte, e entry.Entry) bool {
		lat, lon, ok := Locate(e)
		if !ok {
			err = fmt.Errorf(`can't locate %.100q: its value must be a JSON object with the numbers "lat" and "lon"`, string(key))
			return false
		}
		north, east := (lat-centre.lat)*radians, (lon-centre.lon)*radians
		if math.Abs(north)*EarthRadius > radius+1 { // spares most of the trigonometry
			return true
		}
		h := haversine(north) + squeeze*math.Cos(lat*radians)*haversine(east)
		distance := math.Round(2 * EarthRadius * math.Asin(math.Sqrt(min(max(h, 0), 1))))
		if distance <= radius && found.wants(int64(distance), key) {
			found.add(int64(distance), key, e.Bytes)
		}
		return true
	})
	return found.page(), err
}

// Locate gives an entry's position, in degrees.
func Locate(e entry.Entry) (lat, lon float64, ok bool) {
	p, ok := positionOf(e.Bytes)
	return p.lat, p.lon, ok && e.Kind != entry.Counter
}

func haversine(angle float64) float64 {
	sine := math.Sin(angle / 2)
	return sine * sine
}
