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
