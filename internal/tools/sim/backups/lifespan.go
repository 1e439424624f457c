package backups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a restore takes longer than a group's life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 20*time.Second)
		g := stage.Named("brief", "duel")
		hold := func(barrier uint64, d time.Duration) {
			s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(g, d, done) })
		}
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		archive := s.Saved(g)
		hold(s.RaiseBarrier(1), time.Hour)
		s.ImportUnder(s.RaiseBarrier(2), g, archive)
		s.Pass(25 * time.Second)
		hold(s.RaiseBarrier(3), 0)
		s.Pass(10 * time.Second)
		s.Expect(s.Owner.Name, stage.Invoking(g, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
		s.MustEnd(g)
	}},

	stage.Story{Name: "a restore ends a group's hold, and stays closed for longer than its life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 20*time.Second)
		g := stage.Named("brief", "duel")
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		archive := s.Saved(g)
		r, barrier, reopen := closeFunction(s, "brief")
		r.Hold(barrier, g, time.Hour)
		s.ImportUnder(r.Step(service.RestoreStep{}), g, archive)
		r.Hold(r.Step(service.RestoreStep{}), g, 0)
		s.Pass(25 * time.Second)
		reopen()
		s.Pass(15 * time.Second)
		s.Expect(s.Owner.Name, stage.Invoking(g, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
		s.MustEnd(g)
	}, Catches: []string{"a group ends while its function is closed", "a life span counts while its function is closed"}},

	stage.Story{Name: "a backup saves a group that has left nothing behind", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 3*time.Second)
		g, restored := s.MintBrief(s.Owner), stage.Named("brief", "as in a new cluster")
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		s.MustEnd(g)
		s.Outlive(g)
		remainsOf := func(g call.Group) (remains *state.Archive) {
			s.Demand("remains", func(n *node.Node, done func(*call.Error)) {
				n.Remains(g, func(data []byte, err *call.Error) {
					remains, _ = state.ParseArchive(data)
					done(err)
				})
			})
			return remains
		}
		saved, barrier := remainsOf(g), s.RaiseBarrier(1)
		saved.Exact = true
		s.ImportUnder(barrier, restored, saved.Bytes())
		s.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Delete(restored, done) })
		waiting := []state.Attempt{{OutboxMessage: new(state.OutboxMessage), Number: 1000}}
		if _, known := remainsOf(restored).Took(state.GroupOf(s.G.Group), waiting); known {
			s.Failf("its remains deny a message that it may have taken")
		}
	}},
)
