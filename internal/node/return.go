package node

import (
	"time"

	"tagalong/internal/call"
)

// Nodes that were given up may come back together, and be a majority of a group that has since been recovered. So after a long absence
// a node reads the root before it serves a group as its owner. If its disk was retired, that is the end of it.

func (n *Node) seekNews(now time.Duration) {
	if health := n.mesh.Health; health.Returning() && !n.seekingNews {
		n.seekingNews = true
		n.catalog.Refresh(func(err *call.Error) {
			if n.seekingNews = false; err == nil {
				health.HaveNews(now)
			}
		})
	}
}
