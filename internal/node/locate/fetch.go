package locate

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
)

// SummonFrom draws to this node those of a player's groups that another has.
func (l *Locator) SummonFrom(node member.ID, player string, caller call.Caller) {
	l.Links.Send(node, &Summons{Player: player, Entry: l.Self, Caller: caller})
}
