package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// table is a part of a report, for both the text and the page. Its first column holds labels.
type table struct {
	Title string
	Head  []string
	Rows  [][]string
}

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = fmt.Sprint(cell)
	}
	t.Rows = append(t.Rows, row)
}

// percent rounds down, so that a share with any miss in it never reads as 100%.
func percent(share float64) string { return fmt.Sprintf("%.3f%%", math.Floor(share*1e5+1e-6)/1e3) }

func (r *Report) title() string {
	run := r.Run
	if r.Sweep != nil {
		return fmt.Sprintf("%s, seed %d: %d players and %d groups, about a capacity of %g calls/s, for %g s", run.Scenario, run.Seed, run.Players, run.Groups, r.Sweep.Capacity, run.Seconds)
	}
	title := fmt.Sprintf("%s, seed %d: %d players and %d groups at %g calls/s for %g s", run.Scenario, run.Seed, run.Players, run.Groups, run.Rate, run.Seconds)
	if run.Part > 0 {
		title += fmt.Sprintf(" (part %d/%d)", run.Part, run.Parts)
	}
	return title
}

func (r *Report) setting() string {
	run, grid := r.Run, ""
	if run.Grid > 0 {
		grid = fmt.Sprintf(", calls on a grid of %v ms", run.Grid)
	}
	return fmt.Sprintf("%d edges, %d regionals, %s placement, %s client, %d players with their own sockets. Assumed: radio %v ms (p99 %v), edge to regional %v ms, syncs of at least %v ms, travel at %gx%s.",
		run.Edges, run.Regionals, cmp.Or(run.Placement, "unknown"), run.Client, r.OwnSockets, run.Radio, run.RadioP99, run.EdgeToRegional, run.Sync, run.Speedup, grid)
}

func (r *Report) headline() string {
	without := ""
	if i := slices.IndexFunc(r.Rows, func(row Row) bool { return row.Name == Births }); i >= 0 && r.Rows[i].Calls < r.All.Calls {
		all, births := float64(r.All.Calls), float64(r.Rows[i].Calls)
		without = fmt.Sprintf(", or %s without births", percent((all*r.All.OnTime-births*r.Rows[i].OnTime)/(all-births)))
	}
	return fmt.Sprintf("%s of %d calls on time (within %v)%s; %d were not; %s answered. An all-knowing placement would reach %s.",
		percent(r.All.OnTime), r.All.Calls, Deadline, without, r.All.Late, percent(r.All.Answered), percent(r.All.Ceiling))
}

func (r *Report) tables() []table {
	rows := slices.Concat([]Row{r.All}, r.Rows, []Row{r.Worst})
	tables := []table{latencyTable(rows), missTable(slices.Concat(rows, r.Methods)), loadTable(r.Loads, r.All.Late), r.timingTable(), minuteTable(r.Minutes), afterTable(r.After)}
	tables = append(tables, breakdownTable(r.Breakdowns), courseTable(r.Stages), machineTable(r.Stages), worstTable(r.Generators))
	if r.Sweep != nil {
		tables = append(tables, r.Sweep.table())
	}
	return slices.DeleteFunc(tables, func(t table) bool { return len(t.Rows) == 0 })
}

func latencyTable(rows []Row) table {
	t := table{Title: "Latency in ms", Head: []string{"calls", "on time", "ceiling", "answered", "p50", "p99", "p99.9", "no radio: mean", "p50", "p99", "p99.9"}}
	for _, row := range rows {
		at, bare := row.AtPlayer, row.NoRadio
		t.add(row.Name, row.Calls, percent(row.OnTime), percent(row.Ceiling), percent(row.Answered), at.P50, at.P99, at.P999, bare.Mean, bare.P50, bare.P99, bare.P999)
	}
	return t
}

// missTable has a column for each cause in the first row, which covers all calls.
func missTable(rows []Row) table {
	t := table{Title: "Misses by cause", Head: []string{"all"}}
	for _, cause := range Causes {
		if rows[0].Misses[cause] > 0 {
			t.Head = append(t.Head, string(cause))
		}
	}
	for _, row := range rows {
		cells := []any{row.Name, row.Late}
		for _, cause := range t.Head[1:] {
			cells = append(cells, row.Misses[Cause(cause)])
		}
		if len(row.Misses) > 0 {
			t.add(cells...)
		}
	}
	return t
}

func (r *Report) timingTable() table {
	t := table{Title: "Other times in ms", Head: []string{"count", "p50", "p99", "p99.9", "max"}}
	for _, name := range slices.Sorted(maps.Keys(r.Timings)) {
		s := r.Timings[name]
		t.add(name, s.Count, s.P50, s.P99, s.P999, s.Max)
	}
	return t
}

// facts are pairs of a label and a sentence.
func (r *Report) facts() (facts [][2]string) {
	add := func(label, format string, args ...any) {
		facts = append(facts, [2]string{label, fmt.Sprintf(format, args...)})
	}
	faults := map[string]int64{}
	for _, fault := range r.Faults {
		faults[fault.Kind]++
	}
	if r.Sweep != nil && r.Sweep.Bar > 0 {
		add("Capacity", "%g calls/s, the highest trial with %s on time", r.Sweep.Capacity, percent(r.Sweep.Bar))
		if peak := r.Sweep.peak(); peak > 2*r.Sweep.Capacity {
			add("", "It later had %.0f a second in time, so something disturbed the trials: try --capacity %.0f", peak, 0.8*peak)
		}
	}
	add("Attempts", "%.3f a call", r.All.Attempts)
	add("Refusals", "%s", list(r.Refusals))
	add("Faults", "%s", list(faults))
	add("Events", "%s", list(r.Events))
	if c := r.Cluster; c != nil {
		add("Moves", "%d (%.0f a minute), %d reversed; %.1f MB copied; longest stall %v ms", c.Moves, float64(c.Moves)*60/r.Run.Seconds, c.Reversals, float64(c.BytesCopied)/1e6, c.MoveStall)
		add("Copied", "%s", c.copied())
		add("Reasons", "of moves: %s; of new voters: %s", list(c.MovesByReason), list(c.ReconfigurationsByReason))
		add("Failovers", "%d verdicts that a peer is down, %d takeovers, %d repairs; longest stall %v ms", c.Verdicts, c.Takeovers, c.Repairs, c.FailoverStall)
		messages, commonest := sumUp(c.Messages)
		add("Messages", "%s in %s frames; most are %s", r.often(messages), r.often(int64(c.Frames)), commonest)
		add("Syncs", "%s; %d births", r.often(int64(c.Syncs)), c.Births)
		if c.FullStrength != nil {
			add("Strength", "full %.1f s after the end", *c.FullStrength)
		} else {
			add("Strength", "some groups were still to be repaired at the end")
		}
		add("Links", "%.1f MB in all; the busiest, %s, carried %.2f Mbit/s", float64(c.BytesSent)/1e6, c.BusiestLink, c.LinkMbit)
		add("Memory", "%.0f MiB at the peak of the largest edge, %s; %d evictions", c.PeakMiB, c.LargestEdge, c.Evictions)
	}
	if spells := weakSpells(r.Strength); spells != "" {
		add("Repairs", "under way %s", spells)
	}
	if len(r.Generators) > 0 {
		add("Generator", "%s", describeGenerators(r.Generators))
	}
	if packets := packetsPerCall(r.Generators); packets > 0 {
		add("Packets", "%.2f a call left the edges' machines", packets)
	}
	if r.NodeCPUPerCall > 0 {
		add("CPU", "%.0f µs a call in the nodes (%.1f cores), %.0f µs in the generator", r.NodeCPUPerCall, r.Cluster.CPUSeconds/r.Run.Seconds, r.GeneratorCPUPerCall)
	}
	return facts
}

// often gives a count of the nodes'. One part of a run doesn't know of all calls.
func (r *Report) often(count int64) string {
	if r.Run.Part > 0 {
		return fmt.Sprint(count)
	}
	return fmt.Sprintf("%d (%.2f a call)", count, float64(count)/float64(max(r.All.Calls, 1)))
}

func sumUp(counts map[string]int64) (sum int64, commonest string) {
	const shown = 8
	var items []string
	for _, name := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) }) {
		if sum += counts[name]; len(items) < shown {
			items = append(items, fmt.Sprintf("%d %s", counts[name], name))
		}
	}
	return sum, cmp.Or(strings.Join(items, ", "), "unknown")
}

// copied lists the causes of snapshots, the most bytes first.
func (c *Cluster) copied() string {
	var items []string
	byBytes := func(a, b string) int { return cmp.Compare(c.Snapshots[b].Bytes, c.Snapshots[a].Bytes) }
	for _, cause := range slices.SortedFunc(maps.Keys(c.Snapshots), byBytes) {
		items = append(items, fmt.Sprintf("%.2f MB in %d %s", float64(c.Snapshots[cause].Bytes)/1e6, c.Snapshots[cause].Count, cause))
	}
	return cmp.Or(strings.Join(items, ", "), "nothing")
}

func list(counts map[string]int64) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%d %s", counts[name], name))
	}
	if len(items) == 0 {
		return "none"
	}
	return strings.Join(items, ", ")
}

func (r *Report) verdict() string {
	switch {
	case !r.Passed:
		return "FAILED: " + strings.Join(r.Problems, "\nFAILED: ")
	case r.Run.Part > 0:
		return "Not checked yet: give every part's report and history to `tagalong replay merge`."
	}
	return "PASSED: every promise held."
}

func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n%s\n", r.title(), r.setting())
	for _, t := range r.tables() {
		b.WriteString("\n")
		rows := append([][]string{append([]string{t.Title}, t.Head...)}, t.Rows...)
		width := 0
		for _, row := range rows {
			width = max(width, len(row[0]))
		}
		// Figures are set to the right, and labels are padded so that they stay on the left.
		columns := tabwriter.NewWriter(&b, 0, 0, 0, ' ', tabwriter.AlignRight)
		for _, row := range rows {
			_, _ = fmt.Fprintf(columns, "%-*s\t  %s\t\n", width, row[0], strings.Join(row[1:], "\t  "))
		}
		_ = columns.Flush() // a Builder never fails
	}
	b.WriteString("\n")
	for _, fact := range r.facts() {
		fmt.Fprintf(&b, "%-10s %s\n", fact[0], fact[1])
	}
	if r.Check != nil {
		fmt.Fprintf(&b, "\n%s\n", strings.TrimSpace(r.Check.String()))
	}
	fmt.Fprintf(&b, "\n%s\n%s\n", r.headline(), r.verdict())
	return b.String()
}
