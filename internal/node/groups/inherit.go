package groups

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A call can't afford the two rounds of a takeover, so a failed node's heir gets itself elected to all of its groups
// before they are called. When the node is back it gets the idle ones again at once, and the others at their next use there.
const (
	busiestSeats    = 4096 // are looked at before the scan
	electionsAtOnce = 128  // more would delay calls, here and on the other seats' nodes
	returnsPerTick  = 256
	mostBorrowed    = 100_000
	returnedReason  = "its owner is back"
)

type heir struct {
	inheriting *sweep
	unswept    bool // a node has gone down, and this one had none of its groups in use
	borrowed   map[member.ID][]state.Group
	allowance  int // of returns, until the next tick
	returning  []state.Group
}

func (s *Server) down(node member.ID) bool { return node != 0 && !s.Up(node) }

func (s *Server) inherits(seat *core.Seat) bool {
	return s.down(seat.Promised.Owner) && s.table.Heir(&seat.Header.Config, 0) == s.Self
}

// OnDown starts on a failed node's groups, the busiest first. Of the many nodes that hear of it, only heirs scan their disks.
func (s *Server) OnDown(node member.ID) {
	if !s.SharesWith(node) {
		return
	}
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

func (s *Server) borrow(g *group, done func()) {
	owner := g.Leader().Owner
	if !s.down(owner) || g.Changing() || !g.Stand() {
		done()
		return
	}
	g.afterTakeover = done
	s.noteLoan(g, owner)
}

// noteLoan is for a takeover that has begun because the owner is down.
func (s *Server) noteLoan(g *group, owner member.ID) {
	if last := g.Header.Stamp.Ballot.Owner; s.down(last) {
		owner = last // and not an heir that was only elected
	}
	if g.lender = owner; len(s.borrowed[owner]) < mostBorrowed {
		s.borrowed[owner] = append(s.borrowed[owner], g.Group)
	}
}

// noteFailover is for a takeover that a call has started.
func (s *Server) noteFailover(g *group, owner member.ID) {
	if s.down(owner) {
		if s.noteLoan(g, owner); s.unswept {
			s.inherit(nil)
		}
	}
}

// welcomeBack sees first to the groups that a node still takes for its own, in the order in which they were taken, since its
// callers will soon be back. The seats where it only follows can wait.
func (s *Server) welcomeBack(node member.ID) {
	s.returning = slices.Concat(s.borrowed[node], s.returning, s.table.Skipped(node))
	delete(s.borrowed, node)
}

// returnSome does a slice of this tick's share, and reports whether more could be done at once.
func (s *Server) returnSome() (more bool) {
	const snapshotCost = 16 << 10 // bytes that count as one more return
	for until := max(s.allowance-startsPerSlice, 0); s.allowance > until && len(s.returning) > 0; s.returning = s.returning[1:] {
		s.allowance--
		if r := s.table.Resident(s.returning[0]); r != nil && r.Owns() {
			s.allowance -= 1 + int(r.Header.SnapshotBytes()/snapshotCost)
			r.Refresh()
		} else if r != nil {
			r.Resign()
		}
	}
	return s.allowance > 0 && len(s.returning) > 0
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
