package sim

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// In a lottery, a round is open for as long as its key lives. A bid prolongs it, or begins the next.
func init() {
	look := func(c *invocation) object {
		result := object{"round": c.count("round"), "open": c.text("open") != nil}
		if c.arg.N > 0 {
			result["now"] = c.now()
		}
		return result
	}
	functions["lottery"] = native{level: call.Strict, methods: map[string]method{
		"look": {false, look},
		"bid": {true, func(c *invocation) object {
			round := c.count("round")
			if c.text("open") == nil {
				round = c.add("round", 1)
			}
			c.emit(function.Effect{Op: function.Put, Key: "open", Value: []byte("yes"), At: c.now() + c.arg.Lat})
			return object{"round": round, "open": true, "now": c.now()}
		}},
		function.MigrateMethod: {true, func(c *invocation) object {
			if c.arg.From == c.arg.To {
				c.world.failf("a group that is at version %d is migrated to it", c.arg.To)
			}
			return object{}
		}},
	}}
}

// progress is how far a lottery has come. Neither its time nor its phase may go back between calls that don't overlap.
type progress struct{ now, phase int64 }

// playLottery has half of all runs take long, among moves, takeovers, deploys, keys that end and clocks that differ a little.
func playLottery(s *stage) {
	name, until := call.Group{Function: "lottery", Name: "daily"}, s.now+15*time.Second
	s.deployAs("lottery", "lottery", function.AnyPlayer)
	s.write(name, "bid", argument{Lat: 100})
	for _, m := range s.machines {
		m.skew = s.upTo(400 * ms)
	}
	s.slowCalls, s.slowTime = 0.5, between(s.rand, 100*ms, 1500*ms)
	var seen progress
	var play func()
	play = func() {
		req := call.Request{Group: name, Method: "look", Argument: encode(argument{N: s.rand.Int64N(2)}), ID: "poll", Timeout: 2 * time.Second}
		if s.chance(0.15) {
			req.Method, req.Argument, req.ID = "bid", encode(argument{Lat: 50 + s.rand.Int64N(1000)}), s.timedID(0)
		}
		before := seen
		s.send(pick(s.rand, s.machines...), req, func(reply call.Reply) {
			var result struct {
				Round, Now int64
				Open       bool
			}
			if json.Unmarshal(reply.Result, &result) == nil {
				got := progress{result.Now, 2 * result.Round}
				if !result.Open {
					got.phase++
				}
				if got.phase < before.phase || got.now != 0 && got.now < before.now {
					s.failf("%s gives %+v after another call has given %+v", req.Method, got, before)
				}
				seen = progress{max(seen.now, got.now), max(seen.phase, got.phase)}
			}
			if s.now < until {
				s.after(s.upTo(100*ms), play)
			}
		})
	}
	for range 6 {
		play()
	}
	for release := 0; s.now < until; release++ {
		s.pass(s.upTo(300 * ms))
		m := pick(s.rand, s.machines...)
		act := pick(s.rand,
			func(at *node.Node) { at.Move(name, pick(s.rand, s.owner, s.a).Name, func(*call.Error) {}) },
			func(at *node.Node) { at.Move(name, pick(s.rand, s.owner, s.a).Name, func(*call.Error) {}) },
			func(*node.Node) { m.campaign(&group{Group: name}) },
			func(at *node.Node) {
				code := function.Code{Module: "release" + strconv.Itoa(release), Export: "lottery"}
				at.Deploy("lottery", code, functions["lottery"].manifest(), func(function.Deployment, *call.Error) {})
			},
		)
		m.process.post(func() { act(m.process.node) })
	}
	s.slowCalls = 0
	s.pass(4 * time.Second)
}

var _ = tell(story{"slow runs meet moves, deploys and expiry at random", strict, playLottery, nil})
