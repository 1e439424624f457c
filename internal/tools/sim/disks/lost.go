package disks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// answer makes a call with a client's session, and gives its reply.
func answer(s *stage.Stage, c *sim.Client, entry *sim.Machine, r *sim.Request) call.Reply {
	return sim.Outcome(s.World, func(then func(call.Reply)) { c.Attempt(r, entry, 2*time.Second, then) })
}

var _ = Stories.Tell(

	stage.Story{Name: "a site is cut off, and its function has no local keys", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.OpenFar(s.G.Group, s.C)
		player := s.NewClient(s.C)
		s.As(player, s.C, stage.WithNoID(s.Put()))
		s.Pass(time.Second)
		s.Isolate(s.C)
		if reply := answer(s, player, s.C, stage.WithNoID(s.Put())); reply.Err == nil || !reply.Err.MaybeApplied {
			s.Failf("a write that the site had forwarded gets %v", reply.Err)
		}
		s.MustGet("", answer(s, player, s.C, s.Dump()))
		s.Pass(2 * time.Second)
		reply := answer(s, player, s.C, stage.WithNoID(s.Put()))
		if s.MustGet(call.NoQuorum, reply); reply.Err.MaybeApplied {
			s.Failf("a site that knows that it is cut off can't say that it applied nothing")
		}
	}},

	stage.Story{Name: "a group is restored behind two sessions", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := call.Group{Function: "kv", Name: "unrecorded"}
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Causal, done) })
		add := func(entry *sim.Machine, token string) call.Reply {
			return s.CallAt(entry, call.Request{Group: g, Method: "add", Argument: []byte(`{"key":"n","n":1}`), Session: token})
		}
		add(s.C, "")
		s.Pass(time.Second)
		before := add(s.C, "")
		var archive []byte
		s.Demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(g, func(data []byte, err *call.Error) { archive = data; done(err) })
		})
		after := add(sim.Pick(s.Rand, s.C, s.D), before.Session)
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g, archive, done) })
		s.Pass(time.Second)
		s.MustGet("", add(s.C, before.Session))
		lost := add(s.C, after.Session)
		s.MustGet(call.SessionLost, lost)
		s.MustGet("", add(s.D, lost.Session))
	}, Catches: []string{"a restore keeps every session"}},

	stage.Story{Name: "a copy is frozen, and then its date is set", Kind: stage.Bounded, Play: func(s *stage.Stage) { stage.ReadAfterFreeze(s, s.C, true, true) },
		Catches: []string{"a step of the date is no sign of a pause"}},
	stage.Story{Name: "a copy is frozen, and only its caller knows the time", Kind: stage.Bounded, Play: func(s *stage.Stage) { stage.ReadAfterFreeze(s, s.C, false, true) },
		Catches: []string{"a call's time is no sign of a pause"}},
	stage.Story{Name: "a copy is frozen, and nobody knows the time", Kind: stage.Bounded, Play: func(s *stage.Stage) { stage.ReadAfterFreeze(s, s.C, false, false) },
		Catches: []string{"a read with no time trusts the node's clock"}},
	stage.Story{Name: "an owner is frozen and deposed", Kind: stage.Bounded, Play: func(s *stage.Stage) { stage.ReadAfterFreeze(s, s.Owner, s.Chance(0.5), s.Chance(0.5)) }},

	stage.Story{Name: "a copy's clock is slewed as slow as Linux allows", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		manifest := sim.Functions["kv"].Manifest()
		manifest.Bound = 20 * time.Second // so long that a renewal's own slack is no margin
		s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("kv", function.Code{Module: "release1", Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.C.Crash()
		s.C.Rate = 0.89
		for i := range time.Duration(3000) { // a slew slows the date too
			s.After(i*10*ms, func() { s.C.Skew -= 1100 * time.Microsecond })
		}
		s.C.Start()
		s.Await(sim.ProgressWithin, s.Weakness)
		s.UseCopy(s.C)
		s.Isolate(s.C)
		s.Stranger().Must(s.Put(), s.Owner, sim.FailOverWithin)
		read := call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}"), Timeout: 50 * ms}
		reads := func() bool {
			read.Sent = s.C.Process.Wall() // its caller's clock is as slow
			return s.CallAt(s.C, read).Err == nil
		}
		for wrote := s.Now; reads(); s.Pass(50 * ms) {
			if s.Now > wrote+manifest.Bound {
				s.Failf("a read is older than its bound")
			}
		}
	}, Catches: []string{"no margin for a slewed clock"}},
)
