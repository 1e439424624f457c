package node

// IgnoreSeenCounts lets the simulator show that one old disk is exposed without them, since a crash may lose any. Nothing else calls it.
func (n *Node) IgnoreSeenCounts() { n.mesh.Guard.Blind = true }

// SkipSurveys lets it show the same of surveys, which are only for a second old disk.
func (n *Node) SkipSurveys() {
	for _, l := range n.lanes {
		l.Table.SkipsSurveys = true
	}
}

// WatchLane lets it check that the shared parts, which this returns, don't change while a lane runs. Around must call run.
func (n *Node) WatchLane(around func(detached bool, run func())) (shared []any) {
	n.aroundLane = around
	return []any{n, n.mesh.Turns, n.mesh.Links, n.mesh.Health, n.mesh.Time, n.mesh.Guard, n.catalog, n.locator}
}

// ThisRun lets it tell on a disk which groups the running process has led.
func (n *Node) ThisRun() uint64 { return n.mesh.Run }
