package stage

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

const (
	CrowdExport = "kv for crowds"
	CrowdSize   = 400
	CrowdRun    = 200 * time.Microsecond
	// MostRunsInATurn fit the intake's slice and the longest for chores.
	MostRunsInATurn = 24
)

func init() {
	crowd := sim.Functions["kv"]
	crowd.Methods = maps.Clone(crowd.Methods)
	crowd.Methods["alarms"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		for i := range c.Arg.N {
			ring := sim.Encode(sim.Argument{Key: "n", N: 1, Value: c.Arg.Value})
			c.Emit(function.Effect{Op: function.SetTimer, Key: fmt.Sprint(i), Method: "add", Value: ring, At: c.Arg.Lat})
		}
		return sim.Object{}
	}}
	crowd.Methods["fill"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		for i := range c.Arg.N {
			c.Put(fmt.Sprint(i), strings.Repeat("x", 1e6))
		}
		return sim.Object{}
	}}
	crowd.Methods["lease"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		for i := range c.Arg.N {
			c.Emit(function.Effect{Op: function.Put, Key: fmt.Sprint(i), Value: []byte("x"), At: c.Arg.Lat})
		}
		return sim.Object{}
	}}
	sim.Functions[CrowdExport] = crowd
}
