package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const (
	recallsAtOnce = 256
	recallTimeout = 2 * time.Second
	// A backup compares the counts that change while it runs, so none is forgotten then. A count that is forgotten
	// last changed before the node's latest read of the root began, and that read showed no backup.
	rootReadLasts = state.CountsLast * time.Millisecond / 2
)

// tidy does one step of a pass that forgets a group's idle counts. The group's next wake goes on with a pass that stops.
func (s *Server) tidy(g *group) {
	now := s.Health.Time().UnixMilli()
	if g.tidying || !state.TidyIsDue(g.Keys(), now) || !s.rootIsFresh() {
		return
	}
	d := g.Draft()
	if s.catalog.KeepsCounts() && !mutant.On("counts are forgotten during a backup") || state.LettersHeld(d, now) {
		d.PutOffTidy(now)
		s.write(g, d, nil)
		return
	}
	step, epoch := d.NextTidying(s.throttled(recallsAtOnce)), g.Header.Epoch
	g.tidying = true
	g.Pins++
	awaited := len(step.Senders) + 1
	answered := func() {
		if awaited--; awaited > 0 {
			return
		}
		s.betweenRuns(g, func() {
			g.Pins--
			if g.tidying = false; g.Owns() && g.Header.Epoch == epoch && !g.Header.Deleted {
				s.concludeTidying(g, step)
			}
		})
	}
	for i := range step.Senders {
		idle := &step.Senders[i]
		c := &route.Call{Group: idle.From, Op: route.Recall, Caller: call.Caller{Kind: call.FromGroup, ID: string(g.Group)}, Argument: wire.Encode(&route.Recalling{Through: idle.Number})}
		s.router.Send(c, route.Options{Timeout: recallTimeout}, func(a *route.Answer) {
			// A sender that doesn't exist may yet be imported, with its letters.
			idle.Heard, idle.Unknown = a.Deleted || a.Err == nil || mutant.On("receiver forgets a sender unasked"), a.Absent
			answered()
		})
	}
	answered()
}

func (s *Server) concludeTidying(g *group, step *state.Tidying) {
	d := g.Draft()
	d.Tidy(step, s.Health.Time().UnixMilli())
	s.write(g, d, func(ok bool) {
		if ok && g.Owns() && !g.running && !g.Header.Importing && !g.Header.Deleted {
			s.tidy(g)
		}
	})
}

// recall tells a receiver whether it may forget this group.
func (s *Server) recall(g *group, c *route.Call, r *route.Recalling) {
	a := s.answer(g)
	if !state.HasHeard(g.Keys(), state.Group(c.Caller.ID), r.Through) {
		a.Err = call.Errorf(call.Conflict, "%q may send that message again", g.Group)
	}
	s.replyAfterRead(g, c, core.Committed, a)
}

// rootIsFresh reports whether this node has read the root lately. It begins a read in good time.
func (s *Server) rootIsFresh() bool {
	now := s.Now()
	if now+rootReadLasts/2 >= s.rootFreshUntil && !s.readingRoot {
		s.readingRoot = true
		s.catalog.Refresh(func(err *call.Error) {
			if s.readingRoot = false; err == nil {
				s.rootFreshUntil = now + rootReadLasts
			}
		})
	}
	return now < s.rootFreshUntil
}
