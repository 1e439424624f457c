package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// chargeForReceivers charges a player for the groups that its run's messages may create, and notes who is to pay for those of later runs.
func (s *Server) chargeForReceivers(g *group, c *route.Call, effects []function.Effect) verdict {
	sponsor, solvent := s.outbox.SponsorOf(c, effects)
	if !solvent {
		s.Router.Answer(c, route.Refusal(call.Overloaded, "this caller's calls of the method have led to too many new groups just now"))
		return stop
	}
	if v := s.chargeForOwnSends(g, c, effects); v == stop {
		return stop
	}
	s.outbox.NoteSponsor(sponsor, g.Group, effects)
	return goOn
}

func (s *Server) charge(g *group, c *route.Call, sponsor *route.Sponsor) {
	s.outbox.ChargeSponsor(sponsor)
	s.Router.Answer(c, s.answer(g))
}

// chargeForOwnSends charges a player that would be left with little only for the receivers that the directory doesn't show to exist.
func (s *Server) chargeForOwnSends(g *group, c *route.Call, effects []function.Effect) verdict {
	var found []state.Group
	asked := c.Found != nil
	if asked {
		found = *c.Found
	}
	unknown := g.outbox.Unpaid(s.Invoker.NewReceivers(c, g.Keys(), effects), found)
	switch {
	case len(unknown) == 0:
		return goOn
	case !asked && !s.outbox.MayAdvance(c.Player(), len(unknown)):
		s.awaitReceivers(c, unknown)
	case s.outbox.MayCreate(c.Player()):
		s.outbox.Charge(&g.outbox, c.Player(), unknown)
		return goOn
	default:
		s.Router.Answer(c, route.Refusal(call.Overloaded, "the call sends to a group that may not exist, and this caller may create no more groups just now"))
	}
	return stop
}

// awaitReceivers serves a call again once the directory has been asked for its receivers.
func (s *Server) awaitReceivers(c *route.Call, receivers []state.Group) {
	bytes := 512 + c.Bytes()
	for _, to := range receivers {
		bytes += 64 + len(to)
	}
	claim := intake.ClaimOf(c.Group.Public(), c.Player(), bytes)
	resume := func(found []state.Group) {
		slices.Sort(found)
		c.Found = &found
		s.serveNext(c)
	}
	if !s.waitRoom.Take(claim) {
		resume(nil)
		return
	}
	until, canPay := c.Arrived+min(c.Timeout, maxWait), s.outbox.MayCreate(c.Player())
	if canPay { // it is served even with the directory out, so it needs time left
		until = s.Now() + min(c.Arrived+c.Timeout-s.Now(), maxWait)/3
	}
	s.hold(c, maxWait)
	s.findReceivers(receivers, nil, until, !canPay, func(found []state.Group) {
		s.waitRoom.Give(claim)
		resume(found)
	})
}

// findReceivers asks the directory for some groups, a few at a time, and adds to found those that it finds in time.
func (s *Server) findReceivers(receivers, found []state.Group, until time.Duration, stopAtMiss bool, done func(found []state.Group)) {
	const atOnce = 64
	some, left := receivers[:min(len(receivers), atOnce)], until-s.Now()
	if len(some) == 0 || left <= 0 {
		done(found)
		return
	}
	awaited, rest := len(some), receivers[len(some):]
	for _, to := range some {
		s.Router.Consult(directory.Get, &directory.Request{Group: to}, left, func(entry *directory.Entry, _ *call.Error) {
			if entry != nil {
				found = append(found, to)
			} else if stopAtMiss {
				rest = nil
			}
			if awaited--; awaited == 0 {
				s.findReceivers(rest, found, until, stopAtMiss, done)
			}
		})
	}
}
