package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// The stages of a run.
const (
	Preparing = "preparing"
	Seeding   = "seeding"
	Playing   = "playing"
	Reading   = "reading back"
)

const worstShown = 12

// Use is one that a machine's cores are put to, or a measure of waiting for them.
type Use int

// Those before Busy add up to all the cores' time.
const (
	NodesUser Use = iota
	GeneratorUser
	OthersUser
	NodesKernel
	OthersKernel // with all interrupts, unless the kernel charges them to the thread that they meet
	DiskWait     // idle, while a thread waits for a disk
	Idle
	Stolen
	Busy
	CorePressure // the share of time in which some thread was ready and had no core
	DiskPressure
	NodesReady // the time that the nodes' threads were ready and had no core, over the time that they ran
	uses
)

var useNames = [uses]string{"computing: nodes", "generator", "others", "kernel: nodes", "others", "disk", "idle", "stolen", "busy", "waits: core", "disk", "nodes' ready/run"}

// Shares has one for each Use.
type Shares [uses]float64

// Stint is how one part went through a stage of the run.
type Stint struct {
	Name    string    `json:"name"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	Calls   int64     `json:"calls"`
	Machine Shares    `json:"machine"`
}

// Course sums up a stage over all parts. Its times are in seconds since the first began it.
type Course struct {
	Name  string  `json:"name"`
	Calls int64   `json:"calls"`
	Half  float64 `json:"half_done_s"`
	Most  float64 `json:"nine_tenths_done_s"`
	Last  float64 `json:"last_done_s"`
	Parts int     `json:"parts"`
	Tail  int     `json:"last_part"`
	// TailCalls is the last part's calls over the mean.
	TailCalls float64 `json:"last_parts_work"`
	// Each Use is ranked by itself, and the worst is the least idle.
	Uses        [uses]string `json:"uses"`
	Median      Shares       `json:"median_machine"`
	P90         Shares       `json:"p90_machine"`
	Worst       Shares       `json:"worst_machine"`
	TailMachine Shares       `json:"last_machine"`
}

func quantile(values []float64, share float64) float64 {
	slices.Sort(values)
	return values[int(math.Ceil(share*float64(len(values))))-1]
}

func courses(parts []Generator) (all []Course) {
	for _, name := range []string{Preparing, Seeding, Playing, Reading} {
		c := Course{Name: name, Uses: useNames}
		var stages []Stint
		var last Stint
		for _, g := range parts {
			if s := g.stint(name); s.Name != "" {
				if stages, c.Calls = append(stages, s), c.Calls+s.Calls; s.Until.After(last.Until) {
					last, c.Tail = s, g.Part
				}
			}
		}
		if c.Parts = len(stages); c.Parts == 0 {
			continue
		}
		rank := func(value func(Stint) float64) (half, most, all float64) {
			var values []float64
			for _, s := range stages {
				values = append(values, value(s))
			}
			return quantile(values, 0.5), quantile(values, 0.9), quantile(values, 1)
		}
		began := slices.MinFunc(stages, func(a, b Stint) int { return a.From.Compare(b.From) }).From
		c.Half, c.Most, c.Last = rank(func(s Stint) float64 { return s.Until.Sub(began).Seconds() })
		for use := range uses {
			sign := 1.0
			if use == Idle {
				sign = -1
			}
			half, most, all := rank(func(s Stint) float64 { return sign * s.Machine[use] })
			c.Median[use], c.P90[use], c.Worst[use] = math.Abs(half), math.Abs(most), math.Abs(all)
		}
		c.TailCalls, c.TailMachine = float64(last.Calls)*float64(c.Parts)/float64(max(c.Calls, 1)), last.Machine
		all = append(all, c)
	}
	return all
}

func (g Generator) stint(name string) Stint {
	if i := slices.IndexFunc(g.Stages, func(s Stint) bool { return s.Name == name }); i >= 0 {
		return g.Stages[i]
	}
	return Stint{}
}

func courseTable(all []Course) table {
	t := table{Title: "Stages, s until done", Head: []string{"calls", "half of the parts", "90%", "the last", "which was part", "its calls over the mean"}}
	for _, c := range all {
		t.add(c.Name, c.Calls, fmt.Sprintf("%.1f", c.Half), fmt.Sprintf("%.1f", c.Most), fmt.Sprintf("%.1f", c.Last), c.Tail, fmt.Sprintf("%.2f", c.TailCalls))
	}
	return t
}

func inPercent(share float64) string { return fmt.Sprintf("%.1f", 100*share) }

func machineTable(all []Course) table {
	t := table{Title: "Machines' time, %", Head: useNames[:]}
	add := func(label string, shares Shares) {
		cells := []any{label}
		for _, share := range shares {
			cells = append(cells, inPercent(share))
		}
		t.add(cells...)
	}
	for _, c := range all {
		switch {
		case c.Worst == Shares{}: // the system doesn't say
		case c.Parts == 1:
			add(c.Name, c.Median)
		default:
			add(c.Name+": median", c.Median)
			add(c.Name+": 90th", c.P90)
			if add(c.Name+": worst", c.Worst); c.Name != Playing {
				add(c.Name+": the last", c.TailMachine)
			}
		}
	}
	return t
}

// worstTable has the parts with most late calls, and then the median one.
func worstTable(parts []Generator) table {
	t := table{Title: "Parts with most late calls", Head: []string{"on time", "of all late", "calls/s", "busiest cell's", "in a cell out", "busy", "stolen", "ready/run", "sync ms", "late calls' longest wait"}}
	late, all := func(g Generator) int64 { return g.Calls - g.OnTime }, int64(0)
	for _, g := range parts {
		all += late(g)
	}
	ranked := slices.SortedStableFunc(slices.Values(parts), func(a, b Generator) int { return cmp.Compare(late(b), late(a)) })
	for i, g := range ranked {
		label := fmt.Sprint("part ", g.Part)
		if i >= worstShown && i == len(ranked)/2 {
			label += ", the median"
		} else if i >= worstShown || len(parts) == 1 {
			continue
		}
		play, of := g.stint(Playing), func(n, whole int64) float64 { return float64(n) / float64(max(whole, 1)) }
		rate := func(calls int64) string {
			return fmt.Sprintf("%.0f", float64(calls)/max(play.Until.Sub(play.From).Seconds(), 1))
		}
		t.add(label, percent(of(g.OnTime, g.Calls)), inPercent(of(late(g), all))+"%", rate(g.Calls), rate(g.BusiestCell), inPercent(of(g.CellOut, g.Calls))+"%",
			inPercent(play.Machine[Busy])+"%", inPercent(play.Machine[Stolen])+"%", inPercent(play.Machine[NodesReady])+"%", g.Sync, cmp.Or(g.LongestWait, "-"))
	}
	return t
}
