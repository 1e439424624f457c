package stage

import (
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

// The function "parcels" keeps the number of each message at both ends, and has no judge of its own, since its groups go back.
// A message goes to the method that Item names, and fails for good if there is none.
func init() {
	sim.Functions["parcels"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{
		"send": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Send, To: call.Group{Function: "parcels", Name: c.Arg.Key}, Method: c.Arg.Item, Value: sim.Encode(sim.Argument{N: c.Arg.N})})
			return sim.Object{"count": c.Add(fmt.Sprint(c.Arg.N), 1)}
		}},
		"take": {Write: true, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"count": c.Add(fmt.Sprint(c.Arg.N), 1)} }},
		"list": {Run: func(c *sim.Invocation) sim.Object { return sim.Object{"counts": sim.Collect(c, "", function.Counter)} }},
	}}
}
