package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// BenchmarkRegionalLost plays the game on six edges of 6,000 groups each, from just before their regional counts as lost.
func BenchmarkRegionalLost(b *testing.B) {
	d := stage.NewDistrict("far-6-dense-2ms", 1)
	if failure := d.Try(func() {
		d.Settle(6000)
		regionals := slices.DeleteFunc(slices.Clone(d.Machines), func(m *sim.Machine) bool { return m.Kind != member.Regional })
		lost := slices.MaxFunc(regionals, func(a, b *sim.Machine) int { return int(stage.Status(a).Voters - stage.Status(b).Voters) })
		b.ReportMetric(float64(stage.Status(lost).Voters), "voters")
		stage.CutOff(d.Town, lost)
		d.PlayGame(20, 14*time.Second, func() {})
		d.PlayGame(500, 50*time.Second, func() {
			for range 10 {
				before, busy := d.Counts(), d.Edges[0].Cpu.Busy
				d.Score = map[string]*stage.Share{}
				d.Pass(5 * time.Second)
				var repairs uint64
				for _, m := range d.Edges {
					repairs += stage.Status(m).Counters.Repairs
				}
				fmt.Printf("%.2f%% on time, %.2f frames a call, an edge %.0f%% busy, %d repairs so far\n", d.Score["all"].Percent(),
					float64(d.Counts().Frames-before.Frames)/float64(d.Score["all"].Calls), (d.Edges[0].Cpu.Busy-busy).Seconds()*20, repairs)
			}
		})
	}); failure != "" {
		b.Fatal(failure)
	}
}

// BenchmarkSwampedRegionals gives the regionals of twelve edges too little time for their updates, and times deploys meanwhile.
func BenchmarkSwampedRegionals(b *testing.B) {
	for _, slowness := range []float64{40, 80, 120} {
		b.Run(fmt.Sprint(slowness), func(b *testing.B) {
			d := stage.NewDistrict("far-12-dense-2ms", 1)
			d.Must(b, func() {
				regional := d.Machines[0]
				_, t := d.PlayGame(300, 25*time.Second, func() {
					for _, m := range d.Machines[:3] {
						m.Cpu.Slowness, m.Cpu.PerByte = slowness, 40*time.Nanosecond
					}
					for range 3 {
						d.Pass(3 * time.Second)
						began, busy, updates := d.Now, regional.Cpu.Busy, stage.Status(regional).Messages["update"]
						err := d.Command(d.Edges[0], sim.Deployment("kv", d.Unique()%2))
						took := d.Now - began
						d.Pass(time.Second)
						fmt.Printf("a deploy takes %v (%v); a regional is %.0f%% busy, with %.0f updates a second\n", took.Round(ms), err,
							100*(regional.Cpu.Busy-busy).Seconds()/(d.Now-began).Seconds(), float64(stage.Status(regional).Messages["update"]-updates)/(d.Now-began).Seconds())
					}
				})
				t.Report(b)
			})
		})
	}
}
