package sim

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
)

// Each regional has about the 125 moves a second that it would have in Lanternfield's worst minute.
func BenchmarkWhatAMoveCostsTheRegionals(b *testing.B) {
	const groups, regionals, every = 3000, 12, 670 * time.Microsecond
	w := newWorld(calm(smallCity(city.Far, 3, regionals, 48, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	edges := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Kind != member.Edge })
	each := func(do func(g call.Group, at, far *machine)) (frames, syncs float64) {
		framesBefore, syncsBefore := w.atRegionals()
		for i := range groups {
			do(named("kv", strconv.Itoa(i)), edges[i%len(edges)], edges[(i+len(edges)/2)%len(edges)])
			w.pass(every)
		}
		w.pass(time.Second)
		framesAfter, syncsAfter := w.atRegionals()
		return float64(framesAfter-framesBefore) / groups, float64(syncsAfter-syncsBefore) / groups
	}
	if failure := w.try(func() {
		w.found()
		w.addGroup("kv", call.Strict)
		each(func(g call.Group, at, _ *machine) {
			w.stranger().send(at, call.Request{Group: g, Method: "dump", Argument: encode(argument{}), Bulk: true}, func(call.Reply) {})
		})
		moved := 0
		frames, syncs := each(func(g call.Group, at, far *machine) {
			ask(at.process, func(n *node.Node) bool {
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
			w.failf("%d groups moved", moved)
		}
	}); failure != "" {
		b.Fatal(failure)
	}
}
