package stage

import (
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

var Bank = Named("kv", "bank")

func init() {
	sim.Functions["kv"].Methods["remit"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Send, To: Bank, Method: "add", Value: sim.Encode(sim.Argument{Key: "n", N: 1})})
		return sim.Object{"count": c.Add("c/n", 1)}
	}}
}
