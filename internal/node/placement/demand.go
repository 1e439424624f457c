package placement

import (
	"math/bits"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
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

func (d *demand) shareAt(entry member.ID) float64 {
	if i := slices.IndexFunc(d.callers(), func(c caller) bool { return c.entry.id == entry }); i >= 0 {
		return d.list[i].share
	}
	return 0
}

// reading is what the samples of a tally say.
type reading struct {
	samples, calls      int
	streak, streakCalls int  // the same, of the newest samples that share one entry
	lone                bool // the group is used from one place at a time, which is the newest entry
}

const (
	loneStreak     = 12 // samples in a row from one entry outweigh anything before them
	loneSharedRun  = 4  // calls in a row, at the levels that crowds use
	loneJumps      = 2  // a client that loses its entry jumps to the standby and back
	restlessAsMany = 3  // a group this restless has several clients, whatever its samples look like
)

// read tells a crowd from a lone client. A crowd's calls jump from entry to entry.
// A lone client's change entry when it says that it has moved or, if it never says, between runs of calls.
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
	r.calls = bits.OnesCount32(t.calls & (1<<r.samples - 1))
	r.streakCalls = bits.OnesCount32(t.calls & (1<<r.streak - 1))
	switch {
	case t.isShared() && t.wavers > 0:
	case r.streak >= loneStreak:
		r.lone = true
	case level != call.Strict || t.isShared() || t.restless >= restlessAsMany:
		r.lone = r.streakCalls >= loneSharedRun && jumps <= 1
	case r.calls < r.samples:
		r.lone = jumps <= max(loneJumps, r.streak)
	default:
		r.lone = r.streak >= 2 && jumps <= r.streak
	}
	return r
}

// expect predicts the group's calls. With nothing to go by, they are expected here.
func (s *search) expect(t *Tally, r reading) {
	a := s.atlas()
	entries := t.entries[:r.samples]
	if r.lone {
		entries = entries[:1]
	}
	s.demand.size = 0
	known := 0.0
	for _, id := range entries {
		if n := a.byID[id]; n != nil {
			s.demand.add(n, 1)
			known++
		}
	}
	for i := range s.demand.callers() {
		s.demand.list[i].share /= known
	}
	if known == 0 {
		s.demand.add(a.self, 1)
	}
}

// Crowd lists the entries of a group's latest calls, if it has many callers.
func (t *Tally) Crowd(level call.Level) []member.ID {
	if r := t.read(level); level != call.Strict || !r.lone {
		return slices.Clone(t.entries[:r.samples])
	}
	return nil
}
