package moves

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Each regional has about the 125 moves a second that it would have in Lanternfield's worst minute.
func BenchmarkWhatAMoveCostsTheRegionals(b *testing.B) {
	const groups, regionals, every = 3000, 12, 670 * time.Microsecond
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, regionals, 48, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	edges := slices.DeleteFunc(slices.Clone(w.Machines), func(m *sim.Machine) bool { return m.Kind != member.Edge })
	each := func(do func(g call.Group, at, far *sim.Machine)) (frames, syncs float64) {
		framesBefore, syncsBefore := stage.AtRegionals(w)
		for i := range groups {
			do(stage.Named("kv", strconv.Itoa(i)), edges[i%len(edges)], edges[(i+len(edges)/2)%len(edges)])
			w.Pass(every)
		}
		w.Pass(time.Second)
		framesAfter, syncsAfter := stage.AtRegionals(w)
		return float64(framesAfter-framesBefore) / groups, float64(syncsAfter-syncsBefore) / groups
	}
	if failure := w.Try(func() {
		w.Found()
		w.AddGroup("kv", call.Strict)
		each(func(g call.Group, at, _ *sim.Machine) {
			w.Stranger().Send(at, call.Request{Group: g, Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true}, func(call.Reply) {})
		})
		moved := 0
		frames, syncs := each(func(g call.Group, at, far *sim.Machine) {
			sim.Ask(at.Process, func(n *node.Node) bool {
				n.Move(g, far.Name, func(err *call.Error) {
					if err == nil {
						moved++
					}
				})
				return true
			})
		})
		b.ReportMetric(frames, "frames/move")
		b.ReportMetric(syncs, "syncs/move")
		if moved != groups {
			w.Failf("%d groups moved", moved)
		}
	}); failure != "" {
		b.Fatal(failure)
	}
}
