package report

import (
	"cmp"
	"fmt"
	"slices"
)

// leftAlone is the share of its time that a machine's host may take without disturbing it.
const leftAlone = 0.01

// Generator is how one part of a run fared, and its machine.
type Generator struct {
	Part    int     `json:"part"`
	Calls   int64   `json:"calls"`
	OnTime  int64   `json:"on_time"`
	Lagged  int64   `json:"made_late"`
	Busy    float64 `json:"machine_busy"` // shares of all its cores' time
	Stolen  float64 `json:"machine_stolen"`
	Packets uint64  `json:"machine_packets,omitempty"` // sent to other machines
}

func packetsPerCall(all []Generator) float64 {
	var packets, calls float64
	for _, g := range all {
		packets, calls = packets+float64(g.Packets), calls+float64(g.Calls)
	}
	return packets / max(calls, 1)
}

func (g Generator) String() string {
	return fmt.Sprintf("lag made %s late, machine %.0f%% busy, %.1f%% stolen", percent(float64(g.Lagged)/float64(max(g.Calls, 1))), 100*g.Busy, 100*g.Stolen)
}

func describeGenerators(all []Generator) string {
	if len(all) == 1 {
		return all[0].String()
	}
	var calls, lagged, calm, calmCalls, calmOnTime int64
	for _, g := range all {
		if calls, lagged = calls+g.Calls, lagged+g.Lagged; g.Stolen < leftAlone {
			calm, calmCalls, calmOnTime = calm+1, calmCalls+g.Calls, calmOnTime+g.OnTime
		}
	}
	busiest := slices.MaxFunc(all, func(a, b Generator) int { return cmp.Compare(a.Busy, b.Busy) })
	robbed := slices.MaxFunc(all, func(a, b Generator) int { return cmp.Compare(a.Stolen, b.Stolen) })
	return fmt.Sprintf("lag made %s late; part %d's machine was the busiest, at %.0f%%, and part %d's had most stolen, %.1f%%; %s on time in the %d of %d parts with under 1%% stolen",
		percent(float64(lagged)/float64(max(calls, 1))), busiest.Part, 100*busiest.Busy, robbed.Part, 100*robbed.Stolen,
		percent(float64(calmOnTime)/float64(max(calmCalls, 1))), calm, len(all))
}
