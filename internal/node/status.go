package node

import (
	"maps"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/groups/repair"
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

// JoinedDisk gives the ID of the node's disk, or zero if that has never joined.
func (n *Node) JoinedDisk() uint64 { return n.catalog.JoinedDisk() }

// Missed reports whether the node's peers must have noticed its absence.
func (n *Node) Missed() bool { return n.mesh.Health.Missed() }

// pathFaults is a Network that knows which peers it reaches only in part.
type pathFaults interface {
	Narrow() []string
	Undialable() []string
}

// Status implements service.Node.
func (n *Node) Status() service.Status {
	m, census := n.mesh, n.census()
	awaiting, unexcused := append(m.Guard.Awaited(), m.Guard.Summoned()...), append(m.Guard.Unexcused(), n.RootAwaits()...)
	slices.Sort(awaiting)
	slices.Sort(unexcused)
	s := service.Status{
		Name: n.config.Self.Name, Ready: n.catalog.Ready() && m.Links.Started() && m.Guard.Introduced() && !m.Guard.Leaving && !n.condemned && n.catalog.Barred() == "" && (n.plans || len(n.changedMembers) == 0),
		Isolated: m.Health.Isolated(), Down: slices.DeleteFunc(m.Health.Down(), n.removed), Awaiting: slices.DeleteFunc(slices.Compact(awaiting), n.removed),
		DrainAwaits: n.DrainAwaits(), Unexcused: slices.Compact(unexcused), WentBackWith: m.Guard.WentBackWith(), Voters: census.Voters, Owned: census.Owned,
		Release: n.config.Self.Versions, Version: n.catalog.Version(), Barred: n.catalog.Barred(), Held: n.catalog.Held(), Catalog: n.CatalogVersion(), TimeDoubt: n.lastingDoubt(),
		DiskHung: m.Health.DiskStall() > 0, Unloadable: n.catalog.LoadFailures(), ClockAheadMs: m.Time.ClockAhead().Milliseconds(), LagMs: n.Lag().Milliseconds(),
		SyncMicros: max(m.SyncTime, m.SlowSync(), m.Health.DiskStall()).Microseconds(),
		Diverted:   m.Health.Diverted(), LosesPackets: m.Links.LosesPackets(),
		VerdictsByCause: maps.Clone(m.Health.ByCause.Reached), FalseVerdictsByCause: maps.Clone(m.Health.ByCause.False),
		Counters: service.Counters{Calls: n.calls, Syncs: m.Syncs, LaneTurns: m.Detachments, Verdicts: m.Health.Verdicts, Frames: m.Links.Frames}, Messages: m.Links.Messages(),
		TakeoversByCause: map[string]uint64{}, MovesByReason: map[string]uint64{}, ReconfigurationsByReason: map[string]uint64{}, Snapshots: service.Snapshots{},
	}
	if paths, measures := m.Network.(pathFaults); measures {
		s.Narrow, s.Undialable = paths.Narrow(), paths.Undialable()
	}
	s.Nearest.Km, s.Nearest.RoundTripMs = n.planner.Nearest()
	var repairers []*repair.Repairer
	for _, l := range n.lanes {
		l.AddTo(&s)
		s.NearlyFull, s.Mending = append(s.NearlyFull, l.Groups.NearlyFull()...), s.Mending || l.Table.Damaged()
		s.Surveying = s.Surveying || l.Table.Floored() > 0 || l.Table.OwesBirths()
		s.IndexesFull = s.IndexesFull || l.Invoker.Indexes.Cramped()
		repairers = append(repairers, l.Groups.Repairs)
	}
	s.Surveying = s.Surveying || !n.catalog.RestartPublished() || m.Guard.SurveyDue()
	if s.UnderStrength += repair.UnderStrength(repairers...); s.Surveying || n.Untidy() { // any of its voters may yet prove to be lost
		s.UnderStrength = max(s.UnderStrength, 1)
	}
	s.Stranded, s.SomeStranded = repair.Stranded(repairers...)
	return s
}

func (n *Node) removed(name string) bool {
	m := n.catalog.Member(member.IDOf(name))
	return m != nil && m.Standing == member.Removed
}
