package node

import "time"

// Troubled reports whether a neighbour is suspect, or its outage is still being dealt with. Then no call has time to spare.
func (n *Node) Troubled() bool { return n.mesh.Health.Troubled() }

// SetPace tells the node how long its host leaves frames unread. It takes its peers to do the same.
func (n *Node) SetPace(gap time.Duration) { n.mesh.Pace = gap }
