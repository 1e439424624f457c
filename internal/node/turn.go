package node

import (
	"time"

	"tagalong/internal/node/lane"
)

// Receive handles a frame from an authenticated peer, and keeps it. Its messages about groups become the lanes' input.
func (n *Node) Receive(from string, frame []byte) {
	if !n.condemned {
		n.mesh.Arrive()
		n.announceFrame(len(frame))
		n.mesh.Links.Receive(from, frame)
	}
}

// Deliver has the lanes handle the messages that have come, without waiting for the turn to end.
func (n *Node) Deliver() {
	n.spread((*lane.Lane).Deliver, func(l *lane.Lane) int { return l.Links.Waiting() })
}

// stirred yields the lanes that don't rest.
func (n *Node) stirred(yield func(*lane.Lane) bool) {
	for i, l := range n.lanes {
		if !n.mesh.Rests(i) && !yield(l) {
			return
		}
	}
}

// spread runs the lanes at once, if those beside the busiest have enough of a load.
func (n *Node) spread(step func(*lane.Lane), loadOf func(*lane.Lane) int) {
	busy, all, most := 0, 0, 0
	for l := range n.stirred {
		if load := loadOf(l); load > 0 {
			busy, all, most = busy+1, all+load, max(most, load)
		}
	}
	if n.mesh.BusyLanes = busy; busy > 0 && len(n.lanes) > 1 && n.mesh.Threads.Pays(all-most) {
		n.fork(step)
	} else {
		n.run(step)
	}
}

// run runs the lanes one after another, and merges their output.
func (n *Node) run(step func(*lane.Lane)) {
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

// fork runs them at once, and merges their output in the same order.
func (n *Node) fork(step func(*lane.Lane)) {
	n.mesh.Time.NotePause()
	n.planner.Neighbours() // which lanes then only read
	n.mesh.Fork(func(i int) {
		if l := n.lanes[i]; n.aroundLane == nil {
			l.RunForked(step)
		} else {
			n.aroundLane(true, func() { l.RunForked(step) })
		}
	})
	for _, l := range n.lanes {
		l.Join()
	}
	n.mesh.Merge(n.views...)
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
	n.spread((*lane.Lane).Settle, (*lane.Lane).Load)
	n.settle()
	if now >= n.nextTick() {
		n.tick(now)
	}
	verdictAt := n.mesh.Health.Judge()
	for i, l := range n.lanes {
		if n.mesh.Rests(i) && n.mesh.MayHedge(i) {
			l.Hedge()
		}
	}
	n.run((*lane.Lane).Attend)
	n.settle()
	n.run((*lane.Lane).EndTurn)
	n.mesh.EndTurn(n.views...)
	for l := range n.stirred {
		if l.Unfinished() {
			return now
		}
	}
	wakeAt = n.nextTick() + n.mesh.Pace // by when a paced node has probably had a turn anyway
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

func (n *Node) tick(now time.Duration) {
	n.planner.UpdateMembers(n.changedMembers)
	n.changedMembers = nil
	n.planner.SetConditions(n.catalog.Conditions())
	n.mesh.Health.Allowance = n.catalog.LeastAllowance()
	detour := n.mesh.Health.Detour()
	for _, l := range n.allLanes() {
		l.Detour = detour
	}
	n.feelPressure(now)
	n.warmUp(now)
	n.tickTime()
	n.catalog.Tick()
	n.locator.Tick()
	n.run((*lane.Lane).Tick)
	n.TickAdmin(now)
	n.mesh.Tick()
	n.seekNews(now)
}
