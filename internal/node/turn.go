package node

import (
	"time"

	"tagalong/internal/node/lane"
)

// Receive handles a frame from an authenticated peer, and keeps it. Its messages about groups become the lane's input.
func (n *Node) Receive(from string, frame []byte) {
	if !n.condemned {
		n.mesh.Arrive()
		n.excuseFrame(len(frame))
		n.mesh.Links.Receive(from, frame)
	}
}

// Deliver has the lane handle the messages that have come, without waiting for the turn to end.
func (n *Node) Deliver() { n.run((*lane.Lane).Deliver) }

// run runs the lane, and merges its output.
func (n *Node) run(step func(*lane.Lane)) {
	n.mesh.Health.NotePause()
	if n.aroundLane == nil {
		step(n.lane)
	} else {
		n.aroundLane(func() { step(n.lane) })
	}
	n.mesh.Merge(&n.lane.View)
}

// EndTurn finishes the turn's work, and says when the node next needs one.
func (n *Node) EndTurn() (wakeAt time.Duration) {
	n.mesh.Arrive()
	defer n.mesh.Arrive()
	now := n.mesh.Now()
	if n.condemned {
		return now + time.Hour
	}
	n.settle((*lane.Lane).Settle)
	if now >= n.nextTick() {
		n.tick(now)
	}
	verdictAt := n.mesh.Health.Judge()
	n.settle((*lane.Lane).Attend)
	n.run((*lane.Lane).EndTurn)
	n.mesh.EndTurn(&n.lane.View)
	if n.lane.Unfinished() {
		return now
	}
	wakeAt = n.nextTick() + n.mesh.Pace // by when a paced node has probably had a turn anyway
	for _, at := range [...]time.Duration{verdictAt, n.mesh.SyncAt(), n.mesh.Links.FlushAt()} {
		if at != 0 {
			wakeAt = min(wakeAt, at)
		}
	}
	return wakeAt
}

// settle runs the lane and the work outside it in turn, until neither has any. Frames leave last, so that they carry as much as they can.
func (n *Node) settle(first func(*lane.Lane)) {
	for step := first; ; step = (*lane.Lane).Settle {
		if n.run(step); n.mesh.Drain() {
			continue
		}
		if n.condemned {
			return
		}
		if n.mesh.Links.Flush(); !n.mesh.Drain() {
			return
		}
	}
}

func (n *Node) nextTick() time.Duration {
	return n.mesh.Health.NextTick(n.calls + n.lane.Invoker.Runs - n.lane.Invoker.NativeRuns)
}

func (n *Node) tick(now time.Duration) {
	n.planner.UpdateMembers(n.changedMembers)
	n.changedMembers = nil
	n.planner.SetConditions(n.catalog.Conditions())
	n.mesh.Health.Allowance = n.catalog.LeastAllowance()
	n.lane.Detour = n.mesh.Health.Detour()
	n.feelPressure(now)
	n.warmUp(now)
	n.tickTime()
	n.catalog.Tick()
	n.locator.Tick()
	n.run((*lane.Lane).Tick)
	n.tickQueries(now)
	n.tidyBirthplaces(now)
	n.tickVacancy(now)
	n.mesh.Tick()
}
