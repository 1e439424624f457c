package node

import (
	"maps"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// CatalogVersion implements service.Node.
func (n *Node) CatalogVersion() uint64 { return n.mesh.Links.CatalogVersion }

// Members implements service.Node.
func (n *Node) Members() []member.Member { return n.catalog.Members() }

// Functions implements service.Node.
func (n *Node) Functions() []function.Deployment { return n.catalog.Functions() }

// Setting implements service.Node.
func (n *Node) Setting(name string) []byte { return n.catalog.Setting(name) }

// Missed reports whether the node's peers must have noticed its absence.
func (n *Node) Missed() bool { return n.mesh.Health.Missed() }

// Status implements service.Node.
func (n *Node) Status() service.Status {
	counters := n.lane.Groups.Counters
	counters.Calls, counters.Runs, counters.Births = n.calls, n.lane.Invoker.Runs, n.lane.Router.Births
	counters.Moves, counters.Takeovers = n.lane.Table.Handoffs, n.lane.Table.Takeovers
	counters.Evictions, counters.BytesCopied = n.lane.Table.Evictions, n.lane.Table.BytesCopied
	counters.Syncs, counters.Verdicts, counters.Frames = n.mesh.Syncs, n.mesh.Health.Verdicts, n.mesh.Links.Frames
	awaiting, underStrength := append(n.mesh.Guard.Awaited(), n.mesh.Guard.Summoned()...), n.lane.Groups.Repairs.UnderStrength()+int64(n.lane.Table.Floored()+n.lane.Copies.AtRisk())
	slices.Sort(awaiting)
	if !n.catalog.RestartPublished() || n.mesh.Guard.SurveyDue() || n.untidy() { // any of its seats may yet prove to be lost
		underStrength = max(underStrength, 1)
	}
	stranded, someStranded := n.lane.Groups.Repairs.Stranded()
	return service.Status{
		DrainAwaits: n.drainAwaits(), Stranded: stranded, SomeStranded: someStranded, Remnants: n.lane.Groups.Repairs.Remnants() + int64(n.lane.Copies.Remnants()),
		Name: n.config.Self.Name, Ready: n.catalog.Ready() && n.mesh.Links.Started() && n.mesh.Guard.Introduced() && !n.mesh.Guard.Leaving && !n.condemned && n.catalog.Barred() == "" && len(n.changedMembers) == 0, Isolated: n.mesh.Health.Isolated(),
		Down: slices.DeleteFunc(n.mesh.Health.Down(), n.removed), Awaiting: slices.DeleteFunc(slices.Compact(awaiting), n.removed),
		Unexcused: n.mesh.Guard.Unexcused(), Seats: n.lane.Table.Store.Seats, Owned: n.lane.Table.Store.Owned, Resident: int64(n.lane.Table.Residents()), Copies: int64(n.lane.Copies.Count()),
		Version: n.catalog.Version(), Barred: n.catalog.Barred(),
		Catalog: n.CatalogVersion(), UnderStrength: underStrength, Failed: n.lane.Groups.Failures.Count(), InFlight: int64(n.lane.Router.InFlight()),
		Draining: n.lane.Copies.Draining(), Streams: int64(n.lane.Copies.Streams()), HoldingUp: n.lane.Groups.HoldingUp(),
		DiskHung: n.mesh.Health.DiskStall() > 0, Unloadable: n.catalog.LoadFailures(), ClockAheadMs: n.mesh.Health.ClockAhead().Milliseconds(),
		SyncMicros: max(n.mesh.SyncTime, n.mesh.SlowSync(), n.mesh.Health.DiskStall()).Microseconds(), Narrow: n.narrow(),
		TakeoversByCause: maps.Clone(n.lane.Table.TakenOver),
		VerdictsByCause:  maps.Clone(n.mesh.Health.ByCause.Reached), FalseVerdictsByCause: maps.Clone(n.mesh.Health.ByCause.False),
		MovesByReason: maps.Clone(n.lane.Table.Moved.Owners), ReseatsByReason: maps.Clone(n.lane.Table.Moved.Voters),
		RecentMoves: slices.Clone(n.lane.Groups.Moves.Recent), Counters: counters, Messages: n.mesh.Links.Messages(),
		Snapshots: maps.Clone(n.lane.Table.Snapshots), Waiting: n.lane.Groups.WaitingMessages(),
		Unfed: n.lane.Groups.Unfed(),
	}
}

func (n *Node) removed(name string) bool {
	m := n.catalog.Member(member.IDOf(name))
	return m != nil && m.Standing == member.Removed
}

func (n *Node) narrow() []string {
	if network, measures := n.mesh.Network.(interface{ Narrow() []string }); measures {
		return network.Narrow()
	}
	return nil
}
