package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// event is an answer, placed in time. It took effect at one instant from call to ret.
type event struct {
	*request
	op        *history.Op
	shown     outcome // except of a getAll, whose outcome is too large to keep
	call, ret history.Time
	ranked    bool // its place among the other ranked events is known
	rank      int64
}

// changes reports whether the event was a write that ran to its end.
func (e *event) changes() bool { return e.writes() && e.op.Code == "" }

// ordered holds a strict or bounded group to its promises.
//
// A bounded read is a linearizable read that may take effect up to the bound before it began.
// Versions put the answers in order, so only what has none is left to search for.
func (g *group) ordered(ctx context.Context, requests []*request) *Finding {
	ranked, floating, found := g.events(requests)
	if found == nil && g.Level == call.Strict {
		found = g.epochs(slices.Concat(ranked, floating))
	}
	if found == nil {
		found = g.narrow(ranked)
	}
	if found != nil {
		return found
	}

	keys := map[key]*keyHistory{}
	unjudged := map[key]bool{} // the search for unknown writes knows only sums
	for _, r := range requests {
		if r.verb == unmodelled || r.verb == getAll {
			continue
		}
		if keys[r.key] == nil {
			keys[r.key] = &keyHistory{key: r.key, initial: g.initial[r.key]}
			if g.sample.lasts > 0 && g.initial[r.key].set {
				keys[r.key].unknown.add(action{verb: put, key: r.key}, math.MinInt64)
			}
		}
		if g.sample.lasts > 0 && r.new.set && r.fate != rejected {
			keys[r.key].unknown.add(action{verb: put, key: r.key}, r.start+g.sample.lasts)
		}
		if r.fate == unknown && r.verb == take {
			unjudged[r.key] = true
		} else if r.fate == unknown {
			keys[r.key].unknown.add(r.action, r.start-g.clockError)
		}
	}
	for _, e := range slices.Concat(ranked, floating) {
		switch e.verb {
		case unmodelled:
		case getAll:
			_, found := eachSeen(g, e.request, keys, func(_ key, h *keyHistory, seen cell) {
				h.add(step{event: e, verb: get, seen: seen})
			})
			if found != nil {
				return found
			}
		default:
			keys[e.key].add(step{event: e, verb: e.verb, seen: e.shown.seen})
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(keys), compareKeys) {
		if unjudged[k] {
			g.loose = true
			continue
		}
		switch keys[k].linearize(ctx, g.room) {
		case unsettled:
			return undecided(ctx)
		case loosely:
			g.loose = true
		case broken:
			culprit := keys[k].firstUnreached()
			detail := fmt.Sprintf("no order of the calls on %q gives this answer", k.name)
			if culprit.verb == get {
				detail = "no order of the calls lets this read see " + k.show(culprit.seen)
			}
			return violation(g.ruleFor(culprit.event, Linearizable), detail, culprit.op)
		}
	}
	return nil
}

func compareKeys(a, b key) int {
	if a.name == b.name && a.counter != b.counter {
		if a.counter {
			return 1
		}
		return -1
	}
	return strings.Compare(a.name, b.name)
}

// ruleFor names the promise that a wrong answer breaks.
func (g *group) ruleFor(e *event, otherwise Rule) Rule {
	switch {
	case e.op.Final:
		return Durable
	case g.Level == call.Bounded && !e.writes():
		return Fresh
	}
	return otherwise
}

// events gives the answers whose order is known, in that order, and the rest.
func (g *group) events(requests []*request) (ranked, floating []*event, found *Finding) {
	// Without versions, a lone counter that only rises puts its own values in order.
	rises := !slices.ContainsFunc(requests, func(r *request) bool {
		return !r.key.counter || r.key != requests[0].key || r.writes() && r.n <= 0 || r.answer != nil && r.answer.Version > 0
	})
	for _, r := range requests {
		for _, op := range r.attempts {
			if r.refusal(op) {
				floating = append(floating, &event{request: r, op: op, shown: outcome{refused: true}, call: op.Start - g.clockError, ret: op.End + g.clockError})
			}
		}
		// An unmodelled call may be a repeat, whose version is an old one.
		if r.fate != done || r.verb == unmodelled && r.answer.ID != "" {
			continue
		}
		e := &event{request: r, op: r.answer, call: r.start - g.clockError, ret: r.answer.End + g.clockError}
		if r.verb != getAll {
			var err error
			if e.shown, err = r.outcome(e.op.Result); err != nil {
				return nil, nil, malformed(e.op, err)
			}
		}
		if r.verb == take { // in one order, it is an add that leaves nothing
			r.n, e.shown.seen = -e.shown.seen.n, cell{}
		}
		if g.Level == call.Bounded && !r.writes() {
			e.call -= history.Time(g.Bound)
		}
		if e.ranked, e.rank = e.op.Version > 0, int64(e.op.Version); rises {
			e.ranked, e.rank = true, e.shown.seen.n
		}
		if e.ranked {
			ranked = append(ranked, e)
		} else {
			floating = append(floating, e)
		}
	}
	place := func(e *event) history.Time {
		if e.changes() {
			return math.MinInt64
		}
		return e.call
	}
	slices.SortStableFunc(ranked, func(a, b *event) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(place(a), place(b))) })
	return ranked, floating, nil
}

// narrow checks that the ranks agree with real time, and shrinks each event's interval to what its neighbours allow.
func (g *group) narrow(ranked []*event) *Finding {
	var first *event // to return, of those with a later place
	for i, e := range slices.Backward(ranked) {
		if i > 0 && e.changes() && ranked[i-1].rank == e.rank {
			return violation(NeverFalls, "two writes gave the group the same version", ranked[i-1].op, e.op)
		}
		switch {
		case first == nil || e.ret < first.ret:
			first = e
		case e.call <= first.ret:
			e.ret = first.ret
		default:
			return violation(g.ruleFor(e, NeverFalls), "the first call's answer rules out the older state that the second then met", first.op, e.op)
		}
	}
	for i := 1; i < len(ranked); i++ {
		ranked[i].call = max(ranked[i].call, ranked[i-1].call)
	}
	return nil
}

// epochs checks that each epoch had one owner, which answered nothing that began after a later epoch had answered.
func (g *group) epochs(events []*event) *Finding {
	owners := map[uint64]*history.Op{}
	for _, op := range g.ops {
		if op.Code != "" || op.Epoch == 0 {
			continue
		}
		if owners[op.Epoch] == nil {
			owners[op.Epoch] = op
		} else if owners[op.Epoch].Node != op.Node {
			return violation(OneOwner, fmt.Sprintf("two nodes ran calls in epoch %d", op.Epoch), owners[op.Epoch], op)
		}
	}
	events = slices.DeleteFunc(events, func(e *event) bool { return e.op.Epoch == 0 })
	slices.SortStableFunc(events, func(a, b *event) int { return cmp.Or(cmp.Compare(b.op.Epoch, a.op.Epoch), cmp.Compare(b.call, a.call)) })
	var first *event
	for _, e := range events {
		if first != nil && first.ret < e.call {
			return violation(OneOwner, "the second call began after the first had ended, and ran in an earlier epoch", first.op, e.op)
		}
		if first == nil || e.ret < first.ret {
			first = e
		}
	}
	return nil
}
