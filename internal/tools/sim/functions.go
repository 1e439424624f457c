package sim

import (
	"encoding/json"
	"maps"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// argument has the fields of every method.
type argument struct {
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

type object = map[string]any

// method gives its result, or nil to refuse.
type method struct {
	write bool
	run   func(*invocation) object
}

type native struct {
	level   call.Level
	whole   string // the read that shows all
	methods map[string]method
}

func (n native) manifest() function.Manifest {
	manifest := function.Manifest{Level: n.level, Methods: map[string]function.Method{}}
	for name, m := range n.methods {
		manifest.Methods[name] = function.Method{Write: m.write}
	}
	return manifest
}

func asText(value []byte) string { return string(value) }

// functions behave as the samples do, which is what package check knows. Post is the simulator's own.
var functions = map[string]native{
	"inventory": {call.Strict, "list", map[string]method{
		"grant": {true, func(c *invocation) object { return object{"count": c.add("c/"+c.arg.Item, c.arg.N)} }},
		"spend": {true, func(c *invocation) object {
			if c.count("c/"+c.arg.Item) < c.arg.N {
				return nil
			}
			return object{"count": c.add("c/"+c.arg.Item, -c.arg.N)}
		}},
		"list": {false, func(c *invocation) object { return object{"items": collect(c, "c/", function.Counter)} }},
	}},
	"score": {call.Bounded, "get", map[string]method{
		"add": {true, func(c *invocation) object { return object{"total": c.add("total", c.arg.N)} }},
		"get": {false, func(c *invocation) object { return object{"total": c.count("total")} }},
	}},
	"presence": {call.Causal, "nearby", map[string]method{
		"update": {true, func(c *invocation) object {
			c.put("p/"+c.arg.Player, string(c.Argument))
			return object{}
		}},
		"leave": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Delete, Key: "p/" + c.arg.Player})
			return object{}
		}},
		"nearby": {false, func(c *invocation) object {
			all, players := collect(c, "p/", asText), []json.RawMessage{}
			for _, name := range slices.Sorted(maps.Keys(all))[:min(len(all), c.arg.Limit)] {
				players = append(players, json.RawMessage(all[name]))
			}
			return object{"players": players}
		}},
	}},
	"kv": {call.Strict, "dump", map[string]method{
		"put": {true, func(c *invocation) object {
			if c.put("v/"+c.arg.Key, *c.arg.Value); c.world.fed {
				c.world.puts[c.arg.Tag] = *c.arg.Value
			}
			return object{}
		}},
		"delete": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Delete, Key: "v/" + c.arg.Key})
			return object{}
		}},
		"cas": {true, func(c *invocation) object {
			old := c.text("v/" + c.arg.Key)
			swaps := old == c.arg.Old || old != nil && c.arg.Old != nil && *old == *c.arg.Old
			if swaps {
				c.put("v/"+c.arg.Key, *c.arg.New)
			}
			return object{"swapped": swaps}
		}},
		// No real guest can add without reading, but this lets a story count its early writes.
		"bump": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Add, Key: "c/" + c.arg.Key, N: c.arg.N})
			return object{}
		}},
		"add":   {true, func(c *invocation) object { return object{"count": c.add("c/"+c.arg.Key, c.arg.N)} }},
		"get":   {false, func(c *invocation) object { return object{"value": c.text("v/" + c.arg.Key)} }},
		"take":  {true, take},
		"count": {false, func(c *invocation) object { return object{"count": c.count("c/" + c.arg.Key)} }},
		"dump": {false, func(c *invocation) object {
			return object{"values": collect(c, "v/", asText), "counts": collect(c, "c/", function.Counter)}
		}},
	}},
	"post": {call.Strict, "audit", postMethods},
}
