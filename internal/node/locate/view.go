package locate

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A View is a lane's access to the Locator, which acts once the lane has run.
type View struct {
	locator *Locator
	lane    *turn.Agenda
}

// NewView makes a lane's view.
func (l *Locator) NewView(lane *turn.Agenda) *View { return &View{l, lane} }

// Borough numbers the one that this node announces its groups to.
func (v *View) Borough() int { return v.locator.borough }

// Owner gives the node of this borough that a group was last seen at, or zero. It may be one that this node doesn't know.
func (v *View) Owner(group state.Group) member.ID {
	var room [placesOfPlayer]member.ID
	t, k := &v.locator.table, groupKey(string(group))
	found := t.places(room[:0], k)
	if len(found) == 0 && t.mayHaveDropped(k) {
		found = t.places(found, playerKey(Player(group)))
	}
	if len(found) == 0 {
		return 0
	}
	return found[0]
}

// Announce is that of Locator.
func (v *View) Announce(group state.Group, personal bool) {
	v.lane.AtHub(func() { v.locator.Announce(group, personal) })
}

// Summon is that of Locator.
func (v *View) Summon(player string, entry member.ID, caller call.Caller) {
	v.lane.AtHub(func() { v.locator.Summon(player, entry, caller) })
}

// SummonFrom is that of Locator.
func (v *View) SummonFrom(node member.ID, player string, caller call.Caller) {
	v.lane.AtHub(func() { v.locator.SummonFrom(node, player, caller) })
}
