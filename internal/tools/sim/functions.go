package sim

import (
	"encoding/json"
	"maps"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Argument has the fields of every method.
type Argument struct {
	Key    string  `json:"key,omitempty"`
	Item   string  `json:"item,omitempty"`
	Player string  `json:"player,omitempty"`
	N      int64   `json:"n,omitempty"`
	Lat    int64   `json:"lat,omitempty"`
	Tag    int     `json:"tag,omitempty"` // see durable.go
	Limit  int     `json:"limit,omitempty"`
	From   int     `json:"from,omitempty"` // of a migration
	To     int     `json:"to,omitempty"`
	Value  *string `json:"value,omitempty"`
	Old    *string `json:"old,omitempty"`
	New    *string `json:"new,omitempty"`
}

type Object = map[string]any

// Method gives its result, or nil to refuse.
type Method struct {
	Write bool
	Run   func(*Invocation) Object
}

type Native struct {
	Level   call.Level
	Whole   string // the read that shows all
	Methods map[string]Method
}

func (n Native) Manifest() function.Manifest {
	manifest := function.Manifest{Level: n.Level, Methods: map[string]function.Method{}}
	for name, m := range n.Methods {
		manifest.Methods[name] = function.Method{Write: m.Write}
	}
	return manifest
}

func AsText(value []byte) string { return string(value) }

// Functions behave as the samples do, which is what package check knows. Post is the simulator's own.
var Functions = map[string]Native{
	"inventory": {call.Strict, "list", map[string]Method{
		"grant": {true, func(c *Invocation) Object { return Object{"count": c.Add("c/"+c.Arg.Item, c.Arg.N)} }},
		"spend": {true, func(c *Invocation) Object {
			if c.Count("c/"+c.Arg.Item) < c.Arg.N {
				return nil
			}
			return Object{"count": c.Add("c/"+c.Arg.Item, -c.Arg.N)}
		}},
		"list": {false, func(c *Invocation) Object { return Object{"items": Collect(c, "c/", function.Counter)} }},
	}},
	"score": {call.Bounded, "get", map[string]Method{
		"add": {true, func(c *Invocation) Object { return Object{"total": c.Add("total", c.Arg.N)} }},
		"get": {false, func(c *Invocation) Object { return Object{"total": c.Count("total")} }},
	}},
	"presence": {call.Causal, "nearby", map[string]Method{
		"update": {true, func(c *Invocation) Object {
			c.Put("p/"+c.Arg.Player, string(c.Argument))
			return Object{}
		}},
		"leave": {true, func(c *Invocation) Object {
			c.Emit(function.Effect{Op: function.Delete, Key: "p/" + c.Arg.Player})
			return Object{}
		}},
		"nearby": {false, func(c *Invocation) Object {
			all, players := Collect(c, "p/", AsText), []json.RawMessage{}
			for _, name := range slices.Sorted(maps.Keys(all))[:min(len(all), c.Arg.Limit)] {
				players = append(players, json.RawMessage(all[name]))
			}
			return Object{"players": players}
		}},
	}},
	"kv": {call.Strict, "dump", map[string]Method{
		"put": {true, func(c *Invocation) Object {
			if c.Put("v/"+c.Arg.Key, *c.Arg.Value); c.World.Fed {
				c.World.puts[c.Arg.Tag] = *c.Arg.Value
			}
			return Object{}
		}},
		"delete": {true, func(c *Invocation) Object {
			c.Emit(function.Effect{Op: function.Delete, Key: "v/" + c.Arg.Key})
			return Object{}
		}},
		"cas": {true, func(c *Invocation) Object {
			old := c.Text("v/" + c.Arg.Key)
			swaps := old == c.Arg.Old || old != nil && c.Arg.Old != nil && *old == *c.Arg.Old
			if swaps {
				c.Put("v/"+c.Arg.Key, *c.Arg.New)
			}
			return Object{"swapped": swaps}
		}},
		// No real guest can add without reading, but this lets a story count its early writes.
		"bump": {true, func(c *Invocation) Object {
			c.Emit(function.Effect{Op: function.Add, Key: "c/" + c.Arg.Key, N: c.Arg.N})
			return Object{}
		}},
		"add":   {true, func(c *Invocation) Object { return Object{"count": c.Add("c/"+c.Arg.Key, c.Arg.N)} }},
		"get":   {false, func(c *Invocation) Object { return Object{"value": c.Text("v/" + c.Arg.Key)} }},
		"take":  {true, Take},
		"count": {false, func(c *Invocation) Object { return Object{"count": c.Count("c/" + c.Arg.Key)} }},
		"dump": {false, func(c *Invocation) Object {
			return Object{"values": Collect(c, "v/", AsText), "counts": Collect(c, "c/", function.Counter)}
		}},
	}},
	"post": {call.Strict, "audit", PostMethods},
}
