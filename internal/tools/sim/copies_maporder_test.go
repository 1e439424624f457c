package sim

import (
	"maps"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// The bump of "shuffling kv" is blind, and its result stands for an order of maps. "shuffling kv, migrating" has a migration too.
func init() {
	shuffling := functions["kv"]
	shuffling.methods = maps.Clone(shuffling.methods)
	shuffling.methods["bump"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Add, Key: "c/" + c.arg.Key, N: c.arg.N})
		return object{"order": strconv.FormatUint(c.HashSeed, 36)}
	}}
	functions["shuffling kv"] = shuffling
	shuffling.methods = maps.Clone(shuffling.methods)
	shuffling.methods[function.MigrateMethod] = method{true, func(*invocation) object { return object{} }}
	functions["shuffling kv, migrating"] = shuffling
}

var _ = copiesStories.tell(
	story{"an early write is repeated while its site holds up a migration", causalAtSecond, func(s *stage) {
		deploy := func(export string) {
			s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
				at.Deploy("kv", function.Code{Module: export, Export: export}, functions[export].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		s.beCareful()
		deploy("shuffling kv")
		g := s.farAt(s.c)
		s.isolate(s.c, s.d)
		id := s.timedID(0)
		first := g.early("", s.c, "bump", gift, id)
		deploy("shuffling kv, migrating")
		s.pass(3 * time.Second)
		s.mustWork(g.mustAgree(s.owner, id, first).Err)
	}, []string{"old code goes by the new code's order of maps"}},
)
