package groups

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A call can't afford the two rounds of a takeover, so a failed node's heir gets itself elected to all of its groups
// before they are called. When the node is back it gets the idle ones again unasked, and the others at their next use there.
//
// Only the heir stands, and only for an owner that it knows of. So a seat that misses an election is told when it is back,
// and if the winner fails before it could do so, the other seats tell it.
const (
	busiestSeats    = 4096 // are looked at before the scan
	electionsAtOnce = 128  // more would delay calls, here and on the other seats' nodes
	returnsPerTick  = 256
	invitesAtOnce   = 32 // more would only queue, ahead of calls, at the node that is back
	mostOwed        = 100_000
	unawareFor      = 5 * time.Second // a node that is back may not have been told of every election that it missed
	returnedReason  = "its owner is back"
)

type heir struct {
	inheriting   *sweep
	unswept      bool                        // a node has gone down, and this one had none of its groups in use
	owed         map[member.ID][]state.Group // whose change of owner a node has missed
	allowance    int                         // of returns, until the next tick
	returning    []state.Group
	invited      []invitation
	unawareUntil map[member.ID]time.Duration // of the nodes that have been away
}

// invitation is a group whose rightful owner has been asked to stand, and has yet to.
type invitation struct {
	group state.Group
	until time.Duration
}

func (s *Server) down(node member.ID) bool { return node != 0 && !s.Up(node) }

// inherits reports whether this node must act on the failure of a seat's owner: as its heir, or to tell one that has been away.
func (s *Server) inherits(seat *core.Seat) bool {
	if !s.down(seat.Promised.Owner) {
		return false
	}
	heir := s.table.Heir(&seat.Header.Config, 0)
	return heir == s.Self || s.Now() < s.unawareUntil[heir]
}

// OnDown starts on a failed node's groups, the busiest first. Of the many nodes that hear of it, only heirs scan their disks.
func (s *Server) OnDown(member.ID) {
	var busiest []state.Group
	s.table.Recent(busiestSeats, func(r *core.Replica) {
		if s.inherits(&r.Seat) {
			busiest = append(busiest, r.Group)
		}
	})
	if s.unswept = true; len(busiest) > 0 {
		s.inherit(busiest)
	}
}

// inherit begins the sweep afresh, with some groups that needn't wait for its scan.
func (s *Server) inherit(first []state.Group) {
	w := &sweep{
		owners: s.down, atOnce: electionsAtOnce, scanAt: s.Now() + 2*s.Slack(), queue: first, start: s.borrow,
		pick: func(_ state.Group, seat *core.Seat) bool { return s.inherits(seat) },
	}
	w.wanted = func() bool { return s.inheriting == w && !s.Isolated() }
	s.inheriting, s.unswept, s.sweeps = w, false, append(s.sweeps, w)
}

// borrow stands for a group, or queues it to be told to its heir.
func (s *Server) borrow(g *group, done func()) {
	switch {
	case !s.down(g.Leader().Owner) || g.Changing():
	case s.table.Heir(&g.Header.Config, 0) != s.Self:
		s.returning = append(s.returning, g.Group)
	case g.Stand():
		g.afterTakeover = done
		s.noteLoan(g)
		return
	}
	done()
}

// noteLoan is for a group that has come to this node, or may, because its owner is down.
func (s *Server) noteLoan(g *group) {
	if first := g.Header.Config.Seats[0].Node; first != s.Self {
		g.lender = first
	}
}

// noteWin follows a takeover or an election.
func (s *Server) noteWin(g *group, move state.Move) {
	// A seat that was asked to stand in place of an heir may have no verdict of its own yet.
	if s.down(move.From) || move.From != g.Header.Config.Seats[0].Node {
		s.noteLoan(g)
	}
	s.sampleTakeover(g, move)
}

// noteAbsent lists a group under the nodes that are missing its change of owner.
func (s *Server) noteAbsent(g *group) {
	for _, seat := range g.Header.Config.Seats {
		if s.down(seat.Node) {
			s.owe(seat.Node, g)
		}
	}
}

func (s *Server) owe(node member.ID, g *group) {
	if len(s.owed[node]) < mostOwed {
		s.owed[node] = append(s.owed[node], g.Group)
	}
}

func (s *Server) noteElection(g *group) {
	s.noteAbsent(g)
	// Either that node came back during the election, or this one has yet to find that it is down.
	if rightful := g.Rightful(); rightful != s.Self {
		s.returning = append(s.returning, g.Group)
		s.owe(rightful, g)
	}
}

// noteFailover is for a takeover that a call has started.
func (s *Server) noteFailover(g *group, owner member.ID) {
	if s.down(owner) {
		s.noteLoan(g)
		if s.noteAbsent(g); s.unswept {
			s.inherit(nil)
		}
	}
}

// welcomeBack sees first to the groups that a node still takes for its own, in the order in which they were taken, since its
// callers will soon be back. The seats where it only follows can wait.
func (s *Server) welcomeBack(node member.ID) {
	s.returning = slices.Concat(s.owed[node], s.returning, s.table.Skipped(node))
	delete(s.owed, node)
	s.unawareUntil[node] = s.Now() + unawareFor
}

// returnSome does a slice of this tick's share, and reports whether more could be done at once.
func (s *Server) returnSome() (more bool) {
	const snapshotCost = 16 << 10 // bytes that count as one more return
	s.invited = slices.DeleteFunc(s.invited, func(i invitation) bool {
		r := s.table.Resident(i.group)
		return r == nil || !r.Elected() || s.Now() > i.until
	})
	due := func() bool { return s.allowance > 0 && len(s.returning) > 0 && len(s.invited) < invitesAtOnce }
	for until := s.allowance - startsPerSlice; s.allowance > until && due(); s.returning = s.returning[1:] {
		s.allowance--
		switch r := s.table.Resident(s.returning[0]); {
		case r == nil:
		case r.Owns():
			s.allowance -= 1 + int(r.Header.SnapshotBytes()/snapshotCost)
			r.Refresh()
		case r.Elected() && r.Rightful() == s.Self:
			r.Remind()
		case r.Elected():
			r.Invite(r.Rightful())
			s.invited = append(s.invited, invitation{r.Group, s.Now() + 2*s.Patience(r.Rightful())})
		case s.down(r.Leader().Owner):
			r.Invite(s.table.Heir(&r.Header.Config, 0))
		}
	}
	return due()
}

// handBack returns a group to the owner that it was placed at, once that is back and its callers are too.
// It tries once for each outage: an owner that is in reach may still reach no quorum.
func (s *Server) handBack(g *group, c *route.Call) {
	if c.Entry != g.lender || !g.Owns() || g.Reseating() || !s.Steady(g.lender) || s.crowded() {
		return
	}
	seats := state.Nodes(g.Header.Config.Seats)
	if g.lender = 0; seats[0] == c.Entry && g.Header.Config.Has(g.ID) && !s.Full(c.Entry) && len(s.deadSeats(g)) == 0 {
		g.Reseat(seats, returnedReason, false, func(bool) {})
	}
}
