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

// lotteryEvery so many seeds end with a lottery. The calls before it seldom meet a migration, and never watch a key end.
const lotteryEvery = 7

// progress is how far a lottery has come. Neither its time nor its phase may go back between calls that don't overlap.
type progress struct{ now, phase int64 }

// playLottery has half of all runs take long, among moves, takeovers, deploys, keys that end and clocks that differ a little.
// The group is moved between two homes.
func (w *world) playLottery(home, other *machine) {
	const ms = time.Millisecond
	name, until := call.Group{Function: "lottery", Name: "daily"}, w.now+15*time.Second
	w.demand("deploy", deployment("lottery", 0))
	for _, m := range w.machines {
		m.skew = w.upTo(400 * ms)
	}
	first := call.Request{Group: name, Method: "bid", Argument: encode(argument{Lat: 100}), ID: w.timedID(0)}
	w.await(progressWithin, func() string {
		if reply := w.callAt(other, first); reply.Err != nil {
			return reply.Err.Error()
		}
		return ""
	})
	w.slowCalls, w.slowTime = 0.5, between(w.rand, 100*ms, 1500*ms)
	var seen progress
	var play func()
	play = func() {
		req := call.Request{Group: name, Method: "look", Argument: encode(argument{N: w.rand.Int64N(2)}), ID: "poll", Timeout: 2 * time.Second}
		if w.chance(0.15) {
			req.Method, req.Argument, req.ID = "bid", encode(argument{Lat: 50 + w.rand.Int64N(1000)}), w.timedID(0)
		}
		before := seen
		w.send(pick(w.rand, w.machines...), req, func(reply call.Reply) {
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
					w.failf("%s gives %+v after another call has given %+v", req.Method, got, before)
				}
				seen = progress{max(seen.now, got.now), max(seen.phase, got.phase)}
			}
			if w.now < until {
				w.after(w.upTo(100*ms), play)
			}
		})
	}
	for range 6 {
		play()
	}
	for release := 0; w.now < until; release++ {
		w.pass(w.upTo(300 * ms))
		m := pick(w.rand, w.machines...)
		move := func(at *node.Node, done func(*call.Error)) { at.Move(name, pick(w.rand, home, other).Name, done) }
		act := pick(w.rand, move, move,
			func(*node.Node, func(*call.Error)) { m.campaign(&group{Group: name}) },
			func(at *node.Node, done func(*call.Error)) {
				code := function.Code{Module: "release" + strconv.Itoa(release), Export: "lottery"}
				at.Deploy("lottery", code, functions["lottery"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
			},
		)
		m.operate(act, func(*call.Error) {})
	}
	w.slowCalls = 0
	w.pass(4 * time.Second)
}
