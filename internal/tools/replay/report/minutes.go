package report

import (
	"fmt"
	"slices"
	"time"
)

// Stretch is how long a period is once the game has ended.
const Stretch = 30 * time.Second

// The names of the Counts that tables show.
const Syncs, Moves, Takeovers, Verdicts = "syncs", "moves", "takeovers", "verdicts"

// Usage is what some nodes used in a period.
type Usage struct {
	NodeSeconds float64           `json:"node_seconds"` // for which they were followed
	CPUSeconds  float64           `json:"cpu_seconds"`
	Frames      uint64            `json:"frames"`
	Counts      map[string]uint64 `json:"counts,omitempty"`

	// The rest are means over so many generators' machines.
	Machines int     `json:"machines"`
	Stolen   float64 `json:"machine_stolen"`
	Busy     float64 `json:"machine_busy"`
	// The generator's work is the same in each minute, so this shows a slow host even where no time is stolen.
	GeneratorCPUPerCall float64 `json:"generator_cpu_us_per_call"`
}

// AddSince adds the difference between two totals of a node. If they have fallen, it has been restarted.
func (u *Usage) AddSince(then, now Usage) {
	if now.CPUSeconds < then.CPUSeconds || now.Frames < then.Frames {
		then = Usage{NodeSeconds: then.NodeSeconds}
	}
	grown := Usage{NodeSeconds: now.NodeSeconds - then.NodeSeconds, CPUSeconds: now.CPUSeconds - then.CPUSeconds, Frames: now.Frames - then.Frames, Counts: map[string]uint64{}}
	for name, count := range now.Counts {
		if count > then.Counts[name] {
			grown.Counts[name] = count - then.Counts[name]
		}
	}
	u.Add(grown)
}

// Add takes in other nodes and machines.
func (u *Usage) Add(other Usage) {
	u.NodeSeconds, u.CPUSeconds, u.Frames = u.NodeSeconds+other.NodeSeconds, u.CPUSeconds+other.CPUSeconds, u.Frames+other.Frames
	if u.Counts == nil {
		u.Counts = map[string]uint64{}
	}
	addCounts(u.Counts, other.Counts)
	u.Machines += other.Machines
	weight := float64(other.Machines) / float64(max(u.Machines, 1))
	u.Stolen += weight * (other.Stolen - u.Stolen)
	u.Busy += weight * (other.Busy - u.Busy)
	u.GeneratorCPUPerCall += weight * (other.GeneratorCPUPerCall - u.GeneratorCPUPerCall)
}

// Periods follow one another.
type Periods []Usage

// At gives one, which it adds if need be.
func (p *Periods) At(period int) *Usage {
	*p = append(*p, make(Periods, max(period+1-len(*p), 0))...)
	return &(*p)[period]
}

func (p *Periods) merge(other Periods) {
	for period, used := range other {
		p.At(period).Add(used)
	}
}

// Minute sums up one of a run that has several. The last may be short.
type Minute struct {
	Row
	// One part of a run doesn't know these, and leaves them zero.
	NodeCPUPerCall      float64           `json:"node_cpu_us_per_call"`
	FramesPerCall       float64           `json:"frames_per_call"`
	Stolen              float64           `json:"machine_stolen"`
	GeneratorCPUPerCall float64           `json:"generator_cpu_us_per_call"`
	Busy                float64           `json:"machine_busy"`
	Counts              map[string]uint64 `json:"counts,omitempty"`
}

func (t *Tally) minutes() (all []Minute) {
	if t.Run.Seconds <= 60 {
		return nil
	}
	for seconds := range slices.Chunk(t.Seconds, 60) {
		m := Minute{Row: sumOf(seconds).row(fmt.Sprint("minute ", len(all)+1))}
		if len(all) < len(t.Minutes) && t.Run.Part == 0 && m.Calls > 0 {
			used, calls := t.Minutes[len(all)], float64(m.Calls)
			m.NodeCPUPerCall, m.FramesPerCall, m.Stolen = used.CPUSeconds*1e6/calls, float64(used.Frames)/calls, used.Stolen
			m.GeneratorCPUPerCall, m.Busy, m.Counts = used.GeneratorCPUPerCall, used.Busy, used.Counts
		}
		all = append(all, m)
	}
	return all
}

func minuteTable(minutes []Minute) table {
	t := table{Title: "By minute", Head: []string{"calls", "on time", "p99 ms", "nodes' µs a call", "frames a call", "stolen", "generator's µs a call", Moves, Takeovers, Verdicts}}
	for _, m := range minutes {
		cpu, frames, stolen, generator := "-", "-", "-", "-"
		if m.NodeCPUPerCall > 0 {
			cpu, frames, stolen = fmt.Sprintf("%.0f", m.NodeCPUPerCall), fmt.Sprintf("%.2f", m.FramesPerCall), fmt.Sprintf("%.1f%%", 100*m.Stolen)
			generator = fmt.Sprintf("%.0f", m.GeneratorCPUPerCall)
		}
		t.add(m.Name, m.Calls, percent(m.OnTime), m.AtPlayer.P99, cpu, frames, stolen, generator, m.Counts[Moves], m.Counts[Takeovers], m.Counts[Verdicts])
	}
	return t
}

// afterTable has the final reads in it, for as long as they last.
func afterTable(stretches Periods) table {
	t := table{Title: "After the game, for each node and second", Head: []string{"nodes followed", "cores", "frames", Syncs, Moves, Takeovers, Verdicts, "machines busy", "stolen"}}
	for i, u := range stretches {
		each := func(count float64) string { return fmt.Sprintf("%.2f", count/max(u.NodeSeconds, 1)) }
		t.add(fmt.Sprint("from ", time.Duration(i)*Stretch), fmt.Sprintf("%.1f", u.NodeSeconds/Stretch.Seconds()), each(u.CPUSeconds), each(float64(u.Frames)),
			each(float64(u.Counts[Syncs])), each(float64(u.Counts[Moves])), each(float64(u.Counts[Takeovers])), each(float64(u.Counts[Verdicts])), inPercent(u.Busy)+"%", inPercent(u.Stolen)+"%")
	}
	return t
}
