package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

func init() {
	functions["payer"] = native{level: call.Strict, methods: map[string]method{
		"pay": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Send, To: named("brief", c.arg.Key), Method: "add", Value: []byte(`{"key":"n","n":1}`), Key: "returned"})
			return object{}
		}},
		"returned": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Put, Key: "returned", Value: []byte("1")})
			return object{}
		}},
		"look": {true, func(c *invocation) object {
			_, returned := c.State.Get("returned")
			return object{"returned": returned}
		}},
	}}
}

var _ = outboxStories.tell(
	story{"a receiver takes a message and is deleted before the directory hears of its birth", strict, func(s *stage) {
		s.deployAs("payer", "payer", function.AnyPlayer)
		s.deployBrief("kv", call.Strict, time.Hour)
		payer, pot := named("payer", "ann"), s.mintBrief(s.owner)
		s.expect(s.c.Name, invoking(payer, "look", "{}", "before"), `{"returned":false}`)
		s.demand("move", moving(payer, s.c))
		s.pass(time.Second)
		for _, regional := range []string{"r1", "r2", "r3"} {
			s.drop(s.owner, s.byName[regional], wire.Call)
		}
		s.expect(s.owner.Name, firstAdd(pot), `{"count":1}`)
		lift := s.drop(s.owner, anyone, wire.Answer)
		s.expect(s.c.Name, invoking(payer, "pay", string(encode(argument{Key: pot.Name})), "pay"), `{}`)
		s.pass(time.Second)
		s.expect(s.owner.Name, invoking(pot, "add", `{"key":"n","n":1}`, "third"), `{"count":3}`)
		_ = s.command(s.owner, func(n *node.Node, done func(*call.Error)) { n.Delete(pot, done) }) // which can't reach the directory
		lift()
		s.pass(20 * time.Second)
		s.heal()
		s.mustEnd(pot)
		s.pass(20 * time.Second)
		s.expect(s.c.Name, invoking(payer, "look", "{}", "after"), `{"returned":false}`)
	}, []string{"a miss in the directory means that nothing ran"}},
)

var _ = backupsStories.tell(
	story{"a backup holds a group that the operator has held for longer", strict, func(s *stage) {
		s.deployAs("payer", "payer", function.AnyPlayer)
		s.deployBrief("kv", call.Strict, time.Hour)
		payer, pot := named("payer", "ann"), named("brief", "pot")
		s.expect(s.c.Name, firstAdd(pot), `{"count":1}`)
		s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(pot, time.Hour, done) })
		s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.Under(0).BulkHold(pot, time.Second, done) })
		s.expect(s.c.Name, invoking(payer, "pay", string(encode(argument{Key: pot.Name})), "pay"), `{}`)
		s.pass(10 * time.Second)
		s.expect(s.c.Name, invoking(pot, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
		s.demand("release", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(pot, 0, done) })
	}, nil},
)
