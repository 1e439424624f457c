package sim

import (
	"bytes"
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

// The bump of "lavish kv" is blind too, but gives twice as much, and says so.
func init() {
	lavish := functions["kv"]
	lavish.methods = maps.Clone(lavish.methods)
	lavish.methods["bump"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Add, Key: "c/" + c.arg.Key, N: 2 * c.arg.N})
		return object{"doubled": true}
	}}
	functions["lavish kv"] = lavish

	spent := lavish
	spent.methods = maps.Clone(spent.methods)
	spent.methods["bump"] = method{false, func(*invocation) object { return object{"over": true} }}
	functions["spent kv"] = spent
}

const gift = `{"key":"gift","n":1}`

// lavishly deploys that code, with no migration and no local writes.
func lavishly(at *node.Node, done func(*call.Error)) {
	at.Deploy("kv", function.Code{Module: "lavish", Export: "lavish kv"}, functions["lavish kv"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
}

func (s *stage) deployLavishly() { s.mustWork(s.command(s.owner, lavishly)) }

func (g aside) mustDouble(reply call.Reply) {
	if !bytes.Contains(reply.Result, []byte("doubled")) {
		g.failf("a new call gives %s, %v", reply.Result, reply.Err)
	}
}

var _ = copiesStories.tell(

	story{"a write is repeated at a cut-off site, after a deploy has made its method a read", causal, func(s *stage) {
		g := s.asideAt(s.c)
		deaf, id := s.drop(anyone, s.c, wire.Update), s.timedID(0)
		s.mustWork(g.callWith("", s.owner, "bump", gift, id).Err)
		s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
			manifest := functions["spent kv"].manifest()
			at.Deploy("kv", function.Code{Module: "spent", Export: "spent kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		}))
		s.isolate(s.c)
		deaf()
		s.pass(3 * time.Second)
		s.mustGet(call.NoQuorum, g.callWith("", s.c, "bump", gift, id))
	}, []string{"a method that is a read has always been one"}},
)
