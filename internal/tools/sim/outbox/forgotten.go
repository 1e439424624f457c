package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A payment goes to a pot with a minted name, and comes back if that is gone.
type payment struct {
	*stage.Stage
	payer, pot call.Group
}

func openPot(s *stage.Stage) *payment {
	s.DeployAs("payer", "payer", function.AnyPlayer)
	s.DeployBrief("kv", call.Strict, time.Minute)
	p := &payment{s, stage.Named("payer", "ann"), s.MintBrief(s.Owner)}
	s.Expect(s.C.Name, stage.Invoking(p.payer, "look", "{}", ""), `{"returned":false}`)
	s.Demand("move", stage.Moving(p.payer, s.C))
	s.Expect(s.Owner.Name, stage.FirstAdd(p.pot), `{"count":1}`)
	return p
}

// spendName has the pot live on under the horizon.
func (p *payment) spendName() {
	twin := p.MintBrief(p.Owner)
	p.Expect(p.Owner.Name, stage.FirstAdd(twin), `{"count":1}`)
	p.DeployBrief("kv", call.Strict, 1000*time.Hour)
	p.forget(twin)
}

func (p *payment) forget(g call.Group) {
	p.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(g, done) })
	p.Pass(10 * time.Second)
	p.PassEras(6)
}

func (p *payment) pay() {
	p.Expect(p.C.Name, stage.Invoking(p.payer, "pay", string(sim.Encode(sim.Argument{Key: p.pot.Name})), "pay"), `{}`)
	p.Pass(time.Second)
}

func (p *payment) holdPayer(d time.Duration) {
	p.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(p.payer, d, done) })
}

func (p *payment) mustHaveRun() {
	p.Expect(p.Owner.Name, stage.Invoking(p.pot, "add", `{"key":"n","n":1}`, "third"), `{"count":3}`)
}

func (p *payment) comesBack() bool {
	p.Pass(20 * time.Second)
	reply := p.CallAt(p.C, stage.Invoking(p.payer, "look", "{}", ""))
	p.MustWork(reply.Err)
	return stage.Noise.ReplaceAllString(string(reply.Result), "") == `{"returned":true}`
}

var _ = Stories.Tell(stage.Story{
	Name: "a payment is sent to a pot that is forgotten", Kind: stage.Strict, Catches: []string{"no message comes back from a forgotten group"},
	Play: func(s *stage.Stage) {
		p := openPot(s)
		p.forget(p.pot)
		if p.pay(); !p.comesBack() {
			s.Failf("it hasn't come back")
		}
	},
}, stage.Story{
	Name: "a payment is sent under a hold that lasts until its pot is forgotten", Kind: stage.Strict, Catches: []string{"a held message counts as posted"},
	Play: func(s *stage.Stage) {
		p := openPot(s)
		p.holdPayer(24 * time.Hour)
		p.pay()
		p.forget(p.pot)
		if p.holdPayer(0); !p.comesBack() {
			s.Failf("it hasn't come back")
		}
	},
}, stage.Story{
	Name: "a payment that was sent under a hold leaves without the regionals", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		p := openPot(s)
		s.Expect(s.C.Name, stage.Invoking(p.pot, "add", `{"key":"other","n":1}`, "find"), `{"count":1}`)
		p.holdPayer(2 * time.Second)
		defer s.CutEdges()()
		p.pay()
		s.Pass(4 * time.Second)
		p.mustHaveRun()
	},
}, stage.Story{
	Name: "a pot with a spent name is paid without the regionals", Kind: stage.Strict, Catches: []string{"only the directory clears a message"},
	Play: func(s *stage.Stage) {
		p := openPot(s)
		p.spendName()
		s.Expect(s.C.Name, stage.Invoking(p.pot, "add", `{"key":"other","n":1}`, "find"), `{"count":1}`)
		defer s.CutEdges()()
		p.pay()
		s.Pass(10 * time.Second)
		p.mustHaveRun()
	},
}, stage.Story{
	Name: "a pot with a spent name takes a payment, and is forgotten before its payer hears that", Kind: stage.Strict,
	Catches: []string{"any message comes back from a forgotten group", "a message leaves while it counts as unposted"},
	Play: func(s *stage.Stage) {
		p := openPot(s)
		p.spendName()
		lift := s.Drop(s.Owner, stage.Anyone, wire.Answer, wire.Offer)
		p.pay()
		p.mustHaveRun()
		p.holdPayer(24 * time.Hour)
		s.Pass(10 * time.Second)
		lift()
		p.forget(p.pot)
		if p.holdPayer(0); p.comesBack() {
			s.Failf("it has run and come back")
		}
	},
}, stage.Story{
	Name: "a payer is restored with a payment that a forgotten pot has taken since", Kind: stage.Strict, Catches: []string{"an archive's message counts as unposted"},
	Play: func(s *stage.Stage) {
		p := openPot(s)
		p.spendName()
		p.holdPayer(time.Minute)
		p.pay()
		backup := s.Saved(p.payer)
		p.holdPayer(0)
		s.Pass(5 * time.Second)
		p.mustHaveRun()
		p.forget(p.pot)
		barrier := s.RaiseBarrier(1)
		s.ImportUnder(barrier, p.payer, backup)
		s.Demand("release", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(p.payer, 0, done) })
		if p.comesBack() {
			s.Failf("it has run and come back")
		}
	},
})
