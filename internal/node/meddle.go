package node

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/state"
)

// Safety may rest neither on a verdict nor on a plan, so the simulator makes up both. Nothing else calls these.

// Campaign has this node's voter stand for a group, as if it had found the owner to be down.
func (n *Node) Campaign(group call.Group) {
	if r := n.laneFor(group).Table.Get(state.GroupOf(group)); r != nil {
		r.Campaign(core.Asked)
	}
}

// Suspect has this node's voter take the group over with its next call, as if it had found the owner to be down.
func (n *Node) Suspect(group call.Group) {
	if r := n.laneFor(group).Table.Get(state.GroupOf(group)); r != nil && !r.Owns() {
		hint := r.Leader()
		hint.Hop, hint.Owner = hint.Hop+1, n.mesh.Self
		r.Hear(hint)
	}
}

// Reconfigure moves a group that this node owns to the named nodes, owner first, as if the planner had chosen them.
func (n *Node) Reconfigure(group call.Group, names []string) {
	r := n.laneFor(group).Table.Get(state.GroupOf(group))
	if r == nil || !r.Owns() || r.Reconfiguring() || !r.Header.Config.Has(r.ID) {
		return
	}
	var nodes []member.ID
	for _, name := range names {
		nodes = append(nodes, member.IDOf(name))
	}
	r.Reconfigure(nodes, "a whim", false, func(bool) {})
}

// AddBirthplace has the root record some first voters, as if the planner had chosen them for a function's names.
func (n *Node) AddBirthplace(function string, voters []state.VoterID, done func(*call.Error)) {
	n.catalog.AddBirthplace(function, voters, done)
}

// Links lets the simulator say anything in this node's name, as its thief would.
func (n *Node) Links() *frames.Links { return n.mesh.Links }

// Amend has a group that this node owns write a changed header: one that an earlier release stored, or that would take the simulator too long to reach.
func (n *Node) Amend(group call.Group, change func(*state.Header)) {
	if r := n.laneFor(group).Table.Get(state.GroupOf(group)); r != nil && r.Owns() {
		header := r.Header
		change(&header)
		r.Write(header, nil, nil)
	}
}
