package sim

import (
	"maps"

	"tagalong/internal/function"
)

// "purse kv" also moves a whole count to another key, and spends from a count that is large enough.
func init() {
	purse := functions["kv"]
	purse.methods = maps.Clone(purse.methods)
	purse.methods["move"] = method{true, func(c *invocation) object {
		n := c.count("c/" + c.arg.Key)
		c.emit(function.Effect{Op: function.Delete, Key: "c/" + c.arg.Key})
		c.add("c/"+c.arg.Item, n)
		return object{"count": n}
	}}
	purse.methods["spend"] = method{true, func(c *invocation) object {
		if c.count("c/"+c.arg.Key) < c.arg.N {
			return nil
		}
		return object{"count": c.add("c/"+c.arg.Key, -c.arg.N)}
	}}
	functions["purse kv"] = purse
}
