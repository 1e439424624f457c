package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

type promise string

const (
	linearizable  promise = "strict groups are linearizable and keep what they acknowledge"
	oneOwner      promise = "a strict group has one owner"
	versions      promise = "epochs and versions never fall"
	boundedLag    promise = "bounded reads lag by at most 2 s"
	causalOrder   promise = "causal groups keep own writes and causal order"
	converges     promise = "replicas converge on every saved write within 30 s"
	atMostOnce    promise = "a request applies at most once"
	remembered    promise = "a repeat within 60 s gets the first result"
	notApplied    promise = "only what was sent, and not refused with applied: no, takes effect"
	validRequest  promise = "a valid request is never refused as invalid"
	wellFormed    promise = "replies have the stated form"
	answers       promise = "calls are answered"
	majorityWorks promise = "a side with a majority keeps working"
	localWrites   promise = "a cut-off site takes the puts and deletes of local keys, and no other write"
	fullStrength  promise = "groups are at full strength 40 s after a lost disk"
	inOrder       promise = "a client's writes, and a group's messages, run in the order sent"
	delivers      promise = "messages and timers take effect exactly once"
	requests      promise = "just the committed HTTP requests leave, each under one key, and each response runs once"
	fed           promise = "a feed has each committed write and no other, in its group's order"
	expires       promise = "a key lasts until its end, and no longer"
	migrates      promise = "a call sees only migrated state"
	watches       promise = "a watch follows its group"
	backedUp      promise = "a complete backup has every write acknowledged before it"
	asWritten     promise = "the interface is as written"

	bound = 2 * time.Second
)

// findings lists the evidence against each promise.
type findings map[promise][]string

func (f findings) add(p promise, format string, args ...any) {
	f[p] = append(f[p], fmt.Sprintf(format, args...))
}

func (f findings) err() error {
	var errs []error
	for _, p := range slices.Sorted(maps.Keys(f)) {
		shown := f[p]
		if p != asWritten {
			shown = shown[:min(5, len(shown))]
		}
		errs = append(errs, fmt.Errorf("broken %d times: %s\n\t%s", len(f[p]), p, strings.Join(shown, "\n\t")))
	}
	return errors.Join(errs...)
}

func check(r *record) findings {
	found := findings{}
	for _, t := range r.Trials {
		if !t.Met {
			found.add(t.Promise, "%s", t.What)
		}
	}
	checkFloor(r, found)
	byGroup := map[string][]*call{}
	for _, c := range r.Calls {
		checkReply(c, r.Faults, found)
		byGroup[c.Group] = append(byGroup[c.Group], c)
	}
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		h := newHistory(byGroup[name], r.Faults)
		h.checkRepeats(found)
		switch byGroup[name][0].Level {
		case "strict":
			h.checkOwners(found)
			if searched(name) {
				h.search(found)
			} else {
				h.checkStrict(found)
			}
		case "bounded":
			h.checkBounded(found)
		case "causal":
			h.checkCausal(found)
		}
	}
	for _, read := range r.Restored {
		newHistory(byGroup[read.Group], r.Faults).checkRestored(read, found)
	}
	return found
}

func checkReply(c *call, faults []fault, found findings) {
	stopped := slices.ContainsFunc(faults, func(f fault) bool {
		return f.Kind != "partition" && f.Kind != "oneway" && f.Kind != "stall" && slices.Contains(f.Nodes, c.Entry) && f.From < c.End && c.Start < f.To
	})
	switch {
	case c.Malformed != "":
		found.add(wellFormed, "%v: %s", c, c.Malformed)
	case c.Code == "stale_id" && c.portable() && !c.Misused:
	case slices.Contains([]int{400, 401, 403, 404, 413}, c.Status), c.Status == 409 && !c.Misused, c.Status == 422 && c.Method != "spend":
		found.add(validRequest, "%v", c)
	case c.Misused && (c.ok() || c.Status == 422):
		found.add(remembered, "%v reused an ID for another argument", c)
	case c.Hung && !stopped:
		found.add(answers, "%v outlasted its timeout", c)
	case c.Final && !c.ok():
		found.add(answers, "%v, with every fault healed", c)
	}
}

// checkFloor keeps a cluster that refuses everything from passing. A call is calm if no fault is near it, and not in a hurry.
func checkFloor(r *record, found findings) {
	type tally struct{ sent, answered int }
	all, calm := map[string]tally{}, map[string]tally{}
	for _, c := range r.Calls {
		count := func(in map[string]tally) {
			t := in[c.Level]
			if t.sent++; c.ok() || c.Status/100 == 4 && c.Status != 429 {
				t.answered++
			}
			in[c.Level] = t
		}
		count(all)
		hurried := c.Status/100 == 5 && c.Timeout < time.Second
		if !hurried && !slices.ContainsFunc(r.Faults, func(f fault) bool { return f.From < c.End && c.Start < f.To+2*time.Second }) {
			count(calm)
		}
	}
	for level, t := range all {
		if c := calm[level]; 2*t.answered < t.sent || 100*c.answered < 98*c.sent {
			found.add(answers, "%s: %d of %d calls were answered, and %d of %d calm ones", level, t.answered, t.sent, c.answered, c.sent)
		}
	}
}

// A history is the calls to one group.
type history struct {
	calls  []*call // in order of their start
	reads  []*call // the answered ones
	writes []*write
	faults []fault
}

// A write is one request, with all its repeats.
type write struct {
	*call        // the first try
	index    int // in the history
	tries    []*call
	possible moment // the start of the first try that may have applied
	ack      *call  // the first to end with a 200, if any
	acked    moment // its end
	saved    moment // the end of the first `yes`
}

func newHistory(calls []*call, faults []fault) *history {
	h := &history{faults: faults, calls: slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return c.isAdmin() || c.Misused })}
	slices.SortStableFunc(h.calls, func(a, b *call) int { return cmp.Compare(a.Start, b.Start) })
	byNumber := map[int]*write{}
	for _, c := range h.calls {
		if c.isRead() {
			if c.ok() {
				h.reads = append(h.reads, c)
			}
			continue
		}
		w := byNumber[c.Write]
		if w == nil {
			w = &write{call: c, index: len(h.writes), possible: never, acked: never, saved: never}
			byNumber[c.Write], h.writes = w, append(h.writes, w)
		}
		w.tries = append(w.tries, c)
		if c.Applied != "no" {
			w.possible = min(w.possible, c.Start)
		}
		if c.ok() && c.End < w.acked {
			w.ack, w.acked = c, c.End
		}
		if c.Saved == "yes" {
			w.saved = min(w.saved, c.End)
		}
	}
	return h
}

func (h *history) checkRepeats(found findings) {
	for _, w := range h.writes {
		for _, c := range w.tries {
			switch {
			case c.Status == 410 && c.Code != "session_lost" && c.End < w.Start+time.Minute:
				found.add(remembered, "%v, first sent at %v", c, w.Start)
			case c.Status == 422 && c.Start > w.acked:
				found.add(remembered, "%v ran again after %v", c, w.ack)
			case !c.ok():
			case c.Result.Count != w.ack.Result.Count || c.Result.Total != w.ack.Result.Total || c.Result.Swapped != w.ack.Result.Swapped:
				found.add(remembered, "%v and %v differ", w.ack, c)
			}
		}
	}
}

// A mark is an `add` of 1 to a digit that no other write touches, so a `dump` shows how often each one has applied.
const (
	markBits    = 2
	marksPerKey = 62 / markBits
)

// marks lists the marks that a read shows, and reports what no set of them could explain.
func (h *history) marks(read *call, found findings) set {
	var shown set
	rest := maps.Clone(read.Result.Counts)
	for _, w := range h.writes {
		if w.Method != "add" {
			continue
		}
		times := read.Result.Counts[w.Argument.Key] / w.Argument.N % (1 << markBits)
		if times == 0 {
			continue
		}
		shown.add(w.index)
		rest[w.Argument.Key] -= times * w.Argument.N
		if times > 1 {
			found.add(atMostOnce, "%v shows %v %d times", read, w.call, times)
		}
		if w.possible > read.End {
			found.add(notApplied, "%v shows %v", read, w.tries)
		}
	}
	for key, n := range rest {
		if n != 0 {
			found.add(notApplied, "%v shows %d in %q that nobody added", read, n, key)
		}
	}
	return shown
}
