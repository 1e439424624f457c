// Package repair keeps a node's groups at full strength and well spread, idle ones too, and finds the voters that are no longer needed.
package repair

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/groups/moves"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Repairer searches the node's voters at each piece of news, and sees to the groups that have a voter to replace.
type Repairer struct {
	*parts.Node
	// AskStranded finds out from other nodes whether a group can never have a quorum again.
	AskStranded func(group state.Group, done func(stranded bool))

	sweeper *sweep.Sweeper
	mover   *moves.Mover
	audit   Audit

	search
	spreader
	mending
	entries   entrySearch
	replicaGC replicaGC
	sharer    sharer
	awaited   awaitedSearch
	departed  []state.VoterID // disks that have left since the last search began
	lost      []member.ID     // partners, as of the last tick
}

// Audit asks the directory whether a voter is still wanted, and deletes it or has the owner see to it.
type Audit func(r *core.Replica, done func())

// New begins with a search if the cluster has ever lost a disk.
func New(node *parts.Node, sweeper *sweep.Sweeper, mover *moves.Mover, auditVoter Audit) *Repairer {
	rp := &Repairer{Node: node, sweeper: sweeper, mover: mover, audit: auditVoter}
	rp.awaited.at = rp.Now() + searchAwaitedEvery // by when those that are up have vouched
	frames.Handle(rp.Links.Inbox, func(frames.Sender, *audit) {})
	rp.openLines()
	if slices.ContainsFunc(rp.Catalog.Members(), func(m member.Member) bool { return m.Incarnation > 1 || m.Standing != member.Active }) {
		rp.Repair()
	} else if rp.Table.Store.Voters > 0 {
		rp.CheckDomains()
	}
	return rp
}

// Tick starts the searches that are due.
func (rp *Repairer) Tick() {
	rp.inspectLosses()
	rp.tickDepartures()
	rp.tickRepair()
	rp.tickEntries()
	rp.tickAwaited()
	rp.tickReplicaGC()
	rp.tickShares()
	rp.tickSpread()
}

// inspectLosses has the voters searched when a partner has been lost, or found again.
func (rp *Repairer) inspectLosses() {
	before := rp.lost
	rp.lost = slices.DeleteFunc(rp.lostNodes(), func(node member.ID) bool {
		return !rp.Guard.SharesWith(node) && !slices.Contains(before, node) && !rp.Table.Owes(node)
	})
	if slices.ContainsFunc(rp.lost, func(node member.ID) bool { return !slices.Contains(before, node) }) {
		rp.Repair()
	} else if len(rp.lost) < len(before) && (rp.passing || rp.known() > 0) {
		rp.CheckDomains()
	}
}

// OnUp hears that a node is back. The releases that it is owed tell it which voters it has lost.
func (rp *Repairer) OnUp(node member.ID) {
	if m := rp.Catalog.Member(node); m != nil && m.Kind == member.Regional && !mutant.On("system groups stay where a repair has put them") {
		rp.RegionalJoined()
	}
}

// audit is ignored. By it, the last release tells a node that is back to look up all its voters.
type audit struct{}

func (*audit) Kind() wire.Kind  { return wire.Audit }
func (*audit) Code(*wire.Coder) {}

// Reconfigured hears that an owner's config has changed, or that one of its voters is gone.
func (rp *Repairer) Reconfigured(r *core.Replica) {
	rp.spread = rp.spread && (!r.Group.System() || mutant.On("system groups stay where a repair has put them"))
	if len(moves.DeadVoters(r)) > 0 { // the group may have been born after the last search, and its owner's try may fail
		rp.enlist(r.Group, &r.Voter)
	}
}

// Published hears of a new config. Its voters were chosen when the move began or the name was minted, perhaps before the last search.
func (rp *Repairer) Published(r *core.Replica) {
	if rp.misplaced(r.Group, &r.Header.Config, rp.Self) && !mutant.On("move leaves a voter on a draining node") {
		rp.enlist(r.Group, &r.Voter)
	}
}
