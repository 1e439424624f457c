package node

import "time"

// SetPace tells the node how long its host leaves frames unread. It takes its peers to do the same.
func (n *Node) SetPace(gap time.Duration) { n.mesh.Pace = gap }
