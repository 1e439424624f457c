package moves

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/session"
)

// Welcome says whether the node will take a voter of a group, and whether it is ready to run its calls.
func (mv *Mover) Welcome(name state.Group) (willing, ready bool) {
	// A removed node has no place on the planner's map, so it could never give a group away again.
	if self := mv.Catalog.Member(mv.Self); self != nil && self.Standing == member.Removed {
		return false, false
	}
	if ready = name.System(); !ready {
		if d := mv.Catalog.Current(name.Public().Function); d != nil {
			ready, _ = mv.Catalog.Loaded(d.ModuleFor(name.Public()))
		}
	}
	return !mv.Links.Pressed() || name.System(), ready && !mv.Guard.Leaving()
}

// Parting gives what a group's next owner should know.
func (mv *Mover) Parting(r *core.Replica, to member.ID) []byte {
	g := mv.owner.Moving(r, true)
	if to == g.cameFrom && mv.Now()-g.cameAt < reversalWithin {
		mv.Counters.Reversals++
	}
	// Each of its callers' entries would otherwise send a call here once more, which would be late.
	next := parts.RouteOf(r)
	next.Epoch, next.Owner = next.Epoch+1, to
	entries := append(g.tally.Crowd(g.Header.Level), g.lastEntry)
	slices.Sort(entries)
	for _, entry := range slices.Compact(entries) {
		if entry != 0 && entry != to && entry != mv.Self {
			mv.Router.Tell(entry, g.Group, next)
		}
	}
	mv.TellSites(r, next)
	note := []byte{0}
	if r.Hurried() {
		note[0] = hurriedMark
	}
	return g.tally.Append(note, mv.Now())
}

// Arrived takes that in.
func (mv *Mover) Arrived(r *core.Replica, move state.Move, note []byte) {
	g, hurried := mv.owner.Moving(r, true), len(note) > 0 && note[0] == hurriedMark
	g.tally, g.cameFrom, g.cameAt = placement.ReadTally(note[min(len(note), 1):], mv.Now()), move.From, mv.Now()
	g.cameDiverted = move.Reason != divertedReason && mv.Health.DivertedLately(move.From)
	g.cameAlone = move.Reason == placement.ReasonLate && mv.Health.RoundTrip(move.From) > leap && !g.tally.Wavering()
	// Until its joint config has committed, calls wait for the voters that the group has left.
	if hurried && r.Header.Config.Joint() {
		g.Read(core.Committed, func(bool) {})
	}
	if mv.noteMove(g, move); move.Reason != ReasonReturned {
		mv.announce(r.Group)
	}
	mv.Router.OnArrival(r.Group, move.From)
}

// justTaken gives the takeover by which this node has just won the group, if it has.
func (mv *Mover) justTaken(g *Group) (state.Move, bool) {
	move, taken := g.Header.Takeover()
	return move, taken && mv.Time.Now().Sub(time.UnixMilli(move.At)).Abs() < sampleEvery
}

// sampleTakeover notes a takeover, unless one was noted lately: an outage brings thousands.
func (mv *Mover) sampleTakeover(g *Group, move state.Move) {
	if mv.Now() >= mv.sampleAt && !g.Group.System() {
		mv.sampleAt = mv.Now() + sampleEvery
		mv.noteMove(g, move)
	}
}

func (mv *Mover) noteMove(g *Group, move state.Move) {
	if !g.Group.System() {
		kept := mv.Recent[max(0, len(mv.Recent)+1-RecentKept):]
		mv.Recent = append(kept, mv.Describe(g.Group, move))
	}
}

// Describe gives a move as operators see it.
func (mv *Mover) Describe(group state.Group, m state.Move) service.Move {
	return service.Move{Group: group.Public(), At: time.UnixMilli(m.At).UTC(), From: mv.Links.Name(m.From), To: mv.Links.Name(m.To), Reason: m.Reason}
}

// TellSites has the sites that this owner feeds subscribe again, by a route. They would otherwise go on for seconds with their old state.
func (mv *Mover) TellSites(g *core.Replica, route session.Route) {
	if g.Header.Level != call.Causal || mutant.On("sites aren't told of a move or a delete") {
		return
	}
	for _, node := range g.Copies() {
		mv.Router.Tell(node, g.Group, route)
	}
}

// Won hears that this node has become a group's owner, and reports whether that was by a takeover.
func (mv *Mover) Won(g *Group) (taken bool) {
	move, taken := mv.justTaken(g)
	if !taken {
		if g.cameFrom == 0 { // a birth. After a takeover, the last owner still knows the way
			mv.announce(g.Group)
		}
		return false
	}
	// A voter that was asked to stand in place of a successor may have no verdict of its own yet.
	if first := g.Header.Config.Voters[0].Node; first != mv.Self && (mv.Down(move.From) || move.From != first) {
		g.lender = first
	}
	mv.sampleTakeover(g, move)
	return true
}

// HandBack returns a group to the owner that it was placed at, once that is back and its callers are too.
// It tries once for each outage: an owner that is in reach may still reach no quorum.
func (mv *Mover) HandBack(g *Group, c *route.Call) {
	if g.lender == 0 || c.Entry != g.lender || !mv.worthReturning(g) || !g.Owns() || g.Reconfiguring() || !mv.Health.Steady(g.lender) || mv.Crowded() || mv.Planner.Spent(mv.Now()) {
		return
	}
	voters := state.Nodes(g.Header.Config.Voters)
	if g.lender = 0; voters[0] == c.Entry && g.Header.Config.Has(g.ID) && !mv.Health.Full(c.Entry) && len(DeadVoters(g.Replica)) == 0 {
		mv.Planner.CountHandoff(mv.Now())
		g.Reconfigure(voters, ReasonReturned, false, func(bool) {})
	}
}

// worthReturning is false for a strict group with few calls since it was taken. They are on time where it is, next door.
func (mv *Mover) worthReturning(g *Group) bool {
	return g.Header.Level != call.Strict || g.Group.System() || !mv.Planner.Follows() || g.tally.WorthReturning(mv.Now())
}
