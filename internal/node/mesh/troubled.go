package mesh

import (
	"slices"
	"time"
)

const (
	// A node's quorums, its heirs and its standby are among so many of its nearest neighbours.
	closeNeighbours = 4
	// farTrouble covers the takeovers of the few groups that a node calls at any other peer.
	farTrouble = 2 * time.Second
)

// Troubled reports whether a peer is suspect or has just gone or come back. For a close one that lasts while its groups are finding new places.
// In a large cluster some peer is always out, and a routine probe is nearly always under way.
func (m *Mesh) Troubled() bool {
	return slices.ContainsFunc(m.troubled, func(p *peer) bool {
		since := m.Now() - p.changedAt
		return p.checked || p.changedAt != 0 && (since < farTrouble || since < lostAfter && m.isClose(p))
	})
}

func (m *Mesh) isClose(p *peer) bool {
	near := m.Geography.Neighbours()
	return slices.Contains(near[:min(len(near), closeNeighbours)], p.id)
}
