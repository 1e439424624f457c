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

	BusiestCell int64   `json:"calls_in_busiest_cell"`
	CellOut     int64   `json:"calls_in_cells_out"`
	Sync        Millis  `json:"sync_ms"` // of its edges, lately
	LongestWait string  `json:"late_calls_longest_wait,omitempty"`
	Stages      []Stint `json:"stages,omitempty"`
}

func packetsPerCall(all []Generator) float64 {
	var packets, calls float64
	for _, g := range all {
		packets, calls = packets+float64(g.Packets), calls+float64(g.Calls)
	}
	return packets / max(calls, 1)
}

func (g Generator) String() string {
	return fmt.Sprintf("lag made %s late, machine %.0f%% busy, %.1f%% stolen (%.1f%% of its busy time)",
		percent(float64(g.Lagged)/float64(max(g.Calls, 1))), 100*g.Busy, 100*g.Stolen, 100*g.stolenOfBusy())
}

// stolenOfBusy is what calls feel, since a host can steal only from a core that has work.
func (g Generator) stolenOfBusy() float64 { return g.Stolen / max(g.Busy+g.Stolen, 1e-9) }

// SharedOneMachine has the parts of a run count as one generator.
func (t *Tally) SharedOneMachine() {
	for len(t.Generators) > 1 {
		sum, other := &t.Generators[0], t.Generators[len(t.Generators)-1]
		sum.Calls, sum.OnTime, sum.Lagged = sum.Calls+other.Calls, sum.OnTime+other.OnTime, sum.Lagged+other.Lagged
		t.Generators = t.Generators[:len(t.Generators)-1]
	}
}

// unsound says why a run measured its generator, and not the cluster.
// The cause GeneratorLag can't show that: it has only the calls that lag alone made late.
func (t *Tally) unsound() (problems []string) {
	const mostShare, oneStall = 0.01, 5000 // so many calls may meet a single stall of the machine
	if lag := t.Timings[Lag]; lag != nil {
		if behind := lag.over(Deadline); behind > oneStall && float64(behind) > mostShare*float64(lag.Count) {
			problems = append(problems, fmt.Sprintf("the generator sent %s of calls over %v late, so the times are not the cluster's: give it more cores, or lower the rate",
				percent(float64(behind)/float64(lag.Count)), Deadline))
		}
	}
	if refused := t.Events[NoFileToSpare]; refused > 0 {
		problems = append(problems, fmt.Sprintf("the generator had no open file for %d connections, so the times are not the cluster's: raise its limit, or lower --own-sockets", refused))
	}
	return problems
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
	sound := "no part had"
	if calm > 0 {
		sound = fmt.Sprintf("%s on time in the %d of %d parts with", percent(float64(calmOnTime)/float64(max(calmCalls, 1))), calm, len(all))
	}
	return fmt.Sprintf("lag made %s late; part %d's machine was the busiest, at %.0f%%, and part %d's had most stolen, %.1f%% (%.1f%% of its busy time); %s under 1%% stolen",
		percent(float64(lagged)/float64(max(calls, 1))), busiest.Part, 100*busiest.Busy, robbed.Part, 100*robbed.Stolen, 100*robbed.stolenOfBusy(), sound)
}
