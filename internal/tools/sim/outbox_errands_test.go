package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/outbound"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// ask has the owner make a request, whatever it knows of the catalog.
func (s *store) ask() {
	s.mustWork(s.callAt(s.owner, invoking(s.g.Group, "ask", "{}", "")).Err)
}

var _ = outboxStories.tell(
	story{"a late copy of an errand reaches its regional after the next request is done", posting, atStore(func(s *store) {
		s.openStore()
		s.ask()
		s.awaitResponses(1, progressWithin)
		deliver := s.delay(s.owner, s.gateway(), wire.Call, s.ask)
		s.awaitResponses(2, progressWithin)
		s.ask()
		s.awaitResponses(3, progressWithin)
		deliver()
		if s.pass(3 * time.Second); len(slices.Compact(slices.Clone(s.order))) != 3 {
			s.failf("the service has had %v", s.order)
		}
	}), []string{"a request leaves without its group's word"}},

	story{"a new request leaves before its owner hears that the endpoint has been named", posting, atStore(func(s *store) {
		s.deployBusyPost()
		s.ask()
		s.backOff()
		listed, _ := s.review(service.Review{})
		hear := s.drop(anyone, s.owner, wire.Changes)
		s.nameStore(0)
		s.ask()
		s.pass(time.Second)
		hear()
		if s.awaitResponses(2, progressWithin); s.order[0] != listed.Failed[0].Argument {
			s.failf("the service has had %v", s.order)
		}
	}), []string{"a request leaves for an owner that is behind"}},

	story{"a regional hears from a request's group, but not of a restore", posting, atStore(func(s *store) {
		s.openStore()
		s.drop(anyone, s.gateway(), wire.Changes)
		for _, m := range s.allOf(member.Regional) {
			s.drop(m, s.gateway(), wire.Answer, wire.Offer)
		}
		s.beginRestore()
		s.pass(time.Second)
		s.ask()
		s.pass(2 * time.Second)
		s.mustHaveSent(0)
		s.heal()
		s.nameStore(s.raiseBarrier(1))
		s.awaitResponses(1, progressWithin)
	}), []string{"a request leaves by a regional that is behind"}},

	story{"a group's word takes over a second to reach its regional", posting, atStore(func(s *store) {
		s.openStore()
		s.net.lag = func(_, _ *machine, _ int) time.Duration { return 270 * ms }
		s.pass(10 * time.Second)
		s.ask()
		s.awaitResponses(1, progressWithin)
		s.net.lag = nil
	}), []string{"a slow group never confirms its request"}},

	story{"a group is deleted just after a wake has counted its message", posting, func(s *stage) {
		to, from := s.addReceiver(), named("post", "brief")
		hold := func(d time.Duration) {
			s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(from, d, done) })
		}
		counted := func() bool {
			return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.status().Waiting != nil })
		}
		s.deployBusyPost()
		s.write(from, "keep", argument{})
		hold(time.Hour)
		s.write(from, "give", argument{Key: to.Name, N: 1})
		if !s.within(5*time.Second, counted) {
			s.failf("the message isn't counted")
		}
		hold(0)
		if s.demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(from, done) }); counted() {
			s.failf("a message that has run is still counted")
		}
	}, nil},
)

func TestARegionalThatStallsJustAfterItsGroupsWordKeepsTheRequestsOrder(t *testing.T) {
	t.Parallel()
	var order []string
	playOnce(t, posting, atStore(func(s *store) {
		s.service = func(r *outbound.Request) (outbound.Response, time.Duration) {
			order = append(order, r.Key)
			return outbound.Response{Status: 200, Body: r.Body}, ms
		}
		s.openStore()
		s.ask()
		s.pass(time.Second)
		gateway := s.gateway()
		question := s.delay(gateway, s.owner, wire.Call, s.ask)
		resume := s.once(gateway.pause())
		question()
		s.ask()
		s.within(progressWithin, func() bool { return len(order) == 3 })
		resume()
		s.pass(time.Second)
	}))
	knownbug.Shows(t, "stalled-regional-repeats-request-late", func() error {
		if len(order) > 3 {
			return fmt.Errorf("the service has had %v", order)
		}
		return nil
	})
}
