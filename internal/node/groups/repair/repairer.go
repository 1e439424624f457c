// Package repair keeps a node's groups at full strength and well spread, idle ones too, and finds the voters that are no longer needed.
package repair

import (
	"slices"
	"time"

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

// Repairer makes passes over the node's voters for as long as any is in a group with a voter to replace.
type Repairer struct {
	*parts.Node
	// AskStranded finds out from other nodes whether a group can never have a quorum again.
	AskStranded func(group state.Group, done func(stranded bool))

	sweeper *sweep.Sweeper
	mover   *moves.Mover
	audit   Audit

	search
	spreader
	backlog    backlog
	entries    entrySearch
	replicaGC  replicaGC
	sharer     sharer
	awaited    awaitedSearch
	departed   []state.VoterID // disks that have left since the last search began
	auditing   bool
	lost       []member.ID // nodes that have been down for long
	recounting bool
	inspectAt  time.Duration
}

// Audit asks the directory whether a voter is still wanted, and deletes it or has the owner see to it. Done may be nil.
type Audit func(r *core.Replica, done func())

// New begins with a search if the cluster has ever lost a disk.
func New(node *parts.Node, sweeper *sweep.Sweeper, mover *moves.Mover, auditVoter Audit) *Repairer {
	rp := &Repairer{Node: node, sweeper: sweeper, mover: mover, audit: auditVoter}
	rp.awaited.at = rp.Now() + searchAwaitedEvery // by when those that are up have vouched
	frames.Handle(rp.Links.Inbox, func(frames.Sender, *audit) { rp.auditAll() })
	if slices.ContainsFunc(rp.Catalog.Members(), func(m member.Member) bool { return m.Incarnation > 1 || m.Standing != member.Active }) {
		rp.Repair()
	} else if rp.Table.Store.Voters > 0 {
		rp.CheckDomains()
	}
	return rp
}

// Tick starts the searches that are due.
func (rp *Repairer) Tick() {
	if now := rp.Now(); now >= rp.inspectAt {
		rp.inspectAt = now + time.Second
		// An outage of this node's own starts their seconds afresh, and a pass may have found nothing meanwhile.
		recounting := slices.ContainsFunc(rp.lost, func(node member.ID) bool { return !rp.Health.Lost(node) })
		if rp.recounting && !recounting {
			rp.CheckDomains()
		}
		rp.recounting = recounting
		for _, name := range rp.Health.Down() {
			if node := member.IDOf(name); rp.Health.Lost(node) && (rp.Guard.SharesWith(node) || rp.Table.Owes(node)) && !slices.Contains(rp.lost, node) {
				rp.lost = append(rp.lost, node)
				rp.Repair()
			}
		}
	}
	rp.tickDepartures()
	rp.tickRepair()
	rp.tickBacklog()
	rp.tickEntries()
	rp.tickAwaited()
	rp.tickReplicaGC()
	rp.tickShares()
	rp.tickSpread()
}

// OnUp hears that a node is back.
func (rp *Repairer) OnUp(node member.ID) {
	if i := slices.Index(rp.lost, node); i >= 0 {
		rp.lost = slices.Delete(rp.lost, i, i+1)
		rp.Links.Send(node, &audit{})
	}
	if m := rp.Catalog.Member(node); m != nil && m.Kind == member.Regional && !mutant.On("system groups stay where a repair has put them") {
		rp.RegionalJoined()
	}
	rp.hurryRepair()
}

// audit tells a node that was away for long that some of its voters have been replaced.
type audit struct{}

func (*audit) Kind() wire.Kind  { return wire.Audit }
func (*audit) Code(*wire.Coder) {}

func (rp *Repairer) auditAll() {
	if rp.auditing {
		return
	}
	rp.auditing = true
	rp.sweeper.Begin(&sweep.Pass{
		AtOnce: sweep.FewAtOnce, Pick: func(state.Group, *core.Voter) bool { return true },
		Start: rp.audit, End: func() { rp.auditing = false },
	})
}

// Reconfigured hears that an owner's config has changed, or that one of its voters is gone.
func (rp *Repairer) Reconfigured(r *core.Replica) {
	rp.spread = rp.spread && (!r.Group.System() || mutant.On("system groups stay where a repair has put them"))
	rp.due = rp.due || len(moves.DeadVoters(r)) > 0 // the group may have been born after the last search, and its owner's try may fail
}

// Published hears of a new config. Its voters were chosen when the move began or the name was minted, perhaps before the last search.
func (rp *Repairer) Published(r *core.Replica) {
	rp.due = rp.due || rp.misplaced(r.Group, &r.Header.Config, rp.Self) && !mutant.On("move leaves a voter on a draining node")
}
