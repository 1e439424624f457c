package sim

import (
	"errors"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

// A payment goes to a pot with a minted name, and comes back if that is gone.
type payment struct {
	*stage
	payer, pot call.Group
}

func (s *stage) openPot() *payment {
	s.deployAs("payer", "payer", function.AnyPlayer)
	s.deployBrief("kv", call.Strict, time.Minute)
	p := &payment{s, named("payer", "ann"), s.mintBrief(s.owner)}
	s.expect(s.c.Name, invoking(p.payer, "look", "{}", ""), `{"returned":false}`)
	s.demand("move", moving(p.payer, s.c))
	s.expect(s.owner.Name, firstAdd(p.pot), `{"count":1}`)
	return p
}

// spendName has the pot live on under the horizon.
func (p *payment) spendName() {
	twin := p.mintBrief(p.owner)
	p.expect(p.owner.Name, firstAdd(twin), `{"count":1}`)
	p.deployBrief("kv", call.Strict, 1000*time.Hour)
	p.forget(twin)
}

func (p *payment) forget(g call.Group) {
	p.demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(g, done) })
	p.pass(10 * time.Second)
	p.passEras(6)
}

func (p *payment) pay() {
	p.expect(p.c.Name, invoking(p.payer, "pay", string(encode(argument{Key: p.pot.Name})), "pay"), `{}`)
	p.pass(time.Second)
}

func (p *payment) holdPayer(d time.Duration) {
	p.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(p.payer, d, done) })
}

func (p *payment) mustHaveRun() {
	p.expect(p.owner.Name, invoking(p.pot, "add", `{"key":"n","n":1}`, "third"), `{"count":3}`)
}

func (p *payment) comesBack() bool {
	p.pass(20 * time.Second)
	reply := p.callAt(p.c, invoking(p.payer, "look", "{}", ""))
	p.mustWork(reply.Err)
	return noise.ReplaceAllString(string(reply.Result), "") == `{"returned":true}`
}

var _ = outboxStories.tell(story{
	name: "a payment is sent to a pot that is forgotten", kind: strict, catches: []string{"no message comes back from a forgotten group"},
	play: func(s *stage) {
		p := s.openPot()
		p.forget(p.pot)
		if p.pay(); !p.comesBack() {
			s.failf("it hasn't come back")
		}
	},
}, story{
	name: "a payment is sent under a hold that lasts until its pot is forgotten", kind: strict, catches: []string{"a held message counts as posted"},
	play: func(s *stage) {
		p := s.openPot()
		p.holdPayer(24 * time.Hour)
		p.pay()
		p.forget(p.pot)
		if p.holdPayer(0); !p.comesBack() {
			s.failf("it hasn't come back")
		}
	},
}, story{
	name: "a payment that was sent under a hold leaves without the regionals", kind: strict,
	play: func(s *stage) {
		p := s.openPot()
		s.expect(s.c.Name, invoking(p.pot, "add", `{"key":"other","n":1}`, "find"), `{"count":1}`)
		p.holdPayer(2 * time.Second)
		defer s.cutEdges()()
		p.pay()
		s.pass(4 * time.Second)
		p.mustHaveRun()
	},
}, story{
	name: "a pot with a spent name is paid without the regionals", kind: strict, catches: []string{"only the directory clears a message"},
	play: func(s *stage) {
		p := s.openPot()
		p.spendName()
		s.expect(s.c.Name, invoking(p.pot, "add", `{"key":"other","n":1}`, "find"), `{"count":1}`)
		defer s.cutEdges()()
		p.pay()
		s.pass(10 * time.Second)
		p.mustHaveRun()
	},
}, story{
	name: "a pot with a spent name takes a payment, and is forgotten before its payer hears that", kind: strict,
	catches: []string{"any message comes back from a forgotten group", "a message leaves while it counts as unposted"},
	play: func(s *stage) {
		p := s.openPot()
		p.spendName()
		lift := s.drop(s.owner, anyone, wire.Answer, wire.Offer)
		p.pay()
		p.mustHaveRun()
		p.holdPayer(24 * time.Hour)
		s.pass(10 * time.Second)
		lift()
		p.forget(p.pot)
		if p.holdPayer(0); p.comesBack() {
			s.failf("it has run and come back")
		}
	},
}, story{
	name: "a payer is restored with a payment that a forgotten pot has taken since", kind: strict, catches: []string{"an archive's message counts as unposted"},
	play: func(s *stage) {
		p := s.openPot()
		p.spendName()
		p.holdPayer(time.Minute)
		p.pay()
		backup := s.saved(p.payer)
		p.holdPayer(0)
		s.pass(5 * time.Second)
		p.mustHaveRun()
		p.forget(p.pot)
		barrier := s.raiseBarrier(1)
		s.importUnder(barrier, p.payer, backup)
		s.demand("release", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(p.payer, 0, done) })
		if p.comesBack() {
			s.failf("it has run and come back")
		}
	},
})

func TestAPaymentThatWaitsUntilItsPotIsForgottenComesBack(t *testing.T) {
	t.Parallel()
	back := false
	playOnce(t, strict, func(s *stage) {
		p := s.openPot()
		s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(p.pot, time.Hour, done) })
		p.pay()
		p.holdPayer(24 * time.Hour)
		s.pass(20 * time.Second)
		p.forget(p.pot)
		p.holdPayer(0)
		back = p.comesBack()
	})
	knownbug.Shows(t, "sendor-outwaits-its-receiver", func() error { return unlessBack(back) })
}

func TestARestoredPaymentThatAForgottenPotNeverTookComesBack(t *testing.T) {
	t.Parallel()
	back := false
	playOnce(t, strict, func(s *stage) {
		p := s.openPot()
		p.holdPayer(24 * time.Hour)
		p.pay()
		backup := s.saved(p.payer)
		p.forget(p.pot)
		barrier := s.raiseBarrier(1)
		s.importUnder(barrier, p.payer, backup)
		s.demand("release", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(p.payer, 0, done) })
		back = p.comesBack()
	})
	knownbug.Shows(t, "restored-sendor-meets-forgotten-group", func() error { return unlessBack(back) })
}

func unlessBack(back bool) error {
	if !back {
		return errors.New("it has neither run nor come back")
	}
	return nil
}
