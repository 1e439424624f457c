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
	look := func(c *Invocation) Object {
		result := Object{"round": c.Count("round"), "open": c.Text("open") != nil}
		if c.Arg.N > 0 {
			result["now"] = c.Millis()
		}
		return result
	}
	Functions["lottery"] = Native{Level: call.Strict, Methods: map[string]Method{
		"look": {false, look},
		"bid": {true, func(c *Invocation) Object {
			round := c.Count("round")
			if c.Text("open") == nil {
				round = c.Add("round", 1)
			}
			c.Emit(function.Effect{Op: function.Put, Key: "open", Value: []byte("yes"), At: c.Millis() + c.Arg.Lat})
			return Object{"round": round, "open": true, "now": c.Millis()}
		}},
		function.MigrateMethod: {true, func(c *Invocation) Object {
			if c.Arg.From == c.Arg.To {
				c.World.Failf("a group that is at version %d is migrated to it", c.Arg.To)
			}
			return Object{}
		}},
	}}
}

// progress is how far a lottery has come. Neither its time nor its phase may go back between calls that don't overlap.
type progress struct{ now, phase int64 }

// PlayLottery has half of all runs take long, among moves, takeovers, deploys, keys that end and clocks that differ a little.
// The group is moved between two homes. Other calls seldom meet a migration, and never watch a key end.
func (w *World) PlayLottery(home, other *Machine) {
	const ms = time.Millisecond
	name, until := call.Group{Function: "lottery", Name: "daily"}, w.Now+15*time.Second
	w.Demand("deploy", w.Deployment("lottery", 0))
	w.followEnding(name)
	for _, m := range w.Machines {
		m.Skew = w.UpTo(400 * ms)
	}
	first := call.Request{Group: name, Method: "bid", Argument: Encode(Argument{Lat: 100}), ID: w.TimedID(0)}
	w.Await(ProgressWithin, func() string {
		if reply := w.CallAt(other, first); reply.Err != nil {
			return reply.Err.Error()
		}
		return ""
	})
	w.SlowCalls, w.SlowTime = 0.5, Between(w.Rand, 100*ms, 1500*ms)
	var seen progress
	var play func()
	play = func() {
		req := call.Request{Group: name, Method: "look", Argument: Encode(Argument{N: w.Rand.Int64N(2)}), ID: "poll", Timeout: 2 * time.Second}
		if w.Chance(0.15) {
			req.Method, req.Argument, req.ID = "bid", Encode(Argument{Lat: 50 + w.Rand.Int64N(1000)}), w.TimedID(0)
		}
		before := seen
		w.Send(Pick(w.Rand, w.Machines...), req, func(reply call.Reply) {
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
					w.Failf("%s gives %+v after another call has given %+v", req.Method, got, before)
				}
				seen = progress{max(seen.now, got.now), max(seen.phase, got.phase)}
			}
			if w.Now < until {
				w.After(w.UpTo(100*ms), play)
			}
		})
	}
	for range 6 {
		play()
	}
	for release := 0; w.Now < until; release++ {
		w.Pass(w.UpTo(300 * ms))
		m := Pick(w.Rand, w.Machines...)
		move := func(at *node.Node, done func(*call.Error)) { at.Move(name, Pick(w.Rand, home, other).Name, done) }
		act := Pick(w.Rand, move, move,
			func(*node.Node, func(*call.Error)) { m.Campaign(&TrackedGroup{Group: name}) },
			func(at *node.Node, done func(*call.Error)) {
				code := function.Code{Module: "release" + strconv.Itoa(release), Export: "lottery"}
				at.Deploy("lottery", code, w.manifestOf("lottery"), func(_ function.Deployment, err *call.Error) { done(err) })
			},
		)
		m.Operate(act, func(*call.Error) {})
	}
	w.SlowCalls = 0
	w.Pass(4 * time.Second)
	w.putClocksRight()
}
