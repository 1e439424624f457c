package liveness

import (
	"slices"
	"time"
)

// A node's quorums, its successors and its standby are among so many of its nearest neighbours.
const closeNeighbours = 4

func (d *Detector) isClose(p *peer) bool {
	near := d.Geography.Neighbours()
	return slices.Contains(near[:min(len(near), closeNeighbours)], p.id)
}

// Detour is the round trip to a close neighbour that is out, which its players have spent by the time that they call here. It is zero if none is.
func (d *Detector) Detour() (trip time.Duration) {
	for _, p := range d.troubled {
		if p.down && d.isClose(p) {
			trip = max(trip, d.RoundTrip(p.id))
		}
	}
	return trip
}
