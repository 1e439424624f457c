package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/service"
	"tagalong/internal/tools/check"
)

// Format is the version of a Report's JSON.
const Format = 1

const worstWindow = 10 // seconds

// Run says what was played.
type Run struct {
	Scenario  string  `json:"scenario"`
	ID        string  `json:"id"` // is in the name of each of its groups
	Seed      uint64  `json:"seed"`
	Placement string  `json:"placement"`
	Client    string  `json:"client"`
	Edges     int     `json:"edges"`
	Regionals int     `json:"regionals"`
	Players   int     `json:"players"`
	Groups    int     `json:"groups"`
	Rate      float64 `json:"calls_per_second"`
	Seconds   float64 `json:"seconds"`
	Speedup   float64 `json:"speedup"`
	// The assumptions about the network.
	Radio          Millis `json:"radio_ms"`
	RadioP99       Millis `json:"radio_p99_ms"`
	EdgeToRegional Millis `json:"edge_to_regional_ms"`
	Sync           Millis `json:"sync_ms"`
	Grid           Millis `json:"grid_ms,omitempty"` // the game's calls are made at whole multiples of it
	Outages        string `json:"outages,omitempty"`
	// MinAnswered is the share of each level's calls that must be answered, or a dead cluster would break no promise.
	MinAnswered float64 `json:"min_answered"`
	// Part counts from 1. It is zero once the report covers all Parts.
	Part  int `json:"part"`
	Parts int `json:"parts"`
}

// Fault is one that was injected.
type Fault struct {
	Kind  string   `json:"kind"`
	Nodes []string `json:"nodes"`
	From  float64  `json:"from_s"`
	Until float64  `json:"until_s"`
}

// Cluster is what the nodes counted while the clock ran. Counts of a killed process are known up to its last sample.
type Cluster struct {
	Moves                    uint64             `json:"moves"`
	MovesByReason            map[string]int64   `json:"moves_by_reason"`
	ReconfigurationsByReason map[string]int64   `json:"reseats_by_reason"` // changes of voters, with or without a move
	Reversals                uint64             `json:"reversals"`
	Takeovers                uint64             `json:"takeovers"`
	Verdicts                 uint64             `json:"verdicts"` // of a node that a peer is down
	Births                   uint64             `json:"births"`
	Syncs                    uint64             `json:"syncs"`
	Frames                   uint64             `json:"frames"`
	Messages                 map[string]int64   `json:"messages"` // between nodes, by kind
	Repairs                  uint64             `json:"repairs"`
	Evictions                uint64             `json:"evictions"`
	BytesCopied              uint64             `json:"bytes_copied"`
	BytesSent                uint64             `json:"bytes_sent"`
	BusiestLink              string             `json:"busiest_link"`
	LinkMbit                 float64            `json:"busiest_link_mbit_s"` // its mean over the run
	MoveStall                Millis             `json:"longest_move_stall_ms"`
	FailoverStall            Millis             `json:"longest_failover_stall_ms"`
	CPUSeconds               float64            `json:"cpu_seconds"`
	RegionalCPUSeconds       float64            `json:"regional_cpu_seconds"` // of those
	CPUSecondsByNode         map[string]float64 `json:"cpu_seconds_by_node"`
	LargestEdge              string             `json:"largest_edge"`
	PeakMiB                  float64            `json:"largest_edge_peak_mib"`
	// FullStrength is how long after the last fault no node had a group to repair. It is null if that time didn't come.
	FullStrength *float64 `json:"full_strength_after_s"`

	Snapshots service.Snapshots `json:"snapshots"`
}

// Row sums up some calls. Shares are of all that were scheduled.
type Row struct {
	Name     string          `json:"name"`
	Calls    int64           `json:"calls"`
	Late     int64           `json:"late"` // or never answered
	OnTime   float64         `json:"on_time"`
	Answered float64         `json:"answered"`
	Ceiling  float64         `json:"ceiling"`
	Attempts float64         `json:"attempts_per_call"`
	AtPlayer Spread          `json:"at_player"`
	NoRadio  Spread          `json:"without_radio"`
	Misses   map[Cause]int64 `json:"misses"`
}

func (c *Counts) row(name string) Row {
	share := func(n int64) float64 { return float64(n) / float64(max(c.Calls, 1)) }
	return Row{name, c.Calls, c.Calls - c.OnTime(), share(c.OnTime()), share(c.AtPlayer.Count), share(c.Reachable), share(c.Attempts), c.AtPlayer.Spread(c.Calls), c.NoRadio.Spread(c.Calls), c.Misses}
}

// Report is the result of a run.
type Report struct {
	Format   int      `json:"format"`
	Run      Run      `json:"run"`
	Passed   bool     `json:"passed"`
	Problems []string `json:"problems"`

	All      Row               `json:"all"`
	Worst    Row               `json:"worst_10s"`
	Rows     []Row             `json:"rows"`
	Methods  []Row             `json:"methods"`
	Refusals map[string]int64  `json:"refusals"`
	Timings  map[string]Spread `json:"timings"`
	Events   map[string]int64  `json:"events"`

	Generators          []Generator   `json:"generators"`
	OwnSockets          int           `json:"players_with_own_sockets"`
	Cluster             *Cluster      `json:"cluster"`
	NodeCPUPerCall      float64       `json:"node_cpu_us_per_call"`
	GeneratorCPUPerCall float64       `json:"generator_cpu_us_per_call"`
	Check               *check.Report `json:"check"`
	Faults              []Fault       `json:"faults"`
	Sweep               *Sweep        `json:"sweep,omitempty"`
	Minutes             []Minute      `json:"minutes,omitempty"`
	After               Periods       `json:"after_the_game,omitempty"`
	Loads               []Load        `json:"by_cell_load,omitempty"`
	Breakdowns          []Breakdown   `json:"where_the_time_goes,omitempty"`
	Stages              []Course      `json:"stages,omitempty"`
	Seconds             []Row         `json:"seconds"`
	Strength            []Strength    `json:"strength,omitempty"`

	// Tally is kept in the report of one part, for Merge.
	Tally *Tally `json:"tally,omitempty"`
}

// New sums up a tally. One part of a run has no verdict: only all parts' histories together can be checked.
func New(t *Tally, verdict *check.Report) *Report {
	r := &Report{
		Format: Format, Run: t.Run, Problems: append([]string{}, t.Problems...), All: t.Rows[All].row(All),
		Refusals: t.Refusals, Timings: map[string]Spread{}, Events: t.Events, Cluster: t.Cluster, Check: verdict, Faults: t.Faults, Strength: t.Strength, OwnSockets: t.OwnSockets, Sweep: t.Sweep, Generators: t.Generators,
	}
	for _, name := range slices.SortedFunc(maps.Keys(t.Rows), byLevel) {
		if name != All {
			r.Rows = append(r.Rows, t.Rows[name].row(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(t.Methods)) {
		r.Methods = append(r.Methods, t.Methods[name].row(name))
	}
	for i, second := range t.Seconds {
		r.Seconds = append(r.Seconds, second.row(fmt.Sprint(i)))
	}
	for name, timing := range t.Timings {
		r.Timings[name] = timing.Spread(timing.Count)
	}
	var answers Histogram
	for _, took := range t.FirstAnswers {
		answers.Add(took)
	}
	if answers.Count > 0 {
		r.Timings[TimeToAnswer] = answers.Spread(answers.Count)
	}
	r.Worst, r.Minutes, r.Loads = worst(t.Seconds), t.minutes(), t.loads()
	r.Breakdowns, r.Stages, r.After = t.breakdowns(), courses(t.Generators), t.After
	if t.Cluster != nil && t.Strength != nil {
		t.Cluster.FullStrength = t.fullStrength()
	}
	calls := float64(max(r.All.Calls, 1))
	r.GeneratorCPUPerCall = float64(t.GeneratorCPU/time.Microsecond) / calls
	if t.Run.Part > 0 {
		r.Tally, r.Passed = t, len(r.Problems) == 0
		return r
	}
	if t.Cluster != nil {
		r.NodeCPUPerCall = t.Cluster.CPUSeconds * 1e6 / calls
	}
	r.Problems = slices.Concat(r.Problems, t.wrongTotals(), r.unanswered(), t.unsound())
	if verdict == nil || !verdict.Passed() {
		r.Problems = append(r.Problems, "the history did not pass the check")
	}
	r.Passed = len(r.Problems) == 0
	return r
}

// levelRows are the rows for which Run.MinAnswered holds.
var levelRows = []string{"strict write", "strict read", "bounded write", "bounded read", "causal write", "causal read"}

func byLevel(a, b string) int {
	rank := func(name string) uint { return uint(slices.Index(levelRows, name)) } // other rows come last
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b))
}

func (r *Report) unanswered() (problems []string) {
	if r.All.Calls == 0 {
		return []string{"no call was made: raise the rate or the duration"}
	}
	for _, row := range r.Rows {
		if slices.Contains(levelRows, row.Name) && row.Answered < r.Run.MinAnswered {
			problems = append(problems, fmt.Sprintf("only %s of %ss were answered, and the floor is %s", percent(row.Answered), row.Name, percent(r.Run.MinAnswered)))
		}
	}
	return problems
}

// worst finds the stretch of the run with the lowest on-time share.
func worst(seconds []*Counts) Row {
	width := min(worstWindow, len(seconds))
	first, lowest := 0, 2.0
	for i := 0; i+width <= len(seconds); i++ {
		var calls, onTime int64
		for _, second := range seconds[i : i+width] {
			calls, onTime = calls+second.Calls, onTime+second.OnTime()
		}
		if share := float64(onTime) / float64(calls); share < lowest {
			first, lowest = i, share
		}
	}
	return sumOf(seconds[first : first+width]).row(fmt.Sprintf("worst %d s (from %d s)", width, first))
}

func sumOf(seconds []*Counts) *Counts {
	sum := NewCounts()
	for _, second := range seconds {
		sum.Merge(second)
	}
	return sum
}
