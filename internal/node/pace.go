package node

import (
	"time"

	"tagalong/internal/node/turn"
)

// Gap is how long the host may let calls and frames gather between turns. No call that has come as far as a regional, or that meets an outage, has time for that.
// The end of a sync brings a turn anyway, and no write could reach the disk sooner, so the gap stretches to meet it.
func (n *Node) Gap() time.Duration {
	switch {
	case n.mesh.Health.Regional, n.mesh.Alerted():
		return 0
	case n.mesh.Syncing():
		return turn.Gap * 3 / 2
	}
	return turn.Gap
}

// ClientGap is how much of a gap clients may have to wait out. A peer's write would wait for the sync in flight anyway,
// but a client's could be on its way to the other voters, and slow syncs leave it no time to lose.
func (n *Node) ClientGap() time.Duration {
	defer n.mesh.Arrive()
	if n.mesh.SyncsSetPace() {
		return turn.Gap * 2 / 3
	}
	return n.Gap()
}

// Unread is how much older than it seems a call may be, beyond what an entry always allows for. Beside a quick disk it waits out whole gaps.
func (n *Node) Unread() time.Duration {
	if !n.mesh.SyncsQuickly() {
		return 0
	}
	return turn.Gap * 3 / 2
}

// SkipsGap reports whether the next gap should be left out.
func (n *Node) SkipsGap() bool {
	defer n.mesh.Arrive()
	return n.mesh.SkipsGap()
}

// Allowance is how long the most urgent function's calls may take here.
func (n *Node) Allowance() time.Duration { return n.catalog.LeastAllowance() - n.lanes[0].Detour }

// SetPace tells the node whether its host leaves gaps, as it then takes its peers to do, and whether most of them last.
func (n *Node) SetPace(paced, dozes bool) {
	if n.mesh.Pace, n.mesh.Links.Dozes = 0, dozes; paced {
		n.mesh.Pace = turn.Gap
	}
}
