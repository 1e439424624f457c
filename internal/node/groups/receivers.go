package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// answerUnlessPaid charges a player for the groups that its run's messages may create. If it can't, it answers or keeps the call, and reports that.
// A player that has spent its allowance may still send to groups that exist.
func (s *Server) answerUnlessPaid(g *group, c *route.Call, effects []function.Effect) bool {
	unknown := g.outbox.Unpaid(s.Invoker.NewReceivers(c, g.Keys(), effects))
	switch {
	case len(unknown) == 0:
		return false
	case s.outbox.MayCreate(c.Player()):
		s.outbox.Charge(&g.outbox, c.Player(), unknown)
		return false
	}
	claim := intake.ClaimOf(c.Group.Public(), c.Player(), 512+c.Bytes()+len(unknown)*call.MaxNameBytes)
	if !s.waitRoom.Take(claim) {
		s.Router.Answer(c, route.Refusal(call.Overloaded, "too many calls are waiting at the owner of %q", c.Group))
		return true
	}
	s.hold(c, maxWait)
	s.findReceivers(c, unknown, func(all bool) {
		if s.waitRoom.Give(claim); all {
			g.outbox.Found(unknown)
			s.serveAgain(c)
		} else {
			s.Router.Answer(c, route.Refusal(call.Overloaded, "the call sends to a group that may not exist, and this caller may create no more groups just now"))
		}
	})
	return true
}

// findReceivers asks the directory for some groups, a few at a time, and says whether it has found all in time.
func (s *Server) findReceivers(c *route.Call, receivers []state.Group, done func(all bool)) {
	const atOnce = 64
	some := receivers[:min(len(receivers), atOnce)]
	awaited, rest, all := len(some), receivers[len(some):], true
	for _, to := range some {
		s.Router.Consult(directory.Get, &directory.Request{Group: to}, call.DefaultTimeout, func(entry *directory.Entry, _ *call.Error) {
			all = all && entry != nil
			switch awaited--; {
			case awaited > 0:
			case !all || s.waitedTooLong(c):
				done(false)
			case len(rest) == 0:
				done(true)
			default:
				s.findReceivers(c, rest, done)
			}
		})
	}
}
