package node

import (
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/placement"
)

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
			n.laneTurns[i].start()
		}
	}
}

// A laneTurn is what one lane goes by while it is detached. It is used again, with its bound methods.
type laneTurn struct {
	node        *Node
	lane        *lane.Lane
	catalog     *catalog.View
	mesh        mesh.Twin
	planner     placement.Twin
	take, ended func()
}

func (n *Node) newLaneTurn(l *lane.Lane, known *catalog.View) *laneTurn {
	t := &laneTurn{node: n, lane: l, catalog: known}
	t.take, t.ended = t.run, t.end
	return t
}

func (t *laneTurn) start() {
	m, l := t.node.mesh, t.lane
	l.Groups.Planner = t.planner.Detach(t.node.planner, t.mesh.Network())
	m.Detach(&l.View, &t.mesh, l.Groups.Planner)
	t.catalog.Detach(&t.mesh.Mesh)
	m.Threads.Start(l.Lane, t.take, t.ended)
}

func (t *laneTurn) run() {
	if around := t.node.aroundLane; around == nil {
		t.lane.TakeTurn()
	} else {
		around(true, t.lane.TakeTurn)
	}
}

func (t *laneTurn) end() {
	n, l := t.node, t.lane
	n.mesh.Arrive()
	n.mesh.Attach(&l.View)
	t.catalog.Attach()
	l.Groups.Planner = n.planner
	t.planner.Attach(n.planner, l.Now())
	l.Return()
	n.runs += l.NewRuns()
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
