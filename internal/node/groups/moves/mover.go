// Package moves takes a node's groups where its planner wants them, after their callers, and away from trouble.
package moves

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/service"
)

// ReasonReturned is the reason of a move back to where a group was before an outage.
const ReasonReturned = "its owner is back"

// Mover sees to the groups that one node owns.
type Mover struct {
	*parts.Node
	Recent []service.Move

	owner      Owner
	traceBytes int
	arrivals
	sampleAt      time.Duration // of the next takeover to note
	called, idle  *errands.Line // see putOff
	reviewed      uint64        // Verdicts, as of the last review
	partnersOut   []member.ID   // as of the last tick
	troubledUntil time.Duration // until when a call may show that its group needs other voters
}

// Owner is what serves the groups.
type Owner interface {
	Serve(*route.Call)
	// Moving gives what is kept here for a replica. With none yet, it gives nil unless told to make one.
	Moving(r *core.Replica, anew bool) *Group
}

// Group is what a Mover keeps for a resident replica.
type Group struct {
	*core.Replica
	tally          placement.Tally
	company        placement.Company
	itsTurn        bool // see Repair
	lastEntry      member.ID
	cameFrom       member.ID
	lender         member.ID // the owner that it was placed at, if an outage has brought it here
	cameAlone      bool      // from far away, and its player's other groups may still be there
	heirsAsked     uint8     // see leave
	cameDiverted   bool      // the planner sent it from an edge that had been sending clients away
	cameAt, planAt time.Duration
}

// New makes a mover that may use so much memory to remember the callers of groups that aren't resident.
func New(node *parts.Node, owner Owner, locator *locate.View, traceBytes int) *Mover {
	m := &Mover{Node: node, owner: owner, traceBytes: node.Part(min(traceBytes, mostTraceBytes))}
	m.arrivals = arrivals{locator: locator, listed: node.Table.Store.Voters == 0, hearsayPaid: map[member.ID]time.Duration{}}
	m.openLines()
	return m
}

// Resting reports whether the group was looked at so lately that it should be left alone.
func (g *Group) Resting(now time.Duration) bool { return now < g.planAt }

// Rest has it left alone until a time.
func (g *Group) Rest(until time.Duration) { g.planAt = until }

// Pin keeps the group where an operator has put it, for a while.
func (g *Group) Pin(now time.Duration) { g.tally.Pin(now) }

// JustArrived reports whether the node that handed the group over may not have heard yet that it has arrived.
func (mv *Mover) JustArrived(g *Group) bool {
	return g.cameFrom != 0 && mv.Now()-g.cameAt < 4*mv.Health.Timeout(g.cameFrom)
}

// VotersLedBy gives the best voters under a given owner, or nil if it can have none.
func (mv *Mover) VotersLedBy(g *Group, owner member.ID) []member.ID {
	return mv.Planner.Voter(owner, mv.situation(g))
}
