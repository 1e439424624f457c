package sim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

// Other plays heal their faults before they look. This one stops the load and keeps the faults, to find work that outlasts its cause.

// StrainFrom is the first of the seeds that all end so.
const StrainFrom = 12 << 32

const (
	// CalmWithin is how long after the last call a cluster may still be at work, whatever its faults.
	CalmWithin = 2 * time.Minute
	// CalmMessages is what a node may then send in a second. That is about what it takes to watch an idle one.
	CalmMessages = 10.0

	strainedGroups = 240
)

var strainedName = regexp.MustCompile(`tally/(\d{3})`)

func init() {
	Functions["tally"] = Native{Level: call.Strict, Methods: map[string]Method{
		"add": {true, func(c *Invocation) Object { return Object{"n": c.Add("n", 1)} }},
	}}
}

// Strains are faults that go on until they are ended.
var Strains = map[string]func(*World) (end func()){
	"cut pairs": func(w *World) func() {
		var pairs [][2]*Machine
		for range 1 + w.Rand.IntN(3) {
			pairs = append(pairs, [2]*Machine{Pick(w.Rand, w.Machines...), Pick(w.Rand, w.Machines...)})
			w.Tracef("world", "%s and %s", pairs[len(pairs)-1][0].Name, pairs[len(pairs)-1][1].Name)
		}
		return w.Sever(&Cut{Blocks: func(from, to *Machine) bool {
			return slices.Contains(pairs, [2]*Machine{from, to}) || slices.Contains(pairs, [2]*Machine{to, from})
		}})
	},
	"a node is gone": func(w *World) func() { return w.isolate(Pick(w.Rand, w.Machines...)) },
	"the directory is gone": func(w *World) func() {
		regionals := slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m.Kind != member.Regional })
		return w.isolate(regionals[1:]...)
	},
	"a link flaps": func(w *World) func() {
		m := Pick(w.Rand, w.Machines...)
		return w.Flap([]*Machine{m}, 4*time.Second, 200*time.Millisecond, 4*time.Second, func(m *Machine) func() { return w.isolate(m) })
	},
	"nodes flap": func(w *World) func() {
		some := []*Machine{Pick(w.Rand, w.Machines...), Pick(w.Rand, w.Machines...)}
		return w.Flap(some, 4*time.Second, 300*time.Millisecond, 4*time.Second, (*Machine).Pause)
	},
	"hosts stall": func(w *World) func() {
		return w.Flap(w.Machines, 10*time.Second, 60*time.Millisecond, 250*time.Millisecond, (*Machine).Pause)
	},
}

func (w *World) isolate(inside ...*Machine) (lift func()) {
	w.Tracef("world", "cuts off %d from %s on", len(inside), inside[0].Name)
	return w.Sever(&Cut{Blocks: func(from, to *Machine) bool { return slices.Contains(inside, from) != slices.Contains(inside, to) }})
}

// Flap hits each machine again and again, after gaps of up to so long.
func (w *World) Flap(machines []*Machine, gap, shortest, longest time.Duration, hit func(*Machine) (undo func())) (end func()) {
	ended := false
	var next func(*Machine)
	next = func(m *Machine) {
		w.After(w.UpTo(gap), func() {
			if !ended {
				undo := hit(m)
				w.After(Between(w.Rand, shortest, longest), func() {
					undo()
					next(m)
				})
			}
		})
	}
	for _, m := range machines {
		next(m)
	}
	return func() { ended = true }
}

// Chatter lets time pass, and counts the messages of a second by kind. It leaves out those by which nodes watch each other, which no group adds to.
func (w *World) Chatter(span time.Duration) (all float64, byKind map[string]float64) {
	byKind = map[string]float64{}
	count := func(sign float64) {
		for _, m := range w.Machines {
			for kind, n := range Ask(m.Process, (*node.Node).Status).Messages {
				byKind[kind] += sign * float64(n)
			}
		}
	}
	count(-1)
	w.Pass(span)
	count(1)
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		if byKind[kind] /= span.Seconds(); byKind[kind] == 0 || slices.Contains([]string{"ping", "pong", "resting", "suspect", "inquest", "appraisal"}, kind) {
			delete(byKind, kind)
		}
		all += byKind[kind]
	}
	return all, byKind
}

// PlayStrain has groups called and moved amid some strains, and demands that work on them then ends though the strains go on. Other groups
// may have timers, copies or readers that go on too, so it leaves the caller to judge all that the strains have added to a second's messages.
func (w *World) PlayStrain(strains ...string) (added float64) {
	w.MaxSteps += 5e6
	w.Demand("deploy", (&Plan{Fed: w.StrainsAFeed}).Deployment("tally", 0))
	add := func(i int) call.Request {
		return call.Request{Group: call.Group{Function: "tally", Name: fmt.Sprintf("%03d", i)}, Method: "add", Argument: Encode(Argument{})}
	}
	addToAll := func() {
		left := strainedGroups
		var try func(i int)
		try = func(i int) {
			w.Send(Pick(w.Rand, w.Machines...), add(i), func(reply call.Reply) {
				if reply.Err == nil {
					left--
				} else {
					w.After(time.Second, func() { try(i) })
				}
			})
		}
		for i := range strainedGroups {
			w.After(w.UpTo(time.Second), func() { try(i) })
		}
		if !w.Within(ProgressWithin, func() bool { return left == 0 }) {
			w.Failf("%d groups take no write", left)
		}
	}
	addToAll()
	w.Pass(10 * time.Second)
	idle, _ := w.Chatter(5 * time.Second)

	var ends []func()
	for _, name := range strains {
		w.Tracef("world", "STRAIN: %s", name)
		ends = append(ends, Strains[name](w))
	}
	for i := range strainedGroups {
		entry := Pick(w.Rand, w.Machines...)
		w.After(w.UpTo(5*time.Second), func() { w.Send(entry, add(i), func(call.Reply) {}) })
		w.After(w.UpTo(5*time.Second), func() {
			if i%2 == 0 {
				entry.Operate(func(at *node.Node, done func(*call.Error)) { at.Move(add(i).Group, entry.Name, done) }, func(*call.Error) {})
			}
		})
	}
	w.Pass(5*time.Second + CalmWithin)
	const watchedFor = 30 * time.Second
	// Nodes go on trying one stuck group after another. A try may take hundreds of messages, but their number doesn't grow with the groups.
	const countedForEach = 30
	var counts [strainedGroups]atomic.Int64 // lanes may post side by side
	w.Net.Posted = func(from, to *Machine, m wire.Message, _ bool) {
		if match := strainedName.FindSubmatch(wire.Encode(m)); match != nil && from != to {
			i, _ := strconv.Atoi(string(match[1]))
			counts[i].Add(1)
		}
	}
	busy, kinds := w.Chatter(watchedFor)
	w.Net.Posted = nil
	var sent float64
	for i := range counts {
		sent += float64(min(counts[i].Load(), countedForEach)) / watchedFor.Seconds()
	}
	if sent > CalmMessages*float64(len(w.Machines)) {
		w.Failf("%v after the last call, amid %q, the nodes send %.0f messages a second about its groups. In all: %v", CalmWithin, strains, sent, kinds)
	}

	w.Tracef("world", "HEALS")
	for _, end := range ends {
		end()
	}
	w.Await(RepairWithin, w.Weakness)
	addToAll()
	w.Stats["strains outlasted"]++
	return busy - idle
}

func (w *World) playSomeStrains() {
	// Without the directory, feeds and voters that have restarted don't yet calm: see journal/bugs/strain/work-goes-on-without-the-directory.md.
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(Strains)), func(name string) bool { return name == "the directory is gone" })
	drawn := []string{Pick(w.Rand, "cut pairs", "nodes flap")}
	for range w.Rand.IntN(3) {
		drawn = append(drawn, Pick(w.Rand, names...))
	}
	w.PlayStrain(drawn...)
}
