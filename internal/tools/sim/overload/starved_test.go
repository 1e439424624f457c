package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// shareProcessor puts all machines on one, and gives the cells uneven calls.
func shareProcessor(d *stage.District, slowness float64) {
	one := &sim.Cpu{Slowness: slowness}
	for _, m := range d.Machines {
		m.Cpu = one
	}
	for i, c := range d.Cells {
		c.Busy = [...]float64{0.4, 0.6, 2.5, 1.5, 0.5, 0.5}[i%6]
	}
}

// stallTogether stops some machines at the same moments, as their host would.
func stallTogether(d *stage.District, machines []*sim.Machine, length, every time.Duration, times int) {
	for i := range times {
		d.After(time.Duration(i)*every+time.Duration(d.Hosts.IntN(100))*ms, func() {
			for _, m := range machines {
				d.After(length+time.Duration(d.Hosts.IntN(3000))*time.Microsecond, m.Pause())
			}
		})
	}
}

func takeoversByCause(d *stage.District) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range d.Machines {
		for cause, n := range stage.Status(m).TakeoversByCause {
			sum[cause] += n
		}
	}
	return sum
}

// Chance decides which edge stalls first, and its standby may have had few stalls by then.
func TestNoGroupIsDivertedWhenAllEdgesBeginToStall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			d := stage.NewDistrict("far-6-dense-2ms", seed+1)
			d.Must(t, func() {
				d.PlayGame(60, 4*time.Second, func() { stalling(0, 6, 0.3, 5*ms, 100*ms)(d) })
				if moved := takeoversByCause(d)["diverted"]; moved > 0 {
					d.Failf("%d groups have gone to edges that stall as much", moved)
				}
			})
		})
	}
}

// The others find the patch's answers late, but its own calls need none of them.
func TestEdgesThatShareASlowWayOutKeepTheirClients(t *testing.T) {
	t.Parallel()
	d := stage.NewDistrict("far-12-dense", 1)
	d.Must(t, func() {
		patch := d.Edges[:5]
		d.PlayGame(100, 8*time.Second, func() {
			d.Net.Lag = func(from, to *sim.Machine, _ int) time.Duration {
				if slices.Contains(patch, from) == slices.Contains(patch, to) {
					return 0
				}
				return d.UpTo(10 * ms)
			}
		})
		if len(d.Diverted) > 0 {
			d.Failf("%d edges have diverted", len(d.Diverted))
		}
	})
}

// BenchmarkStalls stops some of twelve edges four times, with no outage. All its times are simulated.
func BenchmarkStalls(b *testing.B) {
	for _, stalled := range []int{1, 5, 12} {
		for _, length := range []time.Duration{40 * ms, 100 * ms, 300 * ms, 1000 * ms} {
			b.Run(fmt.Sprintf("%d/%v", stalled, length), func(b *testing.B) {
				const perSecond, times = 250, 4
				d := stage.NewDistrict("far-12-dense-2ms", 1)
				d.Must(b, func() {
					machines := d.Machines
					if stalled < len(d.Edges) {
						machines = d.Edges[3 : 3+stalled]
					}
					_, t := d.PlayGame(perSecond, times*3*time.Second, func() { stallTogether(d, machines, length, 3*time.Second, times) })
					t.Report(b)
					b.ReportMetric(float64(t.Late)/(float64(stalled*perSecond*times)*length.Seconds()), "late/call-in-a-stall")
				})
			})
		}
	}
}

// BenchmarkOneProcessor plays a whole city on one, ever slower. All its times are simulated.
func BenchmarkOneProcessor(b *testing.B) {
	for _, slowness := range []float64{2, 3, 4, 5, 7} {
		b.Run(fmt.Sprint(slowness), func(b *testing.B) {
			d := stage.NewDistrict("far-6-dense-2ms", 1)
			d.Must(b, func() {
				shareProcessor(d, slowness)
				_, t := d.PlayGame(250, 15*time.Second, func() {})
				t.Report(b)
				b.ReportMetric(d.Score["all"].Time.Seconds()*1000/float64(t.Calls), "mean-ms")
				fmt.Println(takeoversByCause(d), len(d.Diverted))
			})
		})
	}
}

// BenchmarkSharedHosts adds up two seeds of 15 s on 18 edges, of which five share each noisy host. All its times are simulated.
func BenchmarkSharedHosts(b *testing.B) {
	stage.SumOfSeeds(b, "far-18-dense", 2, func(d *stage.District) stage.Tally {
		d.SharedHosts()
		_, t := d.PlayGame(200, 15*time.Second, func() {})
		return t
	}).Report(b)
}
