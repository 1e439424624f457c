package placement

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var rushOnHosts = flag.Bool("rush.onhosts", false, "calls begin on their edge's machine, as a replay's do")

var stolenBands = []float64{0.06, 0.15, 0.3, 0.45, 1}

// churn counts verdicts, takeovers and moves by their causes.
func churn(d *stage.District) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range d.Machines {
		s := stage.Status(m)
		sum["KB copied"] += s.Counters.BytesCopied >> 10
		sum["µs"] += uint64(m.Cpu.Busy.Microseconds())
		for kind, counts := range map[string]map[string]uint64{
			"verdict": s.VerdictsByCause, "false": s.FalseVerdictsByCause, "takeover": s.TakeoversByCause, "move": s.MovesByReason, "voters": s.ReconfigurationsByReason,
		} {
			for cause, n := range counts {
				sum[kind+"/"+cause] += n
				sum[kind] += n
			}
		}
	}
	return sum
}

func churnSince(d *stage.District, before map[string]uint64) map[string]uint64 {
	since := churn(d)
	for cause := range since {
		since[cause] -= before[cause]
	}
	maps.DeleteFunc(since, func(_ string, n uint64) bool { return n == 0 })
	return since
}

// BenchmarkChurn says what slow hosts add to the work of a commute. All its times are simulated.
func BenchmarkChurn(b *testing.B) {
	d := stage.NewDistrict(*rushCity, *rushSeed, firstMetro)
	d.Lanes = 1
	d.Must(b, func() {
		r := newRush(d)
		var hosts map[*sim.Machine]*stage.Patch
		if *rushNoisy {
			hosts, d.PhonesOnHosts = d.InPatches(), *rushOnHosts
		}
		defer r.begin()()
		for out := *rushOutages * float64(len(d.Edges)); out > 0; out-- {
			r.keepOneOut(min(out, 1))
		}
		var busy time.Duration
		for _, m := range d.Machines {
			m.Cpu.Busy = 0
		}
		before, counts := d.Counts(), churn(d)
		d.Score = map[string]*stage.Share{}
		traffic := stage.CountTraffic(d.World)
		bands, diverted := map[float64]*stage.Share{}, 0
		for range *rushLength / time.Second {
			for _, c := range d.Cells {
				c.Share = stage.Share{}
			}
			d.Pass(time.Second)
			for m, host := range hosts {
				band := stolenBands[sort.SearchFloat64s(stolenBands, host.Stolen)]
				s, c := cmp.Or(bands[band], &stage.Share{}), d.CellOf(m)
				if bands[band], s.Calls, s.Late = s, s.Calls+c.Calls, s.Late+c.Late; d.Diverted[m].Own > 0 {
					diverted++
				}
			}
		}
		work, all := d.Counts().Minus(before.Work), d.Score["all"]
		for _, m := range d.Machines {
			busy += m.Cpu.Busy
		}
		calls := float64(all.Calls)
		fmt.Printf("RESULT %.3f%% on time, mean %.1f ms; a call: %.3f frames, %.2f messages, %.3f syncs, %.0f µs\n", all.Percent(), all.Time.Seconds()*1e3/calls,
			float64(work.Frames)/calls, float64(work.Messages)/calls, float64(work.Syncs)/calls, busy.Seconds()*1e6/calls)
		fmt.Println("CHURN", churnSince(d, counts))
		fmt.Printf("HOSTS edges diverted for %.1f%% of the time. On time, by the share stolen:", 100*float64(diverted)/float64(len(d.Edges))/rushLength.Seconds())
		for _, band := range slices.Sorted(maps.Keys(bands)) {
			fmt.Printf(" to %.0f%%: %.1f;", 100*band, bands[band].Percent())
		}
		fmt.Println()
		traffic.Print(all.Calls)
		stage.PrintScores(d.Score)
	})
}
