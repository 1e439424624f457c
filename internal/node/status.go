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

// JustBack reports whether the node has returned from an outage in this turn.
func (n *Node) JustBack() bool { return n.mesh.Health.JustBack() }

// Status implements service.Node.
func (n *Node) Status() service.Status {
	counters := n.groups.Counters
	counters.Calls, counters.Runs, counters.Births = n.calls, n.invoker.Runs, n.router.Births
	counters.Moves, counters.Takeovers = n.table.Handoffs, n.table.Takeovers
	counters.Evictions, counters.BytesCopied = n.table.Evictions, n.table.BytesCopied
	counters.Syncs, counters.Verdicts, counters.Frames = n.mesh.Syncs, n.mesh.Health.Verdicts, n.mesh.Links.Frames
	awaiting, underStrength := append(n.mesh.Guard.Awaited(), n.mesh.Guard.Summoned()...), n.groups.Repairs.UnderStrength()+int64(n.table.Floored()+n.copies.AtRisk())
	slices.Sort(awaiting)
	if !n.catalog.RestartPublished() || n.mesh.Guard.SurveyDue() || n.untidy() { // any of its seats may yet prove to be lost
		underStrength = max(underStrength, 1)
	}
	stranded, someStranded := n.groups.Repairs.Stranded()
	return service.Status{
		DrainAwaits: n.drainAwaits(), Stranded: stranded, SomeStranded: someStranded, Remnants: n.groups.Repairs.Remnants() + int64(n.copies.Remnants()),
		Name: n.config.Self.Name, Ready: n.catalog.Ready() && n.mesh.Links.Started() && n.mesh.Guard.Introduced() && !n.mesh.Guard.Leaving && !n.condemned && n.catalog.Barred() == "" && !n.membersChanged, Isolated: n.mesh.Health.Isolated(),
		Down: slices.DeleteFunc(n.mesh.Health.Down(), n.removed), Awaiting: slices.DeleteFunc(slices.Compact(awaiting), n.removed),
		Unexcused: n.mesh.Guard.Unexcused(), Seats: n.table.Store.Seats, Owned: n.table.Store.Owned, Resident: int64(n.table.Residents()), Copies: int64(n.copies.Count()),
		Version: n.catalog.Version(), Barred: n.catalog.Barred(),
		Catalog: n.CatalogVersion(), UnderStrength: underStrength, Failed: n.groups.Failures.Count(), InFlight: int64(n.router.InFlight()),
		Draining: n.copies.Draining(), Streams: int64(n.copies.Streams()), HoldingUp: n.groups.HoldingUp(),
		DiskHung: n.mesh.Health.DiskStall() > 0, Unloadable: n.catalog.LoadFailures(), ClockAheadMs: n.mesh.Health.ClockAhead().Milliseconds(),
		SyncMicros: max(n.mesh.SyncTime, n.mesh.SlowSync(), n.mesh.Health.DiskStall()).Microseconds(), Narrow: n.narrow(),
		TakeoversByCause: maps.Clone(n.table.TakenOver),
		VerdictsByCause:  maps.Clone(n.mesh.Health.ByCause.Reached), FalseVerdictsByCause: maps.Clone(n.mesh.Health.ByCause.False),
		MovesByReason: maps.Clone(n.table.Moved.Owners), ReseatsByReason: maps.Clone(n.table.Moved.Voters),
		RecentMoves: slices.Clone(n.groups.Moves.Recent), Counters: counters, Messages: n.mesh.Links.Messages(),
		Snapshots: maps.Clone(n.table.Snapshots),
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
