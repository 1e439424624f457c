package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A voter whose group seems to lack an owner, or that may be needless, is audited: it asks the directory, and then touches the group.

const (
	auditsAtOnce, auditsPerSecond = 64, 32_000
	publicationsAtOnce            = 1024
	// leftToOwner is how much longer a voter leaves an owner that is up to publish their config.
	leftToOwner = 9 * time.Second
)

func (s *Server) openErrands() {
	s.publications = s.Errands.Open(&errands.Line{AtOnce: publicationsAtOnce, Do: s.publishInTurn})
	s.audits = s.Errands.Open(&errands.Line{PerSecond: auditsPerSecond, AtOnce: auditsAtOnce, Do: s.auditInTurn})
	s.doubts = s.Errands.Open(&errands.Line{PerSecond: auditsPerSecond, AtOnce: auditsAtOnce, Do: s.auditDoubted})
}

// Doubt implements core.Listener.
func (s *Server) Doubt(r *core.Replica) {
	if g := s.group(r); !g.moves.Resting(s.Now()) && !s.Health.Isolated() {
		g.moves.Rest(s.Now() + maxWait)
		s.doubts.Add(r.Group, 0)
	}
}

func (s *Server) auditDoubted(name state.Group, _ int, end func(over bool)) {
	if r := s.Table.Get(name); r != nil {
		s.auditBy(s.Router.Consult, r, true, func() { end(true) })
	} else {
		end(true)
	}
}

// auditSoon is for a voter that has been woken, and is unsettled or doesn't own its group. An owner audits by carrying on.
func (s *Server) auditSoon(r *core.Replica) {
	var wait time.Duration
	if config := &r.Header.Config; s.awaitsOwner(r) && config.Keeps(r.ID) && config.Number >= r.MintedUnder {
		wait = leftToOwner
	}
	s.audits.Add(r.Group, wait)
}

// awaitsOwner reports whether all that a voter lacks is for an owner that is up to be heard by the directory.
func (s *Server) awaitsOwner(r *core.Replica) bool {
	owner := r.Leader().Owner
	return owner != 0 && owner != s.Self && s.Health.Up(owner) && r.Voter.Unsettled() && r.Header.Wake == 0 && !r.Emptied()
}

func (s *Server) auditInTurn(name state.Group, tries int, end func(over bool)) {
	r := s.Table.Get(name)
	if r == nil || !r.Overdue() {
		end(true)
		return
	}
	if s.tends(r) {
		s.carryOn(s.group(r))
		end(!r.Unsettled() || r.AwaitsFeed())
		return
	}
	consult := s.Router.ConsultLazily
	if tries == 0 && r.Header.Wake != 0 { // timers or messages may be waiting
		consult = s.Router.Consult
	}
	s.auditBy(consult, r, false, func() { end(r.AwaitsFeed()) }) // which is audited once at each wake
}

// audit is a repair.Audit.
func (s *Server) audit(r *core.Replica, done func()) { s.auditBy(s.Router.Consult, r, false, done) }

type consulter func(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error))

// auditBy is told whether the audit follows a takeover that failed.
func (s *Server) auditBy(consult consulter, r *core.Replica, doubted bool, done func()) {
	g := s.group(r)
	if g.doubted = g.doubted || doubted; g.auditing || g.Dropped() {
		s.Later(done)
		return
	}
	g.auditing = true
	g.Pins++
	consult(directory.Get, &directory.Request{Group: g.Group}, 0, func(entry *directory.Entry, err *call.Error) {
		g.auditing = false
		g.Pins--
		// A voter that can't yet be deleted gives way even if the directory lacks it, or its bids would leave the group with no owner.
		if entry != nil && !g.Dropped() && !g.Obey(entry.Config) && g.doubted {
			g.GiveWay(entry.Config)
		}
		if g.doubted = false; g.Dropped() || !g.Unsettled() && g.Header.Wake == 0 || err != nil && s.awaitsOwner(r) {
			done()
			return
		}
		c := &route.Call{Group: g.Group, Op: route.Touch, Lazy: true}
		if g.Emptied() && !mutant.On("an emptied voter waits for a write") {
			c.Ballot = g.Promised // which an idle owner has yet to meet
		}
		if entry != nil && !entry.Config.Keeps(g.ID) {
			c.Op, c.Argument = route.Renumber, wire.Encode(&route.Renumbering{Past: g.MintedUnder})
		}
		s.Router.Send(c, route.Options{}, func(*route.Answer) { done() })
	})
}
