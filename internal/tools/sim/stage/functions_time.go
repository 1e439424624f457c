package stage

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

func init() {
	open := func(c *sim.Invocation) bool { return c.Text("open") != nil }
	prolong := func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Put, Key: "open", Value: []byte("yes"), At: c.Millis() + c.Arg.Lat})
		return sim.Object{"open": true, "now": c.Millis()}
	}
	tick := func(c *sim.Invocation) sim.Object {
		c.Add(c.Arg.Key, 1)
		c.World.Stats["ticks"]++
		c.Overruns = c.Arg.Item == sim.Poison
		return sim.Object{}
	}
	sim.Functions["auction"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{
		"start": {Write: true, Run: prolong},
		"bid": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			if !open(c) {
				return sim.Object{"now": c.Millis()}
			}
			return prolong(c)
		}},
		"look": {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"open": open(c)} }},
		"now":  {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"now": c.Millis()} }},
		"repeat": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.SetTimer, Key: c.Arg.Key, Method: "tick", Value: c.Argument, At: c.Millis() + c.Arg.Lat, N: c.Arg.N})
			return sim.Object{}
		}},
		"tick":    {Write: true, Run: tick},
		"receive": {Write: true, Run: tick},
		"stop": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.CancelTimer, Key: c.Arg.Key})
			return sim.Object{}
		}},
		"ticks": {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"ticks": c.Count(c.Arg.Key)} }},
	}}
}
