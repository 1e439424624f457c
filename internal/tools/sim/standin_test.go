package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tagalong/internal/service"
)

// sum adds up one of the nodes' counts by cause.
func (l *loaded) sum(of func(service.Status) map[string]uint64) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range l.machines {
		for cause, n := range of(m.status()) {
			sum[cause] += n
		}
	}
	return sum
}

func takeoversByCause(s service.Status) map[string]uint64 { return s.TakeoversByCause }
func falseVerdicts(s service.Status) map[string]uint64    { return s.FalseVerdictsByCause }

// stallBusy pauses an edge that has a pulse.
func (l *loaded) stallBusy(cell *machine, length time.Duration) {
	stop := l.offer([]*machine{cell}, 500, func(*machine, time.Duration) {})
	l.pass(time.Second)
	stop()
	l.pass(20 * ms)
	resume := cell.pause()
	l.pass(length)
	resume()
	l.pass(time.Second)
}

func TestVerdictsAndTakeoversAreCountedByCause(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		cell, want := l.edges[0], l.sum(takeoversByCause)
		players := l.populate(cell, 3)
		l.stallBusy(cell, 60*ms)
		standby := l.standby(cell).status()
		if standby.VerdictsByCause["pulse"] != 1 || standby.FalseVerdictsByCause["pulse"] != 1 || l.sum(falseVerdicts)["warning"] == 0 {
			l.failf("a stall gave the standby the verdicts %v, and all nodes the false ones %v", standby.VerdictsByCause, l.sum(falseVerdicts))
		}
		wereFalse, resume := l.sum(falseVerdicts), cell.pause()
		l.pass(time.Second)
		l.callEach(players, l.standby(cell), "add", time.Second)
		resume()
		l.pass(time.Second)
		if want["call"] += 3; !maps.Equal(l.sum(takeoversByCause), want) || !maps.Equal(l.sum(falseVerdicts), wereFalse) {
			l.failf("after an outage, takeovers are %v and false verdicts %v; want %v and %v", l.sum(takeoversByCause), l.sum(falseVerdicts), want, wereFalse)
		}
	})
}

// BenchmarkStandby times a cell's calls at its standby, once the outage is known: each group's first, which takes it over, and its second.
func BenchmarkStandby(b *testing.B) {
	l := newLoaded("far-9-dense-2ms", 1)
	took := map[string][]time.Duration{}
	l.must(b, func() {
		for _, cell := range l.edges {
			others := slices.DeleteFunc(slices.Clone(l.edges), func(m *machine) bool { return m == cell })
			resume := cell.pause()
			l.pass(time.Second)
			stop := l.offer(others, 300, func(entry *machine, d time.Duration) {
				if entry != cell {
					took["others"] = append(took["others"], d)
				}
			})
			for _, which := range []string{"first", "second"} {
				took[which] = append(took[which], l.callEach(l.players[cell], l.standby(cell), "add", 1300*ms)...)
			}
			stop()
			resume()
			l.pass(3 * time.Second)
			l.callEach(slices.Repeat(l.players[cell], 8), cell, "add", 3*time.Second)
		}
	})
	for which, times := range took {
		slices.Sort(times)
		for _, p := range []int{50, 90, 99} {
			b.ReportMetric(times[len(times)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", which, p))
		}
	}
}
