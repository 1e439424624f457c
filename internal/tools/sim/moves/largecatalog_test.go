package moves

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestANodeJoinsACatalogThatIsLargerThanAFrame(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		const entries = env.MaxFrameBytes>>20 + 4
		set := func(name string, value []byte) {
			s.Demand("setting", func(at *node.Node, done func(*call.Error)) { at.SetSetting(name, value, done) })
		}
		set("first and last", []byte("old"))
		for i := range entries {
			set(fmt.Sprint("large ", i), bytes.Repeat([]byte{byte(i)}, 1<<20))
		}
		set("first and last", []byte("new"))
		s.C.CrashKeeping(0)
		s.C.ReplaceDisk(sim.NewDisk())
		s.C.Start()
		// A page lacks the entries that later ones replace, so none may be used before the last has come.
		s.Await(30*time.Second, func() string {
			return sim.Ask(s.C.Process, func(n *node.Node) string {
				if n.CatalogVersion() > 0 && string(n.Setting("first and last")) != "new" {
					s.Failf("%s goes by a part of the catalog", s.C.Name)
				}
				if !n.Status().Ready {
					return "the node with a new disk is not ready"
				}
				return ""
			})
		})
	})
}
