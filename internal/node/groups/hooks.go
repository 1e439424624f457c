package groups

import (
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/moves"
	"tagalong/internal/node/groups/outbox"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// These are what the packages below this one ask of it, and what it passes on to them.

// Change implements outbox.Owner and attendance.Owner.
func (s *Server) Change(r *core.Replica, change func(*state.Draft)) {
	s.change(s.group(r), changeKeys, change, nil)
}

// ChangeCounts implements outbox.Owner.
func (s *Server) ChangeCounts(r *core.Replica, change func(*state.Draft), done func(ok bool)) {
	s.change(s.group(r), tidyCounts, change, done)
}

func (s *Server) change(g *group, p purpose, change func(*state.Draft), done func(ok bool)) {
	if d, why := g.begin(p); why == nil {
		change(d.Draft)
		s.write(g, d, done)
		s.endIfDue(g) // its last message may have gone, and each wake may send another
	}
}

// Busy implements outbox.Owner.
func (s *Server) Busy(r *core.Replica) bool { return s.group(r).obstacle(tidyCounts) != nil }

// WhenIdle implements outbox.Owner.
func (s *Server) WhenIdle(r *core.Replica, work func()) { s.betweenRuns(s.group(r), work) }

// Sending implements outbox.Owner.
func (s *Server) Sending(r *core.Replica) *outbox.Group { return &s.group(r).outbox }

// WaitingMessages sums up those of the groups that this node owns.
func (s *Server) WaitingMessages() *service.Backlog { return s.outbox.Backlog() }

// Unfed is that of the feed.Feeder.
func (s *Server) Unfed() int64 { return s.feeder.Unfed() }

// FeedHolds is Holds of the feed.Feeder.
func (s *Server) FeedHolds() []service.FeedHold { return s.feeder.Holds() }

// Moving implements moves.Owner.
func (s *Server) Moving(r *core.Replica, anew bool) *moves.Group {
	if r.Listener == nil && !anew {
		return nil
	}
	return &s.group(r).moves
}

// Welcome implements core.Listener.
func (s *Server) Welcome(name state.Group) (willing, ready bool) { return s.Moves.Welcome(name) }

// Parting implements core.Listener.
func (s *Server) Parting(r *core.Replica, to member.ID) []byte {
	return s.Attendance.Parting(r, s.Moves.Parting(r, to))
}

// Arrived implements core.Listener.
func (s *Server) Arrived(r *core.Replica, move state.Move, note []byte) {
	s.Moves.Arrived(r, move, s.Attendance.Arrived(r, note))
}

// Stored implements core.Listener.
func (s *Server) Stored(r *core.Replica) {
	s.noteTime(r)
	s.Failures.Stored(r)
	s.Attendance.Stored(r)
	s.Repairs.Stored(r)
	if s.audits.Has(r.Group) && !r.Overdue() {
		s.audits.Drop(r.Group)
	}
}
