package moves

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// loadBeside keeps so many bulk births in flight, while the regionals' processors are slower by some factors, in turn.
func loadBeside(t testing.TB, w *sim.World, inFlight int, lasts time.Duration, slowness ...float64) (born, failed int) {
	edges, begun := w.AllOf(member.Edge), 0
	var bear func(at *sim.Machine)
	bear = func(at *sim.Machine) {
		begun++
		request := call.Request{Group: stage.Named("kv", strconv.Itoa(begun)), Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true}
		w.Stranger().Send(at, request, func(reply call.Reply) {
			if reply.Err != nil {
				failed++
			} else {
				born++
			}
			bear(at)
		})
	}
	if failure := w.Try(func() {
		w.Found()
		w.AddGroup("kv", call.Strict)
		for i, m := range w.AllOf(member.Regional) {
			m.Cpu = &sim.Cpu{Slowness: slowness[i%len(slowness)]}
		}
		for i := range inFlight {
			bear(edges[i%len(edges)])
			w.Pass(ms / 10)
		}
		w.Pass(lasts)
	}); failure != "" {
		t.Fatal(failure)
	}
	return born, failed
}

func threeMetros(regionals, edges int) *sim.World {
	return sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, regionals, edges, 1)), rand.New(rand.NewPCG(1, 1)), nil)
}

func BenchmarkLoadBesideSlowRegionals(b *testing.B) {
	const lasts = 15 * time.Second
	for _, slowness := range []float64{3, 6, 12, 24} {
		b.Run(fmt.Sprint(slowness), func(b *testing.B) {
			w := threeMetros(12, 48)
			born, failed := loadBeside(b, w, 12_000, lasts, 3*slowness, slowness, slowness)
			b.ReportMetric(float64(born)/lasts.Seconds(), "births/s")
			b.ReportMetric(float64(failed), "failed")
			b.ReportMetric(float64(stage.MessagesByKind(w)["call"]), "calls")
		})
	}
}

// The first regional owns the root, in which the shards have yet to be born.
func TestALoadGoesOnBesideOneSlowRegional(t *testing.T) {
	t.Parallel()
	const withNoneSlow = 33_000
	if born, failed := loadBeside(t, threeMetros(9, 12), 1000, 10*time.Second, 30, 1, 1, 1, 1, 1, 1, 1, 1); failed > 0 || born < withNoneSlow*3/4 {
		t.Errorf("%d groups were born, and %d were not", born, failed)
	}
}

func TestRegionalsThatAreAllSlowKeepTheirShards(t *testing.T) {
	t.Parallel()
	w := threeMetros(3, 6)
	loadBeside(t, w, 1000, 6*time.Second, 20)
	for _, m := range w.AllOf(member.Regional) {
		if status := stage.Status(m); status.TakeoversByCause["diverted"] > 0 || status.Owned < directory.Shards/5 {
			t.Errorf("%s owns %d groups, after these takeovers: %v", m.Name, status.Owned, status.TakeoversByCause)
		}
	}
}

func TestARegionalThatCannotFollowItsShardsIsSparedUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	w := threeMetros(5, 6)
	loadBeside(t, w, 300, 20*time.Second, 1, 1, 1, 1, 150)
	regionals := w.AllOf(member.Regional)
	if queue := regionals[4].Process.Node.Links().OwnStrain; queue > 8*time.Second {
		t.Errorf("its work waits for %v", queue)
	}
	if failure := w.Try(func() {
		regionals[4].Cpu.Slowness = 1
		regionals[0].Crash()
		regionals[1].Crash()
		for range 10 {
			w.Stranger().Must(w.Stranger().Invent(w.AddGroup("kv", call.Strict), true), w.AllOf(member.Edge)[2], sim.ProgressWithin)
		}
	}); failure != "" {
		t.Fatal(failure)
	}
}
