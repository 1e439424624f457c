package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

var _ = backupsStories.tell(
	story{"a restore takes longer than a group's life span", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 20*time.Second)
		g := named("brief", "duel")
		hold := func(barrier uint64, d time.Duration) {
			s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(g, d, done) })
		}
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		archive := s.saved(g)
		hold(s.raiseBarrier(1), time.Hour)
		s.importUnder(s.raiseBarrier(2), g, archive)
		s.pass(25 * time.Second)
		hold(s.raiseBarrier(3), 0)
		s.pass(10 * time.Second)
		s.expect(s.owner.Name, invoking(g, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
		s.mustEnd(g)
	}, nil},
)
