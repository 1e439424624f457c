package stage

import (
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

func init() {
	// It saves N keys of Limit bytes, for Lat milliseconds.
	sim.Functions["round"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{"fill": {Write: true, Run: func(c *sim.Invocation) sim.Object {
		for i := range c.Arg.N {
			c.Emit(function.Effect{Op: function.Put, Key: c.Arg.Key + strconv.FormatInt(i, 10), Value: make([]byte, c.Arg.Limit), At: c.Millis() + c.Arg.Lat})
		}
		return sim.Object{}
	}}}}
}

func init() {
	sim.Functions["reporter"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{
		"add": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.SetTimer, Key: "report", Method: "report", Value: c.Argument, At: c.Millis() + 500, N: 500})
			return sim.Object{}
		}},
		"report": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Send, To: Named("kv", "reports"), Method: "add", Value: c.Argument})
			return sim.Object{}
		}},
	}}
}
