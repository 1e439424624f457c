package stage

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
)

func (s *Stage) RaiseBarrier(step int) (barrier uint64) {
	s.Demand("raise a barrier", func(n *node.Node, done func(*call.Error)) {
		n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: step, After: n.Barrier()}, func(raised uint64, err *call.Error) {
			barrier = raised
			done(err)
		})
	})
	return barrier
}

// BeginRestore raises a barrier, without waiting for nodes that can't hear of it.
func (s *Stage) BeginRestore() (barrier uint64) {
	r1 := s.ByName["r1"]
	r1.Process.Post(func() {
		r1.Process.Node.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: r1.Process.Node.Barrier()}, func(uint64, *call.Error) {})
	})
	s.Pass(500 * ms)
	_ = s.Command(r1, func(n *node.Node, done func(*call.Error)) {
		barrier = n.Barrier()
		done(nil)
	})
	return barrier
}

func (s *Stage) ImportUnder(barrier uint64, g call.Group, archive []byte) {
	s.Demand("import", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(g, archive, done) })
}

func Loader(w *sim.World) *sim.Client {
	c := w.Stranger()
	c.Bulk = true
	return c
}

// AtRegionals counts the frames that they have received, and their syncs.
func AtRegionals(w *sim.World) (frames, syncs uint64) {
	for _, m := range w.Machines {
		if m.Kind == member.Regional {
			counters := sim.Ask(m.Process, (*node.Node).Status).Counters
			frames, syncs = frames+counters.Frames, syncs+counters.Syncs
		}
	}
	return frames, syncs
}
