package state

import "tagalong/internal/wire"

const microdegrees = 1e6

// Home is where a group's owner stood. Unlike a node's name, that means something to another cluster.
type Home struct{ lat, lon int64 }

// HomeAt takes degrees.
func HomeAt(lat, lon float64) *Home {
	return &Home{int64(lat * microdegrees), int64(lon * microdegrees)}
}

// Degrees gives what HomeAt took.
func (h *Home) Degrees() (lat, lon float64) {
	return float64(h.lat) / microdegrees, float64(h.lon) / microdegrees
}

// Code implements wire.Value.
func (h *Home) Code(c *wire.Coder) {
	wire.Int(c, &h.lat)
	wire.Int(c, &h.lon)
}
