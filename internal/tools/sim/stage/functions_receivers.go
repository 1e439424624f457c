package stage

import (
	"maps"
	"strings"

	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

const SendingExport = "kv that sends"

func init() {
	sending := sim.Functions["kv"]
	sending.Methods = maps.Clone(sending.Methods)
	sending.Methods["tell"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		for to := range strings.SplitSeq(c.Arg.Key, ",") {
			c.Emit(function.Effect{Op: function.Send, To: Named("kv", to), Method: "jot", Value: []byte(`{"key":"told"}`)})
		}
		return sim.Object{}
	}}
	sim.Functions[SendingExport] = sending
}
