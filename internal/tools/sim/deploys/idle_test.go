package deploys

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAChangeOfCodeOrConfigReadsNoIdleGroups(t *testing.T) {
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		const idle = 300
		for i := range idle {
			s.Write(call.Group{Function: "kv", Name: "idle" + strconv.Itoa(i)}, "add", sim.Argument{Key: "k", N: 1})
		}
		s.RestartCleanly(s.B)
		s.Pass(time.Minute)
		read := func() (keys int64) {
			for _, m := range s.Machines {
				keys += m.Disk.Reads + m.Disk.ReadsAside
			}
			return keys
		}
		during := func(do func()) int64 {
			before := read()
			do()
			s.Pass(5 * time.Second)
			return read() - before
		}
		usual := during(func() {})
		for i, change := range []func(*node.Node, func(*call.Error)){sim.Deployment("kv", 1), sim.Deployment("post", 1), sim.SetDial(function.ConfigValue{Value: []byte("1")})} {
			if keys := during(func() { s.Demand("change", change) }); keys-usual > 2*idle {
				s.Failf("change %d reads %d keys, and as long a rest %d", i, keys, usual)
			}
		}
	})
}
