// Package report counts what the players of a replay saw, and presents it as text, JSON or HTML.
package report

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Deadline is how soon after its scheduled time a call must be answered to be on time.
const Deadline = 30 * time.Millisecond

// Cause says why a call was not on time.
type Cause string

// The causes. A miss gets the first that fits.
const (
	OutOfReach   Cause = "physically out of reach"
	GeneratorLag Cause = "generator lag"
	OwnCellOut   Cause = "own cell out"
	OwnerOut     Cause = "owner out"
	ColdRoute    Cause = "cold route"
	WrongPlace   Cause = "wrong place"
	FarQuorum    Cause = "far quorum"
	Queueing     Cause = "queueing"
)

// Causes lists every Cause.
var Causes = []Cause{OutOfReach, GeneratorLag, OwnCellOut, OwnerOut, ColdRoute, WrongPlace, FarQuorum, Queueing}

var meanings = map[Cause]string{
	OutOfReach:   "No placement could have been on time, even one that knew of every fault at once.",
	GeneratorLag: "The load generator sent the call late, and it would otherwise have been on time.",
	OwnCellOut:   "The outage of the player's own edge delayed the call.",
	OwnerOut:     "The node that owned the group was out, or the call waited for a takeover or found no quorum.",
	ColdRoute:    "The entry had to ask where the group was, was redirected, or had no fresh copy.",
	WrongPlace:   "The node that ran the call was too far from the player.",
	FarQuorum:    "A nearby voter was out, so the commit waited for a regional.",
	Queueing:     "None of the others: the call waited for a processor or a disk.",
}

// The labels of the rows that are not a level's reads or writes.
const (
	All            = "all calls"
	PersonalStrict = "personal strict"
	FirstAtCell    = "first at a new cell"
	OwnSocket      = "on a player's own socket"
	Births         = "births"
	CellOut        = "in a cell that is out"
	CellJustOut    = "in a cell that is out, first second"
)

// Lag is the timing of how long after its time the generator wrote each call to its socket.
const Lag = "generator's lag"

// NoFileToSpare is the event that the generator could not open a connection.
const NoFileToSpare = "connections refused by the limit on open files"

// TimeToAnswer is the timing of how soon an edge's groups answer again.
const TimeToAnswer = "from an owner's outage to the next answer"

// Outcome is how one scheduled call ended.
type Outcome struct {
	At        time.Duration // scheduled, from the start of the run
	Latency   time.Duration // from then until the answer reached the player
	Radio     time.Duration
	Cell      string
	Attempts  int
	Refusal   string // an error's code; empty if the call was answered
	Reachable bool   // an all-knowing placement would have been on time
	Cause     Cause  // empty if on time
	Method    string // FUNCTION.METHOD
	Rows      []string
	Passage   Passage // of an answered call
}

// Counts sum up some calls.
type Counts struct {
	Calls     int64           `json:"calls"`
	Attempts  int64           `json:"attempts"`
	Reachable int64           `json:"reachable"`
	Misses    map[Cause]int64 `json:"misses"`
	AtPlayer  Histogram       `json:"at_player"` // of answered calls
	NoRadio   Histogram       `json:"no_radio"`
}

// NewCounts starts with no call.
func NewCounts() *Counts { return &Counts{Misses: map[Cause]int64{}} }

func (c *Counts) add(o *Outcome) {
	c.Calls++
	c.Attempts += int64(o.Attempts)
	if o.Reachable {
		c.Reachable++
	}
	if o.Cause != "" {
		c.Misses[o.Cause]++
	}
	if o.Refusal == "" {
		c.AtPlayer.Add(o.Latency)
		c.NoRadio.Add(o.Latency - o.Radio)
	}
}

// Merge adds other calls.
func (c *Counts) Merge(other *Counts) {
	c.Calls, c.Attempts, c.Reachable = c.Calls+other.Calls, c.Attempts+other.Attempts, c.Reachable+other.Reachable
	addCounts(c.Misses, other.Misses)
	c.AtPlayer.Merge(&other.AtPlayer)
	c.NoRadio.Merge(&other.NoRadio)
}

// OnTime counts the calls that were on time.
func (c *Counts) OnTime() int64 {
	onTime := c.Calls
	for _, misses := range c.Misses {
		onTime -= misses
	}
	return onTime
}

// Tally is all that one or more generators measured, in a form that adds up. It is not safe for concurrent use.
type Tally struct {
	Run      Run                   `json:"run"`
	Rows     map[string]*Counts    `json:"rows"`
	Methods  map[string]*Counts    `json:"methods"`
	Profiles map[string]*Profile   `json:"profiles"`
	Cells    map[string]*Cell      `json:"cells"`
	Seconds  []*Counts             `json:"seconds"`
	Refusals map[string]int64      `json:"refusals"`
	Timings  map[string]*Histogram `json:"timings"`
	Events   map[string]int64      `json:"events"`
	Totals   map[string]*Total     `json:"totals"`
	// FirstAnswers has, by the start of each outage, how long it was until another node answered for its victim.
	FirstAnswers map[time.Duration]time.Duration `json:"first_answers"`
	OwnSockets   int                             `json:"own_sockets"`

	Sweep *Sweep `json:"-"` // only of a run that has one part

	// Strength goes second by second, past the end of the run, if the nodes were asked.
	Strength  []Strength `json:"strength"`
	StillWeak bool       `json:"still_weak"`

	Generators   []Generator   `json:"generators"`
	Drafts       []Draft       `json:"drafts,omitempty"`
	GeneratorCPU time.Duration `json:"generator_cpu_ns"`
	// Only the first generator injects faults and watches the nodes.
	Faults  []Fault  `json:"faults"`
	Cluster *Cluster `json:"cluster"`
	// Each follows its share of the nodes through a long run, and by Stretches after it.
	Minutes Periods `json:"minutes"`
	After   Periods `json:"after"`
	// Problems are the reasons, apart from the checker's, why the run doesn't pass.
	Problems []string `json:"problems"`
}

// NewTally starts a Tally.
func NewTally(run Run) *Tally {
	return &Tally{
		Run: run, Rows: map[string]*Counts{All: NewCounts()}, Methods: map[string]*Counts{}, Cells: map[string]*Cell{}, Refusals: map[string]int64{},
		Profiles: map[string]*Profile{}, Timings: map[string]*Histogram{}, Events: map[string]int64{}, Totals: map[string]*Total{}, FirstAnswers: map[time.Duration]time.Duration{},
	}
}

// Add counts a call.
func (t *Tally) Add(o *Outcome) {
	t.Rows[All].add(o)
	for _, row := range o.Rows {
		entry(t.Rows, row, NewCounts).add(o)
	}
	entry(t.Methods, o.Method, NewCounts).add(o)
	t.second(int(o.At / time.Second)).add(o)
	if t.cell(o.Cell).Calls++; o.Cause != "" {
		t.cell(o.Cell).Late++
	}
	if o.Refusal != "" {
		t.Refusals[o.Refusal]++
	} else if o.Passage.Kind != "" {
		entry(t.Profiles, o.Passage.Kind, newProfile).add(o)
	}
}

// Timing gives a named histogram, which is reported apart from the calls.
func (t *Tally) Timing(name string) *Histogram {
	return entry(t.Timings, name, func() *Histogram { return &Histogram{} })
}

// AddAnswer notes that one came so long after the start of an outage.
func (t *Tally) AddAnswer(outage, after time.Duration) {
	if first, known := t.FirstAnswers[outage]; !known || after < first {
		t.FirstAnswers[outage] = after
	}
}

func (t *Tally) cell(name string) *Cell { return entry(t.Cells, name, func() *Cell { return &Cell{} }) }

func (t *Tally) second(i int) *Counts {
	for len(t.Seconds) <= i {
		t.Seconds = append(t.Seconds, NewCounts())
	}
	return t.Seconds[i]
}

// Merge adds up the tallies of the generators of one run, of which it loads only a few at a time. One that is missing fails the run.
func Merge(count int, load func(i int) (*Tally, error)) (*Tally, error) {
	const atOnce = 16
	var sum *Tally
	seen := map[int]bool{}
	for first := 0; first < count; first += atOnce {
		parts := make([]*Tally, min(atOnce, count-first))
		var loading errgroup.Group
		for i := range parts {
			loading.Go(func() (err error) { parts[i], err = load(first + i); return err })
		}
		if err := loading.Wait(); err != nil {
			return nil, err
		}
		for _, part := range parts {
			run := part.Run
			if seen[run.Part] {
				return nil, fmt.Errorf("part %d is given twice", run.Part)
			}
			if seen[run.Part], run.Part = true, 0; sum == nil {
				sum = NewTally(run)
			} else if run != sum.Run {
				return nil, fmt.Errorf("the reports are of different runs: %+v and %+v", sum.Run, run)
			}
			sum.merge(part)
		}
	}
	slices.SortFunc(sum.Generators, func(a, b Generator) int { return a.Part - b.Part })
	for _, d := range sum.Drafts {
		sum.allowFor(d)
		sum.Problems = append(sum.Problems, fmt.Sprintf("part %d died after about %.0f s, so its own groups had no final read, and its teams' totals have no upper bound", d.Part, max(d.Seconds, 0)))
	}
	for i := 1; i <= sum.Run.Parts; i++ {
		if !seen[i] {
			sum.Problems = append(sum.Problems, fmt.Sprintf("the report of part %d/%d is missing, so groups that it wrote may be found wrong", i, sum.Run.Parts))
		}
	}
	return sum, nil
}

func (t *Tally) merge(other *Tally) {
	for name, counts := range other.Rows {
		entry(t.Rows, name, NewCounts).Merge(counts)
	}
	for name, counts := range other.Methods {
		entry(t.Methods, name, NewCounts).Merge(counts)
	}
	for kind, profile := range other.Profiles {
		entry(t.Profiles, kind, newProfile).merge(profile)
	}
	for name, cell := range other.Cells {
		t.cell(name).add(*cell)
	}
	for i, counts := range other.Seconds {
		t.second(i).Merge(counts)
	}
	for name, timing := range other.Timings {
		t.Timing(name).Merge(timing)
	}
	for group, total := range other.Totals {
		t.Total(group).merge(total)
	}
	for second, s := range other.Strength {
		t.AddStrength(second, s)
	}
	for outage, after := range other.FirstAnswers {
		t.AddAnswer(outage, after)
	}
	t.Generators, t.Drafts = append(t.Generators, other.Generators...), append(t.Drafts, other.Drafts...)
	t.OwnSockets += other.OwnSockets
	t.StillWeak = t.StillWeak || other.StillWeak
	addCounts(t.Refusals, other.Refusals)
	addCounts(t.Events, other.Events)
	t.GeneratorCPU += other.GeneratorCPU
	t.Faults, t.Problems = append(t.Faults, other.Faults...), append(t.Problems, other.Problems...)
	t.Minutes.merge(other.Minutes)
	t.After.merge(other.After)
	if other.Cluster != nil {
		t.Cluster = other.Cluster
	}
}

func addCounts[K comparable, N int64 | uint64](into, from map[K]N) {
	for key, count := range from {
		into[key] += count
	}
}

func entry[V any](m map[string]*V, key string, create func() *V) *V {
	if m[key] == nil {
		m[key] = create()
	}
	return m[key]
}
