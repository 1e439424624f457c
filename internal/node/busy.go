package node

import (
	"time"

	"tagalong/internal/node/liveness"
)

// perFrameByte is several times what a quiet core takes, since a frame doesn't show how many keys it changes.
const perFrameByte = 100 * time.Nanosecond

// announceFrame warns the peers before the node takes in a large write, or many frames in one turn.
func (n *Node) announceFrame(bytes int) {
	n.unannouncedBytes += bytes
	if work := time.Duration(n.unannouncedBytes) * perFrameByte; work >= liveness.WorthAnnouncing {
		n.unannouncedBytes = 0
		n.mesh.Health.AnnounceBusy(work)
		if network, gathers := n.mesh.Network.(interface{ EndTurn() }); gathers {
			network.EndTurn()
		}
	}
}
