package sim

import (
	"bytes"
	"maps"

	"tagalong/internal/function"
)

// "flaring kv" also puts a large value that soon ends.
func init() {
	flaring := functions["purse kv"]
	flaring.methods = maps.Clone(flaring.methods)
	flaring.methods["flare"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Put, Key: "flare", Value: bytes.Repeat([]byte("x"), 900_000), At: c.now() + 500})
		return object{}
	}}
	functions["flaring kv"] = flaring
}
