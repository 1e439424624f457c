package index

import (
	"math"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
)

// A position's code is its place on a Z-order curve: 32 bits each of latitude and longitude, interleaved.
// So the codes that begin alike fill a cell, which is a rectangle on the map.
const (
	radians = math.Pi / 180
	step    = 2 * math.Pi / (1 << 32) // under a centimetre
)

// spot has the bits of a position's exact numbers, which tell apart those with one code.
type spot struct{ lat, lon uint64 }

// positionCode has none for numbers that are no place on the earth, though a query takes them.
func positionCode(e entry.Entry) (code uint64, exact spot, ok bool) {
	lat, lon, ok := query.Locate(e)
	if !ok || math.Abs(lat) > 90 || math.Abs(lon) > 540 {
		return 0, spot{}, false
	}
	north, east := uint64((lat+90)*radians/step), uint64((lon+540)*radians/step)
	return spread(uint32(north))<<1 | spread(uint32(east)), spot{math.Float64bits(lat), math.Float64bits(lon)}, true
}

// point is in radians.
type point struct{ lat, lon float64 }

func pointOf(code uint64) point {
	return point{float64(gather(code>>1))*step - math.Pi/2, float64(gather(code))*step - math.Pi}
}

// spread puts a zero before each bit.
func spread(n uint32) uint64 {
	x := uint64(n)
	x = (x | x<<16) & 0x0000ffff0000ffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x | x<<4) & 0x0f0f0f0f0f0f0f0f
	x = (x | x<<2) & 0x3333333333333333
	return (x | x<<1) & 0x5555555555555555
}

// gather undoes spread.
func gather(x uint64) uint32 {
	x &= 0x5555555555555555
	x = (x | x>>1) & 0x3333333333333333
	x = (x | x>>2) & 0x0f0f0f0f0f0f0f0f
	x = (x | x>>4) & 0x00ff00ff00ff00ff
	x = (x | x>>8) & 0x0000ffff0000ffff
	return uint32(x | x>>16)
}

// centre measures chords from a point, in radii of the earth. They are in the order of the distances over its surface.
type centre struct {
	point
	cosine float64 // of its latitude
}

func centreOf(c query.Circle) centre {
	p := point{float64(c.Lat) / 1e9 * radians, math.Remainder(float64(c.Lon)/1e9, 360) * radians}
	return centre{p, math.Cos(p.lat)}
}

func (c centre) chord(north, east, cosine float64) float64 {
	up, across := math.Sin(north/2), math.Sin(east/2)
	return math.Sqrt(up*up + max(c.cosine*cosine, 0)*across*across)
}

func (c centre) toPoint(code uint64) float64 {
	p := pointOf(code)
	return c.chord(p.lat-c.lat, p.lon-c.lon, math.Cos(p.lat))
}

// toCell is no more than the chord to any point of the cell with these first and last codes.
func (c centre) toCell(first, last uint64) float64 {
	low, high, east := pointOf(first), pointOf(last), 0.0
	if gap := max(low.lon-c.lon, c.lon-high.lon); gap > 0 {
		east = min(gap, 2*math.Pi-gap-(high.lon-low.lon)) // or the other way round
	}
	return c.chord(max(low.lat-c.lat, c.lat-high.lat, 0), east, math.Cos(min(max(-low.lat, high.lat), math.Pi/2)))
}
