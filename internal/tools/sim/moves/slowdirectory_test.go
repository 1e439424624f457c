package moves

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// BenchmarkLoadBesideSlowRegionals keeps 12,000 bulk births in flight, while the regionals' processors are slow. A third of them are three times slower still.
func BenchmarkLoadBesideSlowRegionals(b *testing.B) {
	const inFlight, lasts = 12_000, 15 * time.Second
	for _, slowness := range []int{3, 6, 12, 24} {
		b.Run(fmt.Sprint(slowness), func(b *testing.B) {
			w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, 12, 48, 1)), rand.New(rand.NewPCG(1, 1)), nil)
			edges := slices.DeleteFunc(slices.Clone(w.Machines), func(m *sim.Machine) bool { return m.Kind != member.Edge })
			var begun, born, failed int
			var bear func(at *sim.Machine)
			bear = func(at *sim.Machine) {
				begun++
				request := call.Request{Group: stage.Named("kv", strconv.Itoa(begun)), Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true}
				w.Stranger().Send(at, request, func(reply call.Reply) {
					if born++; reply.Err != nil {
						born, failed = born-1, failed+1
					}
					bear(at)
				})
			}
			if failure := w.Try(func() {
				w.Found()
				w.AddGroup("kv", call.Strict)
				for i, m := range w.Machines {
					if m.Kind == member.Regional {
						m.Cpu = &sim.Cpu{Slowness: float64(slowness * []int{3, 1, 1}[i%3])}
					}
				}
				for i := range inFlight {
					bear(edges[i%len(edges)])
					w.Pass(ms / 10)
				}
				w.Pass(lasts)
				messages := stage.MessagesByKind(w)
				b.ReportMetric(float64(born)/lasts.Seconds(), "births/s")
				b.ReportMetric(float64(failed), "failed")
				for _, kind := range []string{"call", "consultation", "ping"} {
					b.ReportMetric(float64(messages[kind]), kind+"s")
				}
			}); failure != "" {
				b.Fatal(failure)
			}
		})
	}
}
