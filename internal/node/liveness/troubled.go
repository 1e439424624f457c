package liveness

import (
	"slices"
	"time"
)

const (
	// A node's quorums, its successors and its standby are among so many of its nearest neighbours.
	closeNeighbours = 4
	// farTrouble covers the takeovers of the few groups that a node calls at any other peer.
	farTrouble = 2 * time.Second
)

// Troubled reports whether a peer is suspect or has just gone or come back. For a close one that lasts while its groups are finding new places.
// In a large cluster some peer is always out, and a routine probe is nearly always under way.
func (d *Detector) Troubled() bool {
	return slices.ContainsFunc(d.troubled, func(p *peer) bool {
		since := d.turns.Now() - p.changedAt
		return p.checked || p.changedAt != 0 && (since < farTrouble || since < lostAfter && d.isClose(p))
	})
}

func (d *Detector) isClose(p *peer) bool {
	near := d.Geography.Neighbours()
	return slices.Contains(near[:min(len(near), closeNeighbours)], p.id)
}
