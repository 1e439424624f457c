package node

import (
	"time"

	"tagalong/internal/node/lane"
	"tagalong/internal/version"
)

// Receive handles a frame from an authenticated peer, and keeps it. Its messages about groups become the lanes' input.
func (n *Node) Receive(from string, frame []byte) {
	if !n.condemned {
		n.mesh.Arrive()
		n.announceFrame(len(frame))
		n.mesh.Links.Receive(from, frame)
	}
}

// Park waits for the lanes that are in turns of their own. The host calls it before any method but Receive, Call, Approach, EndTurn
// and those that only tell of the time, the catalog or the pace.
func (n *Node) Park() { n.mesh.Park() }

// Deliver has the lanes handle the messages that have come, without waiting for the turn to end.
func (n *Node) Deliver() {
	n.Park()
	n.runHere((*lane.Lane).Deliver)
}

// stirred yields the parked lanes that don't rest.
func (n *Node) stirred(yield func(*lane.Lane) bool) {
	for i, l := range n.lanes {
		if !n.mesh.Rests(i) && !l.Detached() && !yield(l) {
			return
		}
	}
}

// run takes a step of the lanes' turn, and merges their output. Lanes that take their own turns only finish what the hub has begun in them.
func (n *Node) run(step func(*lane.Lane)) {
	switch {
	case !n.threaded:
		n.runHere(step)
	case n.mesh.Parks != n.parks:
		n.runHere((*lane.Lane).Finish)
		fallthrough
	default:
		n.mergeParked()
	}
}

func (n *Node) runHere(step func(*lane.Lane)) {
	n.mesh.Time.NotePause()
	n.ran = n.ran[:0]
	for l := range n.stirred {
		if n.ran = append(n.ran, &l.View); n.aroundLane == nil {
			step(l)
		} else {
			n.aroundLane(false, func() { step(l) })
		}
	}
	n.mesh.Merge(n.ran...)
}

// EndTurn finishes the turn's work, and says when the node next needs one.
func (n *Node) EndTurn() (wakeAt time.Duration) {
	n.unannouncedBytes = 0
	n.mesh.Arrive()
	defer n.mesh.Arrive()
	now := n.mesh.Now()
	if n.condemned {
		return now + time.Hour
	}
	n.chooseThreads()
	n.run((*lane.Lane).Settle)
	n.settle()
	if now >= n.nextTick() {
		n.tick(now)
	}
	verdictAt := n.mesh.Health.Judge()
	for i, l := range n.lanes {
		if !n.threaded && n.mesh.Rests(i) && n.mesh.MayHedge(i) {
			l.Hedge()
		}
	}
	n.run((*lane.Lane).Attend)
	n.settle()
	n.run((*lane.Lane).EndTurn)
	if n.mesh.EndTurn(n.ran...); n.threaded && !n.condemned {
		n.detachLanes()
	}
	for l := range n.stirred {
		if l.Unfinished() {
			return now
		}
	}
	wakeAt = n.nextTick()
	for _, at := range [...]time.Duration{verdictAt, n.mesh.SyncAt(), n.mesh.Links.FlushAt()} {
		if at != 0 {
			wakeAt = min(wakeAt, at)
		}
	}
	return wakeAt
}

// settle does the work outside the lanes, and runs them again, until neither has any. Frames leave last, so that they carry as much as they can.
func (n *Node) settle() {
	for n.mesh.Drain() || !n.condemned && n.flush() {
		n.run((*lane.Lane).Settle)
	}
}

// flush sends the frames that are due, and reports whether any was for the node itself.
func (n *Node) flush() bool {
	n.mesh.Links.Flush()
	return n.mesh.Drain()
}

func (n *Node) nextTick() time.Duration {
	for l := range n.stirred {
		n.runs += l.NewRuns()
	}
	return n.mesh.Health.NextTick(n.calls + n.runs)
}

// tick waits for every lane, so one that stalls silences the node.
func (n *Node) tick(now time.Duration) {
	n.Park()
	n.mesh.StirLanes()
	n.planner.UpdateMembers(n.changedMembers)
	n.changedMembers, n.plans = nil, n.catalog.Ready()
	n.planner.SetConditions(n.catalog.Conditions(), n.catalog.Version() >= version.Fourth)
	n.mesh.Health.Allowance = n.catalog.LeastAllowance()
	n.feelPressure(now)
	n.warmUp(now)
	n.tickTime()
	n.catalog.Tick()
	n.locator.Tick()
	if n.threaded {
		n.runHere((*lane.Lane).TickLater)
	} else {
		n.run((*lane.Lane).Tick)
	}
	n.TickAdmin(now)
	n.mesh.Tick()
	n.seekNews(now)
}
