package node

import "tagalong/internal/node/lane"

// A busy node is threaded: each lane with work is detached for one turn of its own, and comes back by itself, so none waits for another.
// The hub meanwhile sorts what comes, sends what returns, and syncs. For all else it parks the lanes. See journal/decisions/call-cost/lanes-as-actors.md.

// chooseThreads begins the end of a turn.
func (n *Node) chooseThreads() {
	if threaded := len(n.lanes) > 1 && n.mesh.Threads.Wanted(); threaded != n.threaded {
		n.allLanes()
		n.threaded = threaded
	}
	n.mesh.BusyLanes = 0
	for l := range n.stirred {
		if !n.threaded && l.HasWork() {
			n.mesh.BusyLanes++
		}
	}
}

func (n *Node) mergeParked() {
	n.ran = n.ran[:0]
	for _, v := range n.views {
		if !v.Detached() {
			n.ran = append(n.ran, v)
		}
	}
	n.mesh.Merge(n.ran...)
}

// detachLanes starts a turn of each parked lane that needs one.
func (n *Node) detachLanes() {
	m := n.mesh
	m.Time.NotePause()
	n.parks = m.Parks
	for i, l := range n.lanes {
		if !l.Detached() && (!m.Rests(i) || l.Overdue(m.Now())) {
			l.Detach(m)
			m.Threads.Start(i, n.laneTurns[i].take, n.laneTurns[i].ended)
		}
	}
}

// A laneTurn has the callbacks for Threads.Start, so that it allocates nothing.
type laneTurn struct{ take, ended func() }

func (n *Node) newLaneTurn(l *lane.Lane) laneTurn {
	return laneTurn{
		take: func() {
			if n.aroundLane == nil {
				l.TakeTurn()
			} else {
				n.aroundLane(true, l.TakeTurn)
			}
		},
		ended: func() {
			n.mesh.Arrive()
			l.Attach(n.mesh)
			n.runs += l.NewRuns()
		},
	}
}

// tell has a lane do something without parking any: in its next turn, or at once if the node isn't threaded.
func (n *Node) tell(l *lane.Lane, f func(*lane.Lane)) {
	if n.threaded {
		l.Post(func() { f(l) })
	} else {
		f(l)
	}
}

func (n *Node) tellLanes(f func(*lane.Lane)) {
	for _, l := range n.lanes {
		n.tell(l, f)
	}
}
