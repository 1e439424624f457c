package moves

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// refuseElsewhere has a spend accepted at a site that is cut off, and refused where the client goes next, since another has taken the gem.
// The client's next write is a grant, which must not show before the spend does.
func refuseElsewhere(s *stage.Stage, next *sim.Machine, cutOff bool) {
	g, gem := call.Group{Function: "inventory", Name: "apart"}, sim.Argument{Item: "gem", N: 1}
	s.AddNamed(g, call.Causal)
	s.Groups, s.Records = s.Groups[:len(s.Groups)-1], s.Records[:len(s.Records)-1]
	gems := func(at *sim.Machine) int64 {
		var result struct{ Items map[string]int64 }
		_ = json.Unmarshal(s.CallAt(at, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Result, &result)
		return result.Items["gem"]
	}
	s.Write(g, "grant", gem)
	s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.B.Name, done) })
	for range 20 {
		gems(s.C)
		gems(next)
		s.Pass(100 * ms)
	}
	spend, grant, back := s.NewID(), s.NewID(), func() {}
	if cutOff {
		back = s.Isolate(s.C)
		s.Pass(time.Second)
		s.Unrecorded(s.C, g, "spend", gem, spend, call.Order{Nonce: 1})
	}
	if code := s.Unrecorded(next, g, "spend", gem, s.NewID(), call.Order{}); code != "" {
		s.Failf("the other client's spend gets %s", code)
	}
	s.Pass(time.Second)
	behind := call.Order{Nonce: 1, After: []call.Earlier{{ID: spend, Nonce: 1}}}
	s.Unrecorded(next, g, "spend", gem, spend, call.Order{Nonce: 1, Firm: true})
	giveUp := func() call.Code {
		return s.Unrecorded(next, g, "spend", gem, spend, call.Order{Nonce: 1, Firm: true, GivenUp: true})
	}
	if cutOff {
		if code := giveUp(); code != call.SessionBehind {
			s.Failf("the spend is settled as %q, though a site may hold it", code)
		}
		if code := s.Unrecorded(next, g, "grant", gem, grant, behind); code != call.OutOfTurn {
			s.Failf("the next write gets %q, though a site may hold the spend", code)
		}
		back()
		s.Pass(2 * time.Second)
	}
	if code := giveUp(); code != "" {
		s.Failf("the spend can't be settled: %s", code)
	}
	want := int64(-1)
	if !cutOff { // it is called off, so a late attempt can't run although there is a gem again
		s.Unrecorded(s.C, g, "grant", gem, grant, call.Order{Nonce: 1})
		s.Unrecorded(s.C, g, "spend", gem, spend, call.Order{Nonce: 1})
		want = 1
	}
	if s.Pass(3 * time.Second); gems(s.B) != want {
		s.Failf("the group has %d gems, not %d", gems(s.B), want)
	}
}

var _ = Stories.Tell(

	stage.Story{Name: "a causal write is given up at a cut-off site that refuses it", Kind: inventory, Play: func(s *stage.Stage) {
		g := s.AddGroup("inventory", call.Causal)
		s.Do(s.C, &sim.Request{TrackedGroup: g, Method: "list"})
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.Pass(2 * time.Second)
		if code := s.Unrecorded(s.C, g.Group, "spend", sim.Argument{Item: "gem", N: 1}, s.NewID(), call.Order{Nonce: 1, Firm: true, GivenUp: true}); code == call.FunctionError {
			s.Failf("the site settles it, though another may have run it")
		}
	}},

	stage.Story{Name: "a causal write is refused and given up, and an attempt of it arrives late", Kind: inventory, Play: func(s *stage.Stage) {
		refuseElsewhere(s, s.D, false)
	}},

	stage.Story{Name: "a call that its client takes for a read has become a write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, level := range []call.Level{call.Strict, call.Causal} {
			s.G = s.AddGroup("kv", level)
			s.UseCopy(s.C)
			s.Ordered(s.C, s.Set("unordered"), call.Order{Read: true}, call.OutOfTurn)
		}
	}, Catches: []string{"write runs though its client takes it for a read"}},

	stage.Story{Name: "a read under an ID that may have been used comes to an owner that is cut off", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Dump())
		s.Isolate(s.Owner)
		read := s.Dump()
		read.ID = s.TimedID(0)
		if reply := s.ReplyTo(s.Owner, read); reply.Err == nil {
			s.Failf("it is answered as %s, though a later owner may have run it as a write", reply.Result)
		}
	}},
)

var inventory = sim.GroupKind{Function: "inventory", Level: call.Strict}
