package main

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// presenceLasts is the life of a player's position, less a second for the nodes' clocks.
const presenceLasts = 10*time.Minute - time.Second

// A causality is what a causal group's history says about what came before what.
type causality struct {
	*history
	past    []set               // of each write: what its client had written or seen when it first sent it
	fragile map[int]*set        // by client: the excused writes that it has written or seen since it was last told session_lost
	excused set                 // writes that a lost disk may have held alone
	byKey   map[string][]*write // puts and deletes
	byValue map[string]*write   // puts
	takes   map[string][]*write
}

// checkCausal follows each client through the history. A read must reflect its client's past, and the past of all that it shows.
func (h *history) checkCausal(found findings) {
	k := causality{history: h, fragile: map[int]*set{}, past: make([]set, len(h.writes)), byKey: map[string][]*write{}, byValue: map[string]*write{}, takes: map[string][]*write{}}
	type event struct {
		at moment
		do func()
	}
	var events []event
	seen := map[int]*set{}
	pastOf := func(client int) *set {
		if seen[client] == nil || client == 0 {
			seen[client] = &set{}
		}
		return seen[client]
	}
	for _, w := range h.writes {
		k.learn(w)
		client := slices.MaxFunc(w.tries, func(a, b *call) int { return cmp.Compare(a.Client, b.Client) }).Client
		events = append(events, event{w.Start, func() { k.past[w.index] = slices.Clone(*pastOf(client)) }})
		for _, c := range w.tries {
			if c.ok() {
				events = append(events, event{c.End, func() { k.see(c.Client, pastOf(c.Client), w) }})
			}
		}
	}
	for _, c := range h.calls {
		if c.Code == "session_lost" {
			events = append(events, event{c.End, func() { k.loseSession(c, found) }})
		}
	}
	var finals []*call
	for _, read := range h.reads {
		events = append(events, event{read.End, func() { k.checkRead(read, pastOf(read.Client), found) }})
		if read.Final {
			finals = append(finals, read)
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		e.do()
	}
	k.checkFinals(finals, found)
}

func (k *causality) learn(w *write) {
	if w.Method == "take" {
		k.takes[w.Argument.Key] = append(k.takes[w.Argument.Key], w)
	} else if w.Method != "add" {
		k.byKey[w.Argument.Key] = append(k.byKey[w.Argument.Key], w)
	}
	if isPut(w) {
		k.byValue[strconv.Itoa(w.Write)] = w
	}
	for _, f := range k.faults {
		held := func(c *call) bool { return heldBy(c, f) }
		if w.portable() && f.losesDisk() && w.saved > f.From && slices.ContainsFunc(w.tries, held) {
			k.excused.add(w.index)
		}
	}
}

// heldBy reports whether a try may have run at a fault's node before the fault.
func heldBy(c *call, f fault) bool {
	return c.Start < f.From && c.Applied != "no" && (c.Node == f.Nodes[0] || !c.ok() && c.Entry == f.Nodes[0])
}

func isPut(w *write) bool { return w.Method == "put" || w.Method == "update" }

// mayHaveEnded reports whether a read came late enough to miss the position that a write gave.
func mayHaveEnded(w *write, read *call) bool {
	return w != nil && w.Method == "update" && w.Start+presenceLasts < read.End
}

func (f fault) losesDisk() bool { return f.Kind == "wipe" || f.Kind == "restore" || f.Kind == "damage" }

func (k *causality) fragileOf(client int) *set {
	if k.fragile[client] == nil || client == 0 {
		k.fragile[client] = &set{}
	}
	return k.fragile[client]
}

func (k *causality) loseSession(c *call, found findings) {
	delete(k.fragile, c.Client)
	explains := func(f fault) bool {
		unsaved := func(try *call) bool {
			return try.portable() && heldBy(try, f) && (try.Saved != "yes" || try.End > f.From)
		}
		return f.losesDisk() && f.From < c.End && slices.ContainsFunc(k.calls, unsaved)
	}
	if !slices.ContainsFunc(k.faults, explains) {
		found.add(validRequest, "%v, though no lost disk held a write of the group alone", c)
	}
}

func (k *causality) see(client int, past *set, w *write) {
	if k.excused.has(w.index) {
		k.fragileOf(client).add(w.index)
	} else {
		past.add(w.index)
	}
	past.addAll(k.past[w.index])
}

func (k *causality) checkRead(read *call, past *set, found findings) {
	shown := k.marks(read, found)
	for _, w := range k.writes {
		if shown.has(w.index) && !past.has(w.index) {
			k.see(read.Client, past, w)
		}
	}
	for key, value := range read.Result.Values {
		if w := k.byValue[value]; w == nil || w.Argument.Key != key || w.possible > read.End {
			found.add(notApplied, "%v shows %s = %s", read, key, value)
		} else {
			k.see(read.Client, past, w)
		}
	}
	due := slices.Clone(*past)
	due.addAll(*k.fragileOf(read.Client))
	k.require(read, shown, due, causalOrder, found)
}

// require reports each of the due writes that a read does not reflect.
func (k *causality) require(read *call, shown, due set, p promise, found findings) {
	for _, w := range k.writes {
		if w.Method == "add" {
			k.requireMark(read, w, shown, due, p, found)
		}
	}
	for key, writes := range k.byKey {
		var replaced set
		var latest *write
		stamp := "" // the highest that is due
		for _, w := range writes {
			if due.has(w.index) {
				replaced.addAll(k.past[w.index])
				if latest = w; w.portable() {
					stamp = max(stamp, w.ID)
				}
			}
		}
		value, present := read.Result.Values[key]
		explains := func(w *write) bool {
			outstamped, gone := w.portable() && w.ID < stamp, !isPut(w) || mayHaveEnded(w, read)
			return !replaced.has(w.index) && !outstamped && w.possible < read.End && (present && w == k.byValue[value] || !present && gone)
		}
		if latest != nil && !slices.ContainsFunc(writes, explains) {
			found.add(p, "%v shows %s = %q, which was replaced; the latest due is %v", read, key, value, latest.tries)
		}
	}
}

func (k *causality) checkFinals(finals []*call, found findings) {
	if len(finals) == 0 {
		return
	}
	differs := func(a *call) bool {
		return slices.ContainsFunc(finals, func(b *call) bool { return !reflect.DeepEqual(k.lasting(a, b), k.lasting(b, a)) })
	}
	if slices.ContainsFunc(finals, differs) {
		found.add(converges, "the nodes differ on %s", finals[0].Group)
	}
	var due set
	for _, w := range k.writes {
		if w.saved != never || w.ack != nil && !k.excused.has(w.index) {
			due.add(w.index)
		}
	}
	k.require(finals[0], k.marks(finals[0], findings{}), due, converges, found)
}

// lasting gives a read's result without the keys that may have ended before another read, which lacks them.
func (k *causality) lasting(read, other *call) result {
	r := read.Result
	r.Values = maps.Clone(r.Values)
	maps.DeleteFunc(r.Values, func(key, value string) bool {
		_, present := other.Result.Values[key]
		return !present && mayHaveEnded(k.byValue[value], other)
	})
	return r
}
