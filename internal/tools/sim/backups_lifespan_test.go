package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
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

	story{"a backup saves a group that has left nothing behind", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 3*time.Second)
		g, restored := s.mintBrief(s.owner), named("brief", "as in a new cluster")
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		s.mustEnd(g)
		s.outlive(g)
		remainsOf := func(g call.Group) (remains *state.Archive) {
			s.demand("remains", func(n *node.Node, done func(*call.Error)) {
				n.Remains(g, func(data []byte, err *call.Error) {
					remains, _ = state.ParseArchive(data)
					done(err)
				})
			})
			return remains
		}
		saved, barrier := remainsOf(g), s.raiseBarrier(1)
		saved.Exact = true
		s.importUnder(barrier, restored, saved.Bytes())
		s.demand("delete", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Delete(restored, done) })
		waiting := []state.Attempt{{OutboxMessage: new(state.OutboxMessage), Number: 1000}}
		if _, known := remainsOf(restored).Took(state.GroupOf(s.g.Group), waiting); known {
			s.failf("its remains deny a message that it may have taken")
		}
	}, nil},
)
