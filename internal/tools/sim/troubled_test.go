package sim

import (
	"testing"
	"time"

	"tagalong/internal/node"
)

func TestAnOutageTroublesOnlyItsCloseNeighboursForLong(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-18", 1)
	l.must(t, func() {
		troubled := func(m *machine) bool { return ask(m.process, (*node.Node).Troubled) }
		out, standby := l.edges[0], l.standby(l.edges[0])
		resume := out.pause()
		defer resume()
		l.pass(5 * time.Second)
		count := 0
		for _, m := range l.edges[1:] {
			if troubled(m) {
				count++
			}
		}
		if !troubled(standby) || count > 7 {
			l.failf("%d edges are troubled, and the standby is: %v", count, troubled(standby))
		}
	})
}
