package stage

import (
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
)

// Each call replaces a group's worth of long keys that have lifetimes, and has a large result.
func init() {
	sim.Functions["churn"] = sim.Native{Level: call.Strict, Whole: "", Methods: map[string]sim.Method{"replace": {Write: true, Run: func(c *sim.Invocation) sim.Object {
		key := func(round, i int64) string {
			return strconv.FormatInt(round*100+i, 10) + strings.Repeat("k", 1_000_000)
		}
		for i := range int64(8) {
			c.Emit(function.Effect{Op: function.Delete, Key: key(c.Arg.N-1, i)})
			c.Emit(function.Effect{Op: function.Put, Key: key(c.Arg.N, i), At: c.Millis() + 100*time.Hour.Milliseconds()})
		}
		return sim.Object{"padding": strings.Repeat("x", 6_000_000)}
	}}}}
}
