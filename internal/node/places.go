package node

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// places turns the planner's choices into seats, for one lane and while that runs.
type places struct {
	*Node
	index int
}

func (p places) lane() *lane.Lane { return p.lanes[p.index] }

func (p places) planner() *placement.Planner { return p.lane().Groups.Planner }

func (n *Node) seats(nodes []member.ID) (seats []state.SeatID) {
	for _, node := range nodes {
		seats = append(seats, state.SeatID{Node: node, Incarnation: n.catalog.Member(node).Incarnation, Serial: state.BirthSerial})
	}
	return seats
}

func (p places) FirstSeats(group state.Group) []state.SeatID {
	if group.System() {
		return p.seats(p.planner().SystemBirth(directory.Hash(group)))
	}
	return p.seats(p.planner().BirthFor(p.catalog.Deadline(group.Public().Function)))
}

func (p places) Guess(group state.Group) []member.ID {
	if group != directory.Root {
		return p.planner().SystemSeats(directory.Hash(group))
	}
	var nodes []member.ID
	for _, seed := range p.config.Seeds {
		nodes = append(nodes, member.IDOf(seed.Name))
	}
	for _, m := range p.catalog.Members() {
		if m.Kind == member.Regional && !slices.Contains(nodes, m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

func (p places) MetroRegionals() []member.ID { return p.planner().MetroRegionals() }

func (p places) KeepsCopies() bool       { return p.planner().KeepsCopies() }
func (p places) Buddies() []state.SeatID { return p.seats(p.planner().Buddies()) }
