package outbox

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a strict write overtakes the one before it", Kind: stage.Strict, Play: overtake, Catches: []string{"write overtakes an earlier one"}},
	stage.Story{Name: "a bounded write overtakes the one before it", Kind: sim.GroupKind{Function: "kv", Level: call.Bounded}, Play: overtake},
	stage.Story{Name: "a causal write overtakes the one before it", Kind: stage.Causal, Play: overtake},
	stage.Story{Name: "a strict write that was given up arrives after the next", Kind: stage.Strict, Play: straggle, Catches: []string{"fenced write runs"}},
	stage.Story{Name: "a causal write that was given up arrives after the next", Kind: stage.Causal, Play: straggle},
	stage.Story{Name: "a refused write comes again when it would succeed", Kind: sim.GroupKind{Function: "inventory", Level: call.Strict}, Play: func(s *stage.Stage) {
		item := func(method string) *sim.Request {
			return &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: method, Arg: sim.Argument{Item: "gem", N: 1, Tag: s.Unique()}}
		}
		spend, grant := item("spend"), item("grant")
		s.Ordered(s.C, spend, call.Order{Nonce: 1, Firm: true}, call.FunctionError)
		s.Ordered(s.C, grant, behind(spend), "")
		s.SettleOn(s.A, s.Owner, s.B)
		s.Ordered(s.D, spend, call.Order{Nonce: 1}, call.FunctionError)
		s.Ordered(s.D, spend, call.Order{Nonce: 2}, "") // a 422 leaves its request ID free
	}},
)

func overtake(s *stage.Stage) {
	s.UseCopy(s.C)
	first, second := s.Set("first"), s.Set("second")
	for _, entry := range []*sim.Machine{s.Owner, s.C} {
		s.Ordered(entry, second, behind(first), call.OutOfTurn)
	}
	s.Ordered(s.C, first, call.Order{Nonce: 1}, "")
	s.SettleOn(s.A, s.Owner, s.B)
	s.Ordered(s.C, second, behind(first), "")
	mustEndOn(s, "second")
}

func straggle(s *stage.Stage) {
	s.UseCopy(s.C)
	s.UseCopy(s.D)
	first, second := s.Set("first"), s.Set("second")
	s.Ordered(s.C, first, call.Order{Nonce: 1, Firm: true, GivenUp: true}, "")
	s.Ordered(s.C, second, behind(first), "")
	s.SettleOn(s.A, s.Owner, s.B)
	s.Ordered(s.D, first, call.Order{Nonce: 1}, call.Timeout)
	mustEndOn(s, "second")
}

func behind(r *sim.Request) call.Order {
	return call.Order{Nonce: 1, After: []call.Earlier{{ID: r.ID, Nonce: 1}}}
}

func mustEndOn(s *stage.Stage, value string) {
	s.Pass(3 * time.Second)
	s.Await(sim.ProgressWithin, func() string { // a causal site may be behind
		reply := sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Attempt(s.Dump(), s.B, time.Second, then) })
		if !strings.Contains(string(reply.Result), `"position":"`+value+`"`) {
			return "the group ends on " + string(reply.Result) + ", not on " + value
		}
		return ""
	})
}
