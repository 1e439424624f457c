package stage

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

func init() {
	ringing := func(name string) sim.Method {
		return sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.SetTimer, Key: "crop", Method: name, Value: []byte("{}"), At: c.Millis() + 1000, N: 1000})
			return sim.Object{}
		}}
	}
	counting := func(stat string) sim.Method {
		return sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.World.Stats[stat]++
			return sim.Object{}
		}}
	}
	sim.Functions["farm"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{"plant": ringing("grow"), "grow": counting("growths")}}
	sim.Functions["farm renamed"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{function.MigrateMethod: ringing("harvest"), "harvest": counting("harvests")}}

	look := sim.Method{Write: false, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }}
	sim.Functions["room"] = sim.Native{Level: call.Causal, Methods: map[string]sim.Method{"look": look}}
	sim.Functions["room migrating"] = sim.Native{Level: call.Causal, Methods: map[string]sim.Method{"look": look, function.MigrateMethod: counting("rooms migrated")}}
}

// A chatterer is a reporter that ticks faster than its messages run.
func init() {
	methods := map[string]sim.Method{"report": {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Functions["reporter"].Methods["report"].Run(c) }}}
	methods["add"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.SetTimer, Key: "report", Method: "report", Value: c.Argument, At: c.Millis() + 10, N: 10})
		return sim.Object{}
	}}
	sim.Functions["chatterer"] = sim.Native{Level: call.Strict, Methods: methods}
}

// The migration of "paying kv" hands a counter to another group, rolls a die for every value, and gives those a lifetime.
func init() {
	paying := sim.Functions["kv"]
	paying.Methods = maps.Clone(paying.Methods)
	paying.Methods["novel"] = sim.Method{Write: false, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }}
	paying.Methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		if c.Group.Name != "aside" {
			return sim.Object{}
		}
		c.Emit(function.Effect{Op: function.Send, To: Named("kv", "bank"), Method: "add", Value: sim.Encode(sim.Argument{Key: "n", N: c.Count("c/n")})})
		c.Emit(function.Effect{Op: function.Delete, Key: "c/n"})
		for i, key := range slices.Sorted(maps.Keys(sim.Collect(c, "v/", sim.AsText))) {
			c.Emit(function.Effect{Op: function.Put, Key: "v/" + key, Value: []byte(strconv.FormatUint(c.Seed>>i, 36)), At: c.Now.Add(time.Hour).UnixMilli()})
		}
		return sim.Object{}
	}}
	sim.Functions["paying kv"] = paying
}

// In kv a group can't "digest". In "mended kv" it can, "add" is "plus" as well, and there is a migration.
func init() {
	kv := sim.Functions["kv"]
	kv.Methods["digest"] = sim.Method{Write: true, Run: func(*sim.Invocation) sim.Object { return nil }}
	kv.Methods["feed"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Send, To: Named("kv", "aside"), Method: "digest", Value: []byte("{}")})
		return sim.Object{}
	}}
	kv.Methods["snack"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.SetTimer, Key: "snack", Method: "digest", Value: []byte("{}"), At: c.Now.UnixMilli()})
		return sim.Object{}
	}}
	kv.Methods["tell"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Send, To: Named("kv", "aside"), Method: c.Arg.Key, Value: sim.Encode(sim.Argument{Key: "n", N: 1})})
		return sim.Object{}
	}}
	kv.Methods = maps.Clone(kv.Methods)
	kv.Methods["digest"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"count": c.Add("c/n", 10)} }}
	kv.Methods["plus"] = kv.Methods["add"]
	kv.Methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }}
	sim.Functions["mended kv"] = kv
}

// A hooked ladder is on the first rung, and gets there by a hook that is safe to repeat. A bare one has dropped that.
func init() {
	hooked, bare := sim.LadderAt(1), sim.LadderAt(1)
	delete(bare.Methods, "$1")
	delete(hooked.Methods, "$1")
	hooked.Methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Add(sim.RungKey(1), c.Count(sim.RungKey(0)))
		c.Emit(function.Effect{Op: function.Delete, Key: sim.RungKey(0)})
		return sim.Object{}
	}}
	bare.Methods["peek"] = sim.Method{Write: false, Run: func(*sim.Invocation) sim.Object { return sim.Object{} }}
	sim.Functions["hooked ladder"], sim.Functions["bare ladder"] = hooked, bare
}
