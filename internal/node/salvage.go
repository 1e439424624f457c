package node

import (
	"tagalong/internal/node/lane"
	"tagalong/internal/node/mutant"
)

// Salvage gives the leftover writes that must outlast this node's disk, once that is condemned. The host takes them to another node's HandIn.
func (n *Node) Salvage() (records [][]byte) {
	if mutant.On("a retired disk takes its writes with it") {
		return nil
	}
	return gather(n, func(l *lane.Lane) [][]byte { return l.Leftovers.Salvage() })
}

// HandIn takes some of another node's Salvage, and tells done which records that node may drop.
func (n *Node) HandIn(records [][]byte, done func(taken []bool)) {
	n.anyLane().Leftovers.HandIn(records, done)
}
