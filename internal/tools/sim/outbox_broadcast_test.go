package sim

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

func init() {
	send := func(c *invocation, to call.Group) {
		c.emit(function.Effect{Op: function.Send, To: to, Method: "hear", Value: []byte("{}")})
	}
	functions["news"] = native{level: call.Strict, methods: map[string]method{
		"broadcast": {true, func(c *invocation) object {
			for i := range 2 * c.arg.N { // the second of each pair waits behind the first
				send(c, call.Group{Function: "missing", Name: strconv.FormatInt(i/2, 10)})
			}
			return object{}
		}},
		"tell": {true, func(c *invocation) object {
			send(c, call.Group{Function: "news", Name: "listener"})
			return object{}
		}},
		"hear": {true, func(c *invocation) object {
			c.world.stats["news heard"]++
			return object{}
		}},
	}}
}

var _ = outboxStories.tell(story{"a broadcast fails, and its sender writes to a sound receiver", strict, func(s *stage) {
	hub := call.Group{Function: "news", Name: "hub"}
	s.deployAs("news", "news", function.AnyPlayer)
	s.write(hub, "broadcast", argument{N: 1500})
	s.pass(10 * time.Second)
	for range 3 {
		heard := s.stats["news heard"]
		s.write(hub, "tell", argument{})
		if !s.within(time.Second, func() bool { return s.stats["news heard"] > heard }) {
			s.failf("the message waits for those to other receivers")
		}
		s.pass(300 * ms)
	}
}, []string{"a search for messages waits for the next wake"}})
