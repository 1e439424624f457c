package backups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a backup holds a group that the operator has held for longer", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployAs("payer", "payer", function.AnyPlayer)
		s.DeployBrief("kv", call.Strict, time.Hour)
		payer, pot := stage.Named("payer", "ann"), stage.Named("brief", "pot")
		s.Expect(s.C.Name, stage.FirstAdd(pot), `{"count":1}`)
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(pot, time.Hour, done) })
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) {
			n.Under(0).BulkHold(pot, time.Second, func(_ bool, err *call.Error) { done(err) })
		})
		s.Expect(s.C.Name, stage.Invoking(payer, "pay", string(sim.Encode(sim.Argument{Key: pot.Name})), "pay"), `{}`)
		s.Pass(10 * time.Second)
		s.Expect(s.C.Name, stage.Invoking(pot, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
		s.Demand("release", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(pot, 0, done) })
	}},
)
