package stage

import (
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

// Each message of "storm" sends two more, for ever.
func init() {
	sim.Functions["storm"] = sim.Native{Level: call.Strict, Whole: "breed", Methods: map[string]sim.Method{"breed": {Write: true, Run: func(c *sim.Invocation) sim.Object {
		for range 2 {
			to := call.Group{Function: "storm", Name: strconv.Itoa(c.World.Rand.IntN(600))}
			c.Emit(function.Effect{Op: function.Send, To: to, Method: "breed", Value: []byte("{}")})
		}
		return sim.Object{}
	}}}}
}
