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

// upsetFor outlasts most of the takeovers and the catching up that follow a verdict.
const upsetFor = 3 * time.Second

// Upset reports whether a close neighbour has just gone out. The queue that this makes passes sooner than any remedy would pay.
func (d *Detector) Upset() bool {
	return slices.ContainsFunc(d.troubled, func(p *peer) bool { return p.down && d.turns.Now()-p.changedAt < upsetFor && d.isClose(p) })
}

func (d *Detector) besideOutage() bool {
	return slices.ContainsFunc(d.troubled, func(p *peer) bool { return p.down && d.isClose(p) })
}

// justBack reports whether this node's queue may be its own catching up. Clients that it diverted for that would take a minute to return.
func (d *Detector) justBack() bool { return d.turns.Now()-d.backAt < upsetFor }
