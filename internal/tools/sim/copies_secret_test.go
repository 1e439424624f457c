package sim

import (
	"maps"

	"tagalong/internal/function"
)

// The take of "telling kv" counts the first byte of its secret.
func init() {
	telling := functions["kv"]
	telling.methods = maps.Clone(telling.methods)
	telling.methods["take"] = method{true, func(c *invocation) object {
		if c.arg.Tag == 0 { // a call with a tag is on record, and must be as in "kv"
			c.emit(function.Effect{Op: function.Add, Key: "c/secret", N: int64(c.Secret[0])})
		}
		return take(c)
	}}
	functions["telling kv"] = telling
}
