package sim

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

// unrecorded makes one attempt that the checker doesn't hear of. It gives the reply's code.
func (s *stage) unrecorded(entry *machine, g call.Group, method string, arg argument, id string, order call.Order) call.Code {
	reply := s.callAt(entry, call.Request{Group: g, Method: method, Argument: encode(arg), ID: id, Order: order})
	if reply.Err != nil {
		return reply.Err.Code
	}
	return ""
}

// refuseElsewhere has a spend accepted at a site that is cut off, and refused where the client goes next, since another has taken the gem.
// The client's next write is a grant, which must not show before the spend does.
func refuseElsewhere(s *stage, next *machine, cutOff bool) {
	g, gem := call.Group{Function: "inventory", Name: "apart"}, argument{Item: "gem", N: 1}
	s.addNamed(g, call.Causal)
	s.groups, s.records = s.groups[:len(s.groups)-1], s.records[:len(s.records)-1]
	gems := func(at *machine) int64 {
		var result struct{ Items map[string]int64 }
		_ = json.Unmarshal(s.callAt(at, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Result, &result)
		return result.Items["gem"]
	}
	s.write(g, "grant", gem)
	s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.b.Name, done) })
	for range 20 {
		gems(s.c)
		gems(next)
		s.pass(100 * ms)
	}
	spend, grant, back := s.newID(), s.newID(), func() {}
	if cutOff {
		back = s.isolate(s.c)
		s.pass(time.Second)
		s.unrecorded(s.c, g, "spend", gem, spend, call.Order{Nonce: 1})
	}
	if code := s.unrecorded(next, g, "spend", gem, s.newID(), call.Order{}); code != "" {
		s.failf("the other client's spend gets %s", code)
	}
	s.pass(time.Second)
	behind := call.Order{Nonce: 1, After: []call.Earlier{{ID: spend, Nonce: 1}}}
	s.unrecorded(next, g, "spend", gem, spend, call.Order{Nonce: 1, Firm: true})
	giveUp := func() call.Code {
		return s.unrecorded(next, g, "spend", gem, spend, call.Order{Nonce: 1, Firm: true, GivenUp: true})
	}
	if cutOff {
		if code := giveUp(); code != call.SessionBehind {
			s.failf("the spend is settled as %q, though a site may hold it", code)
		}
		if code := s.unrecorded(next, g, "grant", gem, grant, behind); code != call.OutOfTurn {
			s.failf("the next write gets %q, though a site may hold the spend", code)
		}
		back()
		s.pass(2 * time.Second)
	}
	if code := giveUp(); code != "" {
		s.failf("the spend can't be settled: %s", code)
	}
	want := int64(-1)
	if !cutOff { // it is called off, so a late attempt can't run although there is a gem again
		s.unrecorded(s.c, g, "grant", gem, grant, call.Order{Nonce: 1})
		s.unrecorded(s.c, g, "spend", gem, spend, call.Order{Nonce: 1})
		want = 1
	}
	if s.pass(3 * time.Second); gems(s.b) != want {
		s.failf("the group has %d gems, not %d", gems(s.b), want)
	}
}

var _ = movesStories.tell(

	story{"a causal write is given up at a cut-off site that refuses it", inventory, func(s *stage) {
		g := s.addGroup("inventory", call.Causal)
		s.do(s.c, &request{group: g, method: "list"})
		s.pass(time.Second)
		s.isolate(s.c)
		s.pass(2 * time.Second)
		if code := s.unrecorded(s.c, g.Group, "spend", argument{Item: "gem", N: 1}, s.newID(), call.Order{Nonce: 1, Firm: true, GivenUp: true}); code == call.FunctionError {
			s.failf("the site settles it, though another may have run it")
		}
	}, nil},

	story{"a causal write is refused and given up, and an attempt of it arrives late", inventory, func(s *stage) {
		refuseElsewhere(s, s.d, false)
	}, nil},

	story{"a call that its client takes for a read has become a write", strict, func(s *stage) {
		for _, level := range []call.Level{call.Strict, call.Causal} {
			s.g = s.addGroup("kv", level)
			s.useCopy(s.c)
			s.ordered(s.c, s.set("unordered"), call.Order{Read: true}, call.OutOfTurn)
		}
	}, []string{"write runs though its client takes it for a read"}},

	story{"a read under an ID that may have been used comes to an owner that is cut off", bounded, func(s *stage) {
		s.do(s.owner, s.dump())
		s.isolate(s.owner)
		read := s.dump()
		read.id = s.timedID(0)
		if reply := s.replyTo(s.owner, read); reply.Err == nil {
			s.failf("it is answered as %s, though a later owner may have run it as a write", reply.Result)
		}
	}, nil},
)

var inventory = groupKind{"inventory", call.Strict}
