package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/knownbug"
)

// shareProcessor puts all machines on one, and gives the cells uneven calls.
func (d *district) shareProcessor(slowness float64) {
	one := &cpu{slowness: slowness}
	for _, m := range d.machines {
		m.cpu = one
	}
	for i, c := range d.cells {
		c.busy = [...]float64{0.4, 0.6, 2.5, 1.5, 0.5, 0.5}[i%6]
	}
}

// stallTogether stops some machines at the same moments, as their host would.
func (d *district) stallTogether(machines []*machine, length, every time.Duration, times int) {
	for i := range times {
		d.after(time.Duration(i)*every+time.Duration(d.hosts.IntN(100))*ms, func() {
			for _, m := range machines {
				d.after(length+time.Duration(d.hosts.IntN(3000))*time.Microsecond, m.pause())
			}
		})
	}
}

func (d *district) takeoversByCause() map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range d.machines {
		for cause, n := range m.status().TakeoversByCause {
			sum[cause] += n
		}
	}
	return sum
}

// Chance decides which edge stalls first, so one seed in ten shows it.
func TestNoGroupIsDivertedWhenAllEdgesBeginToStall(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "stalls-everywhere-move-groups", func() error {
		for seed := uint64(1); seed <= 100; seed++ {
			var moved uint64
			d := newDistrict("far-6-dense-2ms", seed)
			d.must(t, func() {
				d.playGame(60, 4*time.Second, func() { stalling(0, 6, 0.3, 5*ms, 100*ms)(d) })
				moved = d.takeoversByCause()["diverted"]
			})
			if moved > 0 {
				return fmt.Errorf("with seed %d, %d groups have gone to edges that stall as much", seed, moved)
			}
		}
		return nil
	})
}

// BenchmarkStalls stops some of twelve edges four times, with no outage. All its times are simulated.
func BenchmarkStalls(b *testing.B) {
	for _, stalled := range []int{1, 5, 12} {
		for _, length := range []time.Duration{40 * ms, 100 * ms, 300 * ms, 1000 * ms} {
			b.Run(fmt.Sprintf("%d/%v", stalled, length), func(b *testing.B) {
				const perSecond, times = 250, 4
				d := newDistrict("far-12-dense-2ms", 1)
				d.must(b, func() {
					machines := d.machines
					if stalled < len(d.edges) {
						machines = d.edges[3 : 3+stalled]
					}
					_, t := d.playGame(perSecond, times*3*time.Second, func() { d.stallTogether(machines, length, 3*time.Second, times) })
					t.report(b)
					b.ReportMetric(float64(t.late)/(float64(stalled*perSecond*times)*length.Seconds()), "late/call-in-a-stall")
				})
			})
		}
	}
}

// BenchmarkOneProcessor plays a whole city on one, ever slower. All its times are simulated.
func BenchmarkOneProcessor(b *testing.B) {
	for _, slowness := range []float64{2, 3, 4, 5, 7} {
		b.Run(fmt.Sprint(slowness), func(b *testing.B) {
			d := newDistrict("far-6-dense-2ms", 1)
			d.must(b, func() {
				d.shareProcessor(slowness)
				_, t := d.playGame(250, 15*time.Second, func() {})
				t.report(b)
				b.ReportMetric(d.score["all"].time.Seconds()*1000/float64(t.calls), "mean-ms")
				fmt.Println(d.takeoversByCause(), len(d.diverted))
			})
		})
	}
}

// BenchmarkSharedHosts adds up two seeds of 15 s on 18 edges, of which five share each noisy host. All its times are simulated.
func BenchmarkSharedHosts(b *testing.B) {
	sumOfSeeds(b, "far-18-dense", 2, func(d *district) tally {
		d.sharedHosts()
		_, t := d.playGame(200, 15*time.Second, func() {})
		return t
	}).report(b)
}
