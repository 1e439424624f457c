package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// mustBeToldOnce demands that a session hears of a loss, and can go on.
func (g aside) mustBeToldOnce(session string, at *machine) {
	lost := g.callWith(session, at, "count", countN, "")
	g.mustGet(call.SessionLost, lost)
	g.mustWork(g.callWith(lost.Session, at, "count", countN, "").Err)
}

const spendFromBank = `{"key":"bank","n":1}`

// bumpTwiceUnderOneID has a far site answer a call early, under an ID that another has just used at the owner.
func (s *stage) bumpTwiceUnderOneID() (g aside, second call.Reply) {
	g = s.farAt(s.c)
	defer s.hold(anyone, s.c, wire.Update)()
	req := invoking(g.Group, "bump", `{"key":"twice","n":20}`, s.timedID(0))
	s.mustWork(s.callAt(s.owner, req).Err)
	req.Argument, req.FreshID = []byte(`{"key":"twice","n":300}`), true
	return g, s.callAt(s.c, req)
}

var _ = copiesStories.tell(
	story{"sessions have seen a write that is refused when it runs again", causal, func(s *stage) {
		g, back := s.skipAMove()
		before := g.callWith("", s.c, "count", countN, "")
		spent := g.writeLocally("spend", spendFromBank, "spend")
		later := g.writeLocally("bump", `{"key":"later","n":7}`, "")
		back()
		g.awaitKept(1, "now refused")
		s.pass(time.Second)
		for _, m := range []*machine{s.c, s.owner} {
			s.mustWork(g.callWith(before.Session, m, "count", countN, "").Err)
			g.mustBeToldOnce(spent.Session, m)
			g.mustBeToldOnce(later.Session, m)
		}
	}, []string{"a refused write's session isn't told"}},

	story{"a client sends a write again that was refused when it ran again", causal, func(s *stage) {
		g, _ := s.refuseASpend()
		g.fillBank()
		s.mustGet(call.FunctionError, g.callWith("", s.owner, "spend", spendFromBank, "spend"))
		g.awaitKept(1, "now refused")
		g.mustHaveCounts(`{"bank":5,"later":7,"safe":1}`)
	}, []string{"a resend runs a refused write"}},

	story{"a client sends a write again that an operator has discarded", causal, func(s *stage) {
		const add = `{"key":"n","n":10}`
		g, back := s.cutOffPurse()
		g.writeLocally("add", add, "add")
		g.replaceBox(back)()
		g.mustReview(service.Review{Action: service.DiscardFailed, IDs: g.awaitKept(1, "retired")})
		s.mustGet(call.FunctionError, g.callWith("", s.owner, "add", add, "add"))
		g.mustCount(1)
	}, nil},

	story{"two sites take different calls under one ID", causal, func(s *stage) {
		const second = `{"key":"n","n":20}`
		g := s.asideAt(s.c, s.d)
		back := s.isolate(s.c)
		local := g.writeLocally("add", second, "taken")
		s.mustWork(g.callWith("", s.d, "add", `{"key":"n","n":300}`, "taken").Err)
		back()
		g.mustCount(301)
		g.mustBeToldOnce(local.Session, s.c)
		s.mustGet(call.Conflict, g.callWith("", s.c, "add", second, "taken"))
		g.retry(g.awaitKept(1, "another call")...)
		g.mustCount(321)
	}, []string{"two calls under one ID both count"}},

	story{"another call under a used ID is marked fresh, and comes to a far site", causal, func(s *stage) {
		_, second := s.bumpTwiceUnderOneID()
		s.mustGet(call.Conflict, second)
	}, nil},

	story{"a far site has called a write saved, under an ID that another has used", causalAtSecond, func(s *stage) {
		g, second := s.bumpTwiceUnderOneID()
		s.mustWork(second.Err)
		s.pass(5 * time.Second)
		s.expect(s.owner.Name, invoking(g.Group, "count", `{"key":"twice"}`, ""), `{"count":320}`)
	}, []string{"any call under a used ID is a repeat"}},

	story{"a cut-off site prolongs a counter in time, while the owner adds to it", causal, func(s *stage) {
		release := s.strand(s.counting("open", 1, 6*time.Second))
		s.stranded(s.counting("renew", 0, time.Minute))
		s.do(s.d, s.counting("hit", 20, 0))
		s.pass(6 * time.Second)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "21")
	}, []string{"an expired value is gone for late writes too"}},

	story{"writes run again after the end of a counter that they read", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		s.slowCalls, s.slowTime = pick(s.rand, 0, 0.5), 5*ms
		g.writeLocally("open", `{"n":100,"lat":5000}`, "")
		g.writeLocally("add", spendOne, "twice")
		s.mustWork(g.callWith("", s.owner, "add", spendOne, "twice").Err)
		g.writeLocally("hit", `{"n":1}`, "")
		g.writeLocally("bank", `{}`, "")
		s.pass(6 * time.Second)
		back()
		g.mustHaveCounts(`{"bank":101,"n":2}`)
		if reply, alive := g.peek("", s.owner); alive {
			s.failf("the counter is back, as %s", reply.Result)
		}
	}, nil},
)

// The owner doesn't know which keys a write has read.
func TestALocalWriteThatReadNothingOfASkippedRunTakesEffect(t *testing.T) {
	t.Parallel()
	spendOnBothSides := func(s *stage, ownersID string) error {
		const add, spend = `{"key":"other","n":1}`, `{"key":"n","n":1}`
		g, back := s.cutOffPurse()
		g.writeLocally("add", add, "twice")
		s.mustWork(g.callWith("", s.owner, "add", add, ownersID).Err)
		spent := g.writeLocally("spend", spend, "spend")
		s.mustWork(g.callWith("", s.owner, "spend", spend, "").Err)
		back()
		s.pass(progressWithin)
		if err := g.callWith(spent.Session, s.owner, "count", countN, "").Err; err != nil {
			return err
		}
		return nil
	}
	holds(t, func(s *stage) error { return spendOnBothSides(s, "another") })
	shows(t, "local-write-is-refused-later", func(s *stage) error { return spendOnBothSides(s, "twice") })
}
