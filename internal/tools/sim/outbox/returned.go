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

var _ = Stories.Tell(
	stage.Story{Name: "a receiver takes a message and is deleted before the directory hears of its birth", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployAs("payer", "payer", function.AnyPlayer)
		s.DeployBrief("kv", call.Strict, time.Hour)
		payer, pot := stage.Named("payer", "ann"), s.MintBrief(s.Owner)
		s.Expect(s.C.Name, stage.Invoking(payer, "look", "{}", "before"), `{"returned":false}`)
		s.Demand("move", stage.Moving(payer, s.C))
		s.Pass(time.Second)
		for _, regional := range []string{"r1", "r2", "r3"} {
			s.Drop(s.Owner, s.ByName[regional], wire.Call, wire.Consultation)
		}
		s.Expect(s.Owner.Name, stage.FirstAdd(pot), `{"count":1}`)
		lift := s.Drop(s.Owner, stage.Anyone, wire.Answer)
		s.Expect(s.C.Name, stage.Invoking(payer, "pay", string(sim.Encode(sim.Argument{Key: pot.Name})), "pay"), `{}`)
		s.Pass(time.Second)
		s.Expect(s.Owner.Name, stage.Invoking(pot, "add", `{"key":"n","n":1}`, "third"), `{"count":3}`)
		_ = s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Delete(pot, done) }) // whose owner can't reach the directory
		lift()
		s.Pass(20 * time.Second)
		s.Heal()
		s.MustEnd(pot)
		s.Pass(20 * time.Second)
		s.Expect(s.C.Name, stage.Invoking(payer, "look", "{}", "after"), `{"returned":false}`)
	}, Catches: []string{"a miss in the directory means that nothing ran"}},
)
