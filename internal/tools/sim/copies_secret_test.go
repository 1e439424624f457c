package sim

import (
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// The take of "telling kv" counts the first byte of its secret.
func init() {
	telling := functions["kv"]
	telling.methods = maps.Clone(telling.methods)
	telling.methods["take"] = method{true, func(c *invocation) object {
		if c.arg.Tag == 0 { // a call with a tag is on record, and must be as in "kv"
			c.emit(function.Effect{Op: function.Add, Key: "c/secret", N: int64(c.Secret[0])})
		}
		return take(c)
	}}
	functions["telling kv"] = telling
}

var _ = copiesStories.tell(
	story{"a write that runs again has its version's secret", causal, func(s *stage) {
		deploy := func(module string, secret byte) {
			next := function.Deployment{Name: "kv", Code: function.Code{Module: module, Export: "telling kv"}, Manifest: functions["telling kv"].manifest(), Secret: function.Secret{secret}}
			next.Manifest.LocalWrites = true
			s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
				at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		deploy("first", 7)
		g := s.asideAt(s.c)
		back := s.isolate(s.c)
		s.pass(3 * time.Second)
		g.writeLocally("add", `{"key":"other","n":1}`, "twice")
		g.writeLocally("take", `{"key":"n"}`, "take")
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"other","n":1}`, "twice").Err)
		deploy("second", 100)
		s.mustWork(g.callWith("", s.owner, "take", `{"key":"absent"}`, "").Err)
		back()
		g.mustHaveCounts(`{"other":1,"secret":107}`)
	}, nil},
)
