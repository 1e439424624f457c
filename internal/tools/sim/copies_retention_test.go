package sim

import (
	"bytes"
	"maps"
	"time"

	"tagalong/internal/function"
)

// "flaring kv" also puts a large value that soon ends.
func init() {
	flaring := functions["purse kv"]
	flaring.methods = maps.Clone(flaring.methods)
	flaring.methods["flare"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Put, Key: "flare", Value: bytes.Repeat([]byte("x"), 900_000), At: c.now() + 500})
		return object{}
	}}
	functions["flaring kv"] = flaring
}

var _ = copiesStories.tell(
	story{"a write must run again, after more has expired than its group retains", causal, func(s *stage) {
		g, back := s.skipAMove()
		g.writeLocally("move", `{"key":"bank","item":"purse"}`, "")
		s.deployExport("flaring kv")
		for range 11 {
			s.mustWork(g.callWith("", s.owner, "flare", `{}`, "").Err)
			s.pass(2 * time.Second)
		}
		back()
		g.retry(g.awaitKept(1, "more values have expired")...)
		g.mustHaveCounts(`{"purse":0,"safe":1}`)
	}, nil},
)
