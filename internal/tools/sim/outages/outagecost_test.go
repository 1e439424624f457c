package outages

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// outageCost is the work that an outage and its return add to that of the same calls, of so many of a cell's groups.
func outageCost(held, called int) (extra stage.Work, failure string) {
	t := stage.NewTown(12, 1)
	failure = t.Try(func() {
		t.Open()
		cell := t.Machines[len(t.Machines)-1]
		players := t.Populate(cell, held)[:called]
		play := func(entry *sim.Machine, begin func() (end func())) stage.Work {
			before, end := stage.WorkDone(t.World), begin()
			t.Pass(200 * ms)
			t.CallEach(players, entry, "add", 3*time.Second)
			end()
			t.Pass(2 * time.Second)
			t.CallEach(players, cell, "add", 3*time.Second)
			t.Pass(3 * time.Second)
			return stage.WorkDone(t.World).Minus(before)
		}
		calm := play(cell, func() func() { return func() {} })
		extra = play(t.Standby(cell), func() func() { return (&stage.Stage{World: t.World}).Isolate(cell) }).Minus(calm)
	})
	return extra, failure
}

func BenchmarkOutageCost(b *testing.B) {
	for _, size := range []struct{ held, called int }{{500, 100}, {5000, 100}, {20000, 100}, {5000, 1000}, {5000, 5000}} {
		b.Run(fmt.Sprintf("held=%d/called=%d", size.held, size.called), func(b *testing.B) {
			extra, failure := outageCost(size.held, size.called)
			if failure != "" {
				b.Fatal(failure)
			}
			for unit, n := range map[string]int64{"messages": extra.Messages, "frames": extra.Frames, "syncs": extra.Syncs, "reads": extra.Reads} {
				b.ReportMetric(float64(n), unit)
			}
		})
	}
}

// BenchmarkOutageDelay takes each edge of a metro out in turn. Times are simulated, and at the standby, without radio.
func BenchmarkOutageDelay(b *testing.B) {
	t, times := stage.NewTown(32, 1), map[string][]time.Duration{}
	note := func(name string, took []time.Duration) { times[name] = append(times[name], took...) }
	failure := t.Try(func() {
		t.Open()
		for _, cell := range t.Machines {
			if cell.Kind != member.Edge {
				continue
			}
			players, standby := t.Populate(cell, 35), t.Standby(cell)
			info, _ := t.Inspect(cell, &sim.TrackedGroup{Group: players[30].Group})
			note("calm", t.CallEach(players, cell, "add", time.Second))
			t.Pass(t.UpTo(time.Second))
			back := (&stage.Stage{World: t.World}).Isolate(cell)
			note("blind", t.CallEach(players[:1], standby, "add", 700*ms))
			note("firstWrite", t.CallEach(players[1:15], standby, "add", 500*ms))
			note("firstRead", t.CallEach(players[15:25], standby, "count", 500*ms))
			note("second", t.CallEach(players[:25], standby, "add", 500*ms))
			note("thirdVoter", t.CallEach(players[30:], t.ByName[info.Replicas[2]], "add", 200*ms))
			back()
			t.Pass(2 * time.Second)
			note("back", t.CallEach(players[:25], cell, "add", 500*ms))
			note("idleBack", t.CallEach(players[25:30], cell, "add", 500*ms))
		}
	})
	if failure != "" {
		b.Fatal(failure)
	}
	for name, took := range times {
		slices.Sort(took)
		for _, percent := range []int{50, 99} {
			b.ReportMetric(took[len(took)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
		}
	}
}

// busyOutages takes edges of a metro out in turn, while each makes 400 writes a second, and gives the times from each outage
// to the first answer at its standby, without radio.
func busyOutages(edges int, outage func(t *stage.Town, cell *sim.Machine) (end func())) (took []time.Duration, verdicts uint64, failure string) {
	t := stage.NewTown(edges, 1)
	failure = t.Try(func() {
		t.Open()
		for _, cell := range t.Machines {
			if cell.Kind != member.Edge {
				continue
			}
			players := t.Populate(cell, 20)
			for i := range 400 + t.Rand.IntN(20) {
				t.Send(cell, stage.Invoking(players[i%len(players)].Group, "add", `{"key":"n","n":1}`, ""), func(call.Reply) {})
				t.Pass(time.Duration(t.Rand.ExpFloat64() * float64(time.Second/400)))
			}
			end, standby := outage(t, cell), t.Standby(cell)
			before := stage.Status(standby).Counters.Verdicts
			took = append(took, t.CallEach(players[:1], standby, "add", 500*ms)...)
			verdicts += stage.Status(standby).Counters.Verdicts - before
			end()
			t.Pass(2 * time.Second)
		}
	})
	slices.Sort(took)
	return took, verdicts, failure
}

func BenchmarkOutageOfABusyCell(b *testing.B) {
	took, _, failure := busyOutages(32, stage.CutOff)
	if failure != "" {
		b.Fatal(failure)
	}
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "most-ms")
}

// BenchmarkOutageOnBusyDisks has syncs of 2 ms, and a cell whose 1,000 calls a second keep its neighbours' disks syncing.
func BenchmarkOutageOnBusyDisks(b *testing.B) {
	t := stage.NewTown(12, 1)
	failure := t.Try(func() {
		t.Open()
		cell := t.Machines[len(t.Machines)-1]
		players := t.Populate(cell, 1000)
		for _, m := range t.Machines {
			t.SyncTime, m.DiskLag = 100*time.Microsecond, 2*ms
		}
		stage.CutOff(t, cell)
		t.Pass(time.Second)
		for _, name := range []string{"first", "second"} {
			took := t.CallEach(players, t.Standby(cell), "add", time.Second)
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, name+"-p50-ms")
			b.ReportMetric(took[len(took)*99/100].Seconds()*1000, name+"-p99-ms")
		}
	})
	if failure != "" {
		b.Fatal(failure)
	}
}
