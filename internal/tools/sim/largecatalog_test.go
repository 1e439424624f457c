package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/node"
)

func TestANodeJoinsACatalogThatIsLargerThanAFrame(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		const entries = env.MaxFrameBytes>>20 + 4
		set := func(name string, value []byte) {
			s.demand("setting", func(at *node.Node, done func(*call.Error)) { at.SetSetting(name, value, done) })
		}
		set("first and last", []byte("old"))
		for i := range entries {
			set(fmt.Sprint("large ", i), bytes.Repeat([]byte{byte(i)}, 1<<20))
		}
		set("first and last", []byte("new"))
		s.c.crashKeeping(0)
		s.c.replaceDisk(newDisk())
		s.c.start()
		// A page lacks the entries that later ones replace, so none may be used before the last has come.
		s.await(30*time.Second, func() string {
			return ask(s.c.process, func(n *node.Node) string {
				if n.CatalogVersion() > 0 && string(n.Setting("first and last")) != "new" {
					s.failf("%s goes by a part of the catalog", s.c.Name)
				}
				if !n.Status().Ready {
					return "the node with a new disk is not ready"
				}
				return ""
			})
		})
	})
}
