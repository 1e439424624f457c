package node

import "time"

// A node that has started on a disk with a past is cold while it loads its functions and awaits its peers' word. Calls would wait for both,
// and the nodes that have taken its place can go on serving them. But they may need its vote, so neither is awaited for long.
const longestLoad, longestIntroduction = 3 * time.Second, 500 * time.Millisecond

func (n *Node) warmUp(now time.Duration) {
	if m, age := n.mesh, now-n.startedAt; m.Health.Cold {
		m.Health.Cold = age < longestLoad && !n.catalog.Ready() || age < longestIntroduction && !m.Guard.Introduced()
	}
}
