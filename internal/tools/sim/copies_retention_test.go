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

	story{"an add is running at the owner as a counter ends, which a cut-off site has prolonged", causal, func(s *stage) {
		release := s.strand(s.counting("open", 1, time.Minute))
		s.stranded(s.counting("renew", 0, 2*time.Minute))
		s.do(s.owner, s.counting("renew", 0, 150*ms))
		s.slowCalls, s.slowTime = 1, 1600*ms
		s.begin(s.owner, s.counting("hit", 20, 0))
		s.pass(20 * ms)
		s.slowCalls = 0
		s.pass(3 * time.Second)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "21")
	}, []string{"an owner's run misses a key that ends meanwhile"}},
)
