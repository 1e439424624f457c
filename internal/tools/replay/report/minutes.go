package report

import (
	"fmt"
	"slices"
)

// Usage is what the nodes used in some time.
type Usage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	Frames     uint64  `json:"frames"`
	Stolen     float64 `json:"machine_stolen"` // a share of the time of the first generator's machine
	// The generator's work is the same in each minute, so this shows a slow host even where no time is stolen.
	GeneratorCPUPerCall float64 `json:"generator_cpu_us_per_call"`
}

// AddSince adds the difference between two totals of a node. If they have fallen, it has been restarted.
func (u *Usage) AddSince(then, now Usage) {
	if now.CPUSeconds < then.CPUSeconds || now.Frames < then.Frames {
		then = Usage{}
	}
	u.CPUSeconds += now.CPUSeconds - then.CPUSeconds
	u.Frames += now.Frames - then.Frames
}

// Minute sums up one of a run that has several. The last may be short.
type Minute struct {
	Row
	// One part of a run doesn't know these, and leaves them zero.
	NodeCPUPerCall      float64 `json:"node_cpu_us_per_call"`
	FramesPerCall       float64 `json:"frames_per_call"`
	Stolen              float64 `json:"machine_stolen"`
	GeneratorCPUPerCall float64 `json:"generator_cpu_us_per_call"`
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
			m.GeneratorCPUPerCall = used.GeneratorCPUPerCall
		}
		all = append(all, m)
	}
	return all
}

func minuteTable(minutes []Minute) table {
	t := table{Title: "By minute", Head: []string{"calls", "on time", "p99 ms", "nodes' µs a call", "frames a call", "stolen", "generator's µs a call"}}
	for _, m := range minutes {
		cpu, frames, stolen, generator := "-", "-", "-", "-"
		if m.NodeCPUPerCall > 0 {
			cpu, frames, stolen = fmt.Sprintf("%.0f", m.NodeCPUPerCall), fmt.Sprintf("%.2f", m.FramesPerCall), fmt.Sprintf("%.1f%%", 100*m.Stolen)
			generator = fmt.Sprintf("%.0f", m.GeneratorCPUPerCall)
		}
		t.add(m.Name, m.Calls, percent(m.OnTime), m.AtPlayer.P99, cpu, frames, stolen, generator)
	}
	return t
}
