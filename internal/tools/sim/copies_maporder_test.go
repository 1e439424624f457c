package sim

import (
	"maps"
	"strconv"

	"tagalong/internal/function"
)

// The bump of "shuffling kv" is blind, and its result stands for an order of maps. "shuffling kv, migrating" has a migration too.
func init() {
	shuffling := functions["kv"]
	shuffling.methods = maps.Clone(shuffling.methods)
	shuffling.methods["bump"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Add, Key: "c/" + c.arg.Key, N: c.arg.N})
		return object{"order": strconv.FormatUint(c.HashSeed, 36)}
	}}
	functions["shuffling kv"] = shuffling
	shuffling.methods = maps.Clone(shuffling.methods)
	shuffling.methods[function.MigrateMethod] = method{true, func(*invocation) object { return object{} }}
	functions["shuffling kv, migrating"] = shuffling
}
