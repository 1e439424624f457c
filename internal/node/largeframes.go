package node

import (
	"time"

	"tagalong/internal/node/liveness"
)

// perFrameByte is several times what a quiet core takes, since a frame doesn't show how many keys it changes.
const perFrameByte = 100 * time.Nanosecond

// excuseFrame warns the peers before the node takes in a large write, or many frames in one turn.
func (n *Node) excuseFrame(bytes int) {
	n.unexcusedBytes += bytes
	if work := time.Duration(n.unexcusedBytes) * perFrameByte; work >= liveness.LeastExcused {
		n.unexcusedBytes = 0
		n.mesh.Health.Excuse(work)
		if network, gathers := n.mesh.Network.(interface{ EndTurn() }); gathers {
			network.EndTurn()
		}
	}
}
