package stage

import (
	"maps"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

// The function "purse" has a release for each thing that a deploy can do to a call that is under way.
var purseReleases = map[string]func(methods map[string]sim.Method){
	"plain":       func(map[string]sim.Method) {},
	"closed":      func(map[string]sim.Method) {},
	"without buy": func(methods map[string]sim.Method) { delete(methods, "buy") },
	"without jot": func(methods map[string]sim.Method) { delete(methods, "jot") },
	"in cents": func(methods map[string]sim.Method) {
		methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.SetCount("gold", 100*c.Count("gold"))
			return sim.Object{}
		}}
	},
	"mended": func(methods map[string]sim.Method) {
		methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }}
	},
	"broken": func(methods map[string]sim.Method) {
		methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(*sim.Invocation) sim.Object { return nil }}
	},
}

func init() {
	plain := map[string]sim.Method{
		"buy":    {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"gold": c.Add("gold", c.Arg.N)} }},
		"jot":    {Write: true, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }},
		"gold":   {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"gold": c.Count("gold")} }},
		"refuse": {Write: true, Run: func(*sim.Invocation) sim.Object { return nil }},
	}
	for name, change := range purseReleases {
		methods := maps.Clone(plain)
		change(methods)
		sim.Functions["purse "+name] = sim.Native{Level: call.Strict, Methods: methods}
	}
}
