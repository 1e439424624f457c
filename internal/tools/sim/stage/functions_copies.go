package stage

import (
	"bytes"
	"maps"
	"strconv"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

// These methods of kv share one key, of which the checker knows nothing.
func init() {
	const key = "window"
	maps.Copy(sim.Functions["kv"].Methods, map[string]sim.Method{
		"open": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.AddFor, Key: key, N: c.Arg.N, At: c.Now.UnixMilli() + c.Arg.Lat})
			return sim.Object{}
		}},
		"hit":  {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"count": c.Add(key, c.Arg.N)} }},
		"bank": {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"count": c.Add("c/bank", c.Count(key))} }},
		"jot": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Put(key, "a lantern")
			return sim.Object{}
		}},
		"shut": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Delete, Key: key})
			return sim.Object{}
		}},
		"peek": {Write: false, Run: func(c *sim.Invocation) sim.Object {
			e, _ := c.State.Entry(key)
			return sim.Object{"value": string(e.AppendValue(nil))}
		}},
	})
}

func init() {
	sim.Functions["kv"].Methods["balk"] = sim.Method{Write: false, Run: func(*sim.Invocation) sim.Object { return nil }}
}

// The bump of "lavish kv" is blind too, but gives twice as much, and says so.
func init() {
	lavish := sim.Functions["kv"]
	lavish.Methods = maps.Clone(lavish.Methods)
	lavish.Methods["bump"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Add, Key: "c/" + c.Arg.Key, N: 2 * c.Arg.N})
		return sim.Object{"doubled": true}
	}}
	sim.Functions["lavish kv"] = lavish

	spent := lavish
	spent.Methods = maps.Clone(spent.Methods)
	spent.Methods["bump"] = sim.Method{Write: false, Run: func(*sim.Invocation) sim.Object { return sim.Object{"over": true} }}
	sim.Functions["spent kv"] = spent
}

// Each release of a moving function keeps its keys under a prefix of its own, and its migration takes them there.
// To its clients it is the plain function, so the checker notices a write that a deploy leaves behind.
func init() {
	for _, name := range []string{"kv", "presence"} {
		moving := sim.Functions[name]
		moving.Methods = maps.Clone(moving.Methods)
		for called, m := range moving.Methods {
			moving.Methods[called] = sim.Method{Write: m.Write, Run: underPrefix(m.Run)}
		}
		sim.Functions["settled "+name] = moving
		moving.Methods = maps.Clone(moving.Methods)
		moving.Methods[function.MigrateMethod] = sim.Method{Write: true, Run: moveKeys}
		sim.Functions["moving "+name] = moving
	}
}

type prefixed struct {
	function.State
	prefix string
}

func (p prefixed) Get(key string) ([]byte, bool) { return p.State.Get(p.prefix + key) }

func (p prefixed) Scan(prefix, from string, visit func(key, value []byte) bool) {
	p.State.Scan(p.prefix+prefix, p.prefix+from, func(key, value []byte) bool { return visit(key[len(p.prefix):], value) })
}

func underPrefix(run func(*sim.Invocation) sim.Object) func(*sim.Invocation) sim.Object {
	return func(c *sim.Invocation) sim.Object {
		inner, prefix := *c, c.Code.Module+":"
		inner.Invocation = new(*c.Invocation)
		inner.State = prefixed{c.State, prefix}
		result := run(&inner)
		for _, e := range inner.Effects {
			e.Key = prefix + e.Key
			c.Emit(e)
		}
		return result
	}
}

// moveKeys goes by a key of its own, as the docs advise, so to run it again on migrated state mends nothing.
func moveKeys(c *sim.Invocation) sim.Object {
	const layoutKey = "~layout"
	if layout := c.Text(layoutKey); layout != nil && *layout == c.Code.Module {
		return sim.Object{}
	}
	c.Put(layoutKey, c.Code.Module)
	c.State.Scan("", "", func(stored, value []byte) bool {
		if stored[0] == '~' {
			return false
		}
		key := c.Code.Module + ":" + string(stored[strings.IndexByte(string(stored), ':')+1:])
		c.Emit(function.Effect{Op: function.Delete, Key: string(stored)})
		if strings.Contains(key, ":c/") && c.Seed%2 == 0 { // a put moves a counter too
			c.Emit(function.Effect{Op: function.Add, Key: key, N: function.Counter(value)})
		} else {
			c.Put(key, string(value))
		}
		return true
	})
	return sim.Object{}
}

func init() {
	sim.Functions["kv"].Methods["renew"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		const key = "window"
		c.Emit(function.Effect{Op: function.Put, Key: key, Value: strconv.AppendInt(nil, c.Count(key), 10), At: c.Now.UnixMilli() + c.Arg.Lat})
		return sim.Object{}
	}}
}

// The migration of "parade" adds a hundred to its count.
func init() {
	sim.Functions["parade"] = sim.Native{Level: call.Causal, Methods: map[string]sim.Method{
		"stand": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Put, Key: "p/" + c.Arg.Key, Value: []byte("x")})
			return sim.Object{}
		}},
		"add":                             sim.Functions["kv"].Methods["add"],
		"count":                           sim.Functions["kv"].Methods["count"],
		function.MigrationMethod("bonus"): {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"count": c.Add("c/n", 100)} }},
	}}
}

// "purse kv" also moves a whole count to another key, and spends from a count that is large enough.
func init() {
	purse := sim.Functions["kv"]
	purse.Methods = maps.Clone(purse.Methods)
	purse.Methods["move"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		n := c.Count("c/" + c.Arg.Key)
		c.Emit(function.Effect{Op: function.Delete, Key: "c/" + c.Arg.Key})
		c.Add("c/"+c.Arg.Item, n)
		return sim.Object{"count": n}
	}}
	purse.Methods["spend"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		if c.Count("c/"+c.Arg.Key) < c.Arg.N {
			return nil
		}
		return sim.Object{"count": c.Add("c/"+c.Arg.Key, -c.Arg.N)}
	}}
	sim.Functions["purse kv"] = purse
}

// "flaring kv" also puts a large value that soon ends.
func init() {
	flaring := sim.Functions["purse kv"]
	flaring.Methods = maps.Clone(flaring.Methods)
	flaring.Methods["flare"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Put, Key: "flare", Value: bytes.Repeat([]byte("x"), 900_000), At: c.Millis() + 500})
		return sim.Object{}
	}}
	sim.Functions["flaring kv"] = flaring
}

// The take of "telling kv" counts the first byte of its secret.
func init() {
	telling := sim.Functions["kv"]
	telling.Methods = maps.Clone(telling.Methods)
	telling.Methods["take"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		if c.Arg.Tag == 0 { // a call with a tag is on record, and must be as in "kv"
			c.Emit(function.Effect{Op: function.Add, Key: "c/secret", N: int64(c.Secret[0])})
		}
		return sim.Take(c)
	}}
	sim.Functions["telling kv"] = telling
}

func init() {
	fussy := sim.Functions["moving kv"]
	fussy.Methods = maps.Clone(fussy.Methods)
	fussy.Methods[function.MigrateMethod] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		for key := range sim.Collect(c, "", sim.AsText) {
			if strings.Contains(key, "c/late") {
				return nil
			}
		}
		return moveKeys(c)
	}}
	sim.Functions["fussy kv"] = fussy
}
