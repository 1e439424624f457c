package liveness

import "slices"

// A node's quorums, its successors and its standby are among so many of its nearest neighbours.
const closeNeighbours = 4

func (d *Detector) isClose(p *peer) bool {
	near := d.Geography.Neighbours()
	return slices.Contains(near[:min(len(near), closeNeighbours)], p.id)
}
