package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

var _ = outboxStories.tell(
	story{"a strict write overtakes the one before it", strict, overtake, []string{"write overtakes an earlier one"}},
	story{"a bounded write overtakes the one before it", groupKind{"kv", call.Bounded}, overtake, nil},
	story{"a causal write overtakes the one before it", causal, overtake, nil},
	story{"a strict write that was given up arrives after the next", strict, straggle, []string{"fenced write runs"}},
	story{"a causal write that was given up arrives after the next", causal, straggle, nil},
	story{"a refused write comes again when it would succeed", groupKind{"inventory", call.Strict}, func(s *stage) {
		item := func(method string) *request {
			return &request{group: s.g, id: s.newID(), method: method, arg: argument{Item: "gem", N: 1, Tag: s.unique()}}
		}
		spend, grant := item("spend"), item("grant")
		s.ordered(s.c, spend, call.Order{Nonce: 1, Firm: true}, call.FunctionError)
		s.ordered(s.c, grant, behind(spend), "")
		s.settleOn(s.a, s.owner, s.b)
		s.ordered(s.d, spend, call.Order{Nonce: 1}, call.FunctionError)
		s.ordered(s.d, spend, call.Order{Nonce: 2}, "") // a 422 leaves its request ID free
	}, nil},
)

func overtake(s *stage) {
	s.useCopy(s.c)
	first, second := s.set("first"), s.set("second")
	for _, entry := range []*machine{s.owner, s.c} {
		s.ordered(entry, second, behind(first), call.OutOfTurn)
	}
	s.ordered(s.c, first, call.Order{Nonce: 1}, "")
	s.settleOn(s.a, s.owner, s.b)
	s.ordered(s.c, second, behind(first), "")
	s.mustEndOn("second")
}

func straggle(s *stage) {
	s.useCopy(s.c)
	s.useCopy(s.d)
	first, second := s.set("first"), s.set("second")
	s.ordered(s.c, first, call.Order{Nonce: 1, Firm: true, GivenUp: true}, "")
	s.ordered(s.c, second, behind(first), "")
	s.settleOn(s.a, s.owner, s.b)
	s.ordered(s.d, first, call.Order{Nonce: 1}, call.Timeout)
	s.mustEndOn("second")
}

func (s *stage) set(value string) *request {
	return &request{group: s.g, id: s.newID(), method: "put", arg: argument{Key: "position", Value: &value, Tag: s.unique()}}
}

func behind(r *request) call.Order {
	return call.Order{Nonce: 1, After: []call.Earlier{{ID: r.id, Nonce: 1}}}
}

// ordered makes one attempt with a place in its client's order, and demands that it ends with the code.
func (s *stage) ordered(entry *machine, r *request, order call.Order, want call.Code) {
	req := call.Request{Group: r.Group, Method: r.method, Argument: encode(r.arg), ID: r.id, Order: order, Timeout: 3 * time.Second}
	op := &history.Op{Group: r.String(), ID: r.id, Method: r.method, Argument: req.Argument, Start: history.Time(s.now) + 1, Entry: entry.Name}
	reply := outcome(s.world, func(then func(call.Reply)) { s.send(entry, req, then) })
	op.End = history.Time(s.now)
	if op.SetReply(reply); op.Code != want {
		s.failf("%s %s at %s with %+v ended with %v, not with %q", r.method, req.Argument, entry.Name, order, reply.Err, want)
	}
	// What a fence answers says nothing of the group as it is now.
	if reply.Saved != 0 || want == call.OutOfTurn {
		s.records = append(s.records, history.Record{Op: op})
	}
}

func (s *stage) mustEndOn(value string) {
	s.pass(3 * time.Second)
	s.await(progressWithin, func() string { // a causal site may be behind
		reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.dump(), s.b, time.Second, then) })
		if !strings.Contains(string(reply.Result), `"position":"`+value+`"`) {
			return "the group ends on " + string(reply.Result) + ", not on " + value
		}
		return ""
	})
}
