package node

import (
	"tagalong/internal/call"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/state"
)

// Attend implements service.Node.
func (n *Node) Attend(group call.Group, players []string) {
	n.tell(n.entryFor(group), func(l *lane.Lane) { l.Groups.Attendance.Report(state.GroupOf(group), players) })
}
