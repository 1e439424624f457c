package stage

import (
	"maps"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

const greetingExport = "kv that greets"

func init() {
	greeting := sim.Functions["kv"]
	greeting.Methods = maps.Clone(greeting.Methods)
	greeting.Methods["greet"] = sim.Method{Run: func(c *sim.Invocation) sim.Object { return sim.Object{"hello": c.CalledBy().ID} }}
	greeting.Methods["mine"] = sim.Method{Run: func(c *sim.Invocation) sim.Object { return sim.Object{"value": c.Text("v/" + c.CalledBy().ID)} }}
	sim.Functions[greetingExport] = greeting
}

func init() {
	sim.Functions["kv"].Methods["before"] = sim.Method{Write: false, Run: func(c *sim.Invocation) sim.Object {
		if c.Arg.Player != "" {
			c.CalledBy()
		}
		return sim.Object{"before": c.Millis() < c.Arg.Lat}
	}}
	// Only one player's turn comes, at a time. With N the others don't ask for the time.
	sim.Functions["kv"].Methods["turn"] = sim.Method{Write: false, Run: func(c *sim.Invocation) sim.Object {
		if c.Arg.N == 0 {
			c.Millis()
		}
		return sim.Object{"yours": c.CalledBy().ID == c.Arg.Player && c.Millis() >= c.Arg.Lat}
	}}
}

func init() {
	sim.Functions["sign"] = sim.Native{Level: call.Causal, Methods: map[string]sim.Method{
		"show": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Put, Key: c.Arg.Key, Value: []byte("x"), At: c.Millis() + c.Arg.Lat})
			return sim.Object{}
		}},
		"jot": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Put, Key: c.Arg.Key, Value: []byte("x"), At: c.EndOf(20_000)})
			return sim.Object{}
		}},
		"clock": {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"now": c.Millis()} }},
		"look": {Write: false, Run: func(c *sim.Invocation) sim.Object {
			return sim.Object{"shown": slices.DeleteFunc([]string{"first", "second", "third"}, func(key string) bool { return c.Text(key) == nil })}
		}},
	}}
}
