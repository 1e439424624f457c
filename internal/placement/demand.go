package placement

import (
	"math/bits"

	"tagalong/internal/call"
)

// demand is where a group's next calls are expected to enter.
type demand struct {
	list [tallySamples]caller
	size int
}

type caller struct {
	entry *node
	share float64
}

func demandAt(entry *node) demand {
	var d demand
	d.add(entry, 1)
	return d
}

func (d *demand) callers() []caller { return d.list[:d.size] }

func (d *demand) add(entry *node, share float64) {
	for i := range d.callers() {
		if d.list[i].entry == entry {
			d.list[i].share += share
			return
		}
	}
	d.list[d.size] = caller{entry, share}
	d.size++
}

// reading is what the samples of a tally say.
type reading struct {
	samples     int
	streak      int  // how many of the newest samples share one entry
	streakCalls int  // how many of those are calls
	lone        bool // the group is used from one place at a time, which is the newest entry
}

// A crowd's samples jump from entry to entry. A lone client's change entry when it says that it has moved,
// or, if it never says, between runs of calls.
func (t *Tally) read(level call.Level) reading {
	var r reading
	jumps := 0
	for i, entry := range t.entries {
		if entry == 0 {
			break
		}
		r.samples++
		switch {
		case i == r.streak && entry == t.entries[0]:
			r.streak++
		case entry != t.entries[i-1] && t.calls>>(i-1)&1 == 1:
			jumps++
		}
	}
	r.streakCalls = bits.OnesCount32(t.calls & (1<<r.streak - 1))
	announced := r.streakCalls < r.streak
	switch {
	case r.streak >= 12:
		r.lone = true
	case level != call.Strict:
		r.lone = r.streakCalls >= 4 && jumps <= 1
	case announced:
		r.lone = jumps <= 2
	default:
		r.lone = r.streak >= 2 && jumps <= r.streak
	}
	return r
}

// demandOf predicts a group's calls. With nothing to go by, they are expected here.
func (p *Planner) demandOf(t *Tally, r reading) demand {
	a := p.atlas()
	entries := t.entries[:r.samples]
	if r.lone {
		entries = entries[:1]
	}
	var d demand
	known := 0.0
	for _, id := range entries {
		if n := a.byID[id]; n != nil {
			d.add(n, 1)
			known++
		}
	}
	if known == 0 {
		return demandAt(a.self)
	}
	for i := range d.callers() {
		d.list[i].share /= known
	}
	return d
}
