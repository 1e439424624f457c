package node

import (
	"time"

	"tagalong/internal/node/mutant"
)

// A node that has started on a disk with a past is cold while it loads its functions and awaits its peers' word. Calls would wait for both,
// and the nodes that have taken its place can go on serving them. But they may need its vote, so neither is awaited for long.
const longestLoad, longestIntroduction = 3 * time.Second, 500 * time.Millisecond

func (n *Node) warmUp(now time.Duration) {
	// Its peers would otherwise count on the disk that it lacks, and never repair the groups that can do without.
	n.mesh.Health.PlaysDead = n.catalog.Held() != "" && !mutant.On("a held node passes for up")
	if m, age := n.mesh, now-n.startedAt; m.Health.Cold {
		m.Health.Cold = age < longestLoad && !n.catalog.Ready() || age < longestIntroduction && !m.Guard.Introduced()
	}
}
