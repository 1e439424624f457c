package copies

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// mustShow demands that a read in a session finds a key's value, and gives its reply.
func mustShow(g stage.Aside, session string, at *sim.Machine, key, value string) call.Reply {
	reply := g.CallWith(session, at, "get", `{"key":"`+key+`"}`, "")
	if !bytes.Contains(reply.Result, []byte(`"value":"`+value+`"`)) {
		g.Failf("a read of %s at %s gives %s, %v, and not %q", key, at.Name, reply.Result, reply.Err, value)
	}
	return reply
}

func mustLack(g stage.Aside, session string, at *sim.Machine, key string) {
	if reply := g.CallWith(session, at, "get", `{"key":"`+key+`"}`, ""); !bytes.Contains(reply.Result, []byte(`"value":null`)) {
		g.Failf("a read of %s at %s gives %s, %v", key, at.Name, reply.Result, reply.Err)
	}
}

// The rules have the numbers of docs/internals/protocol.md.
var _ = Stories.Tell(
	// 1
	stage.Story{Name: "another call comes under a used ID, and a write is repeated, at two sites in reach", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C, s.D)
		s.MustWork(g.CallWith("", s.D, "put", putCause, "used").Err)
		s.MustGet(call.Conflict, g.CallWith("", s.C, "put", putEffect, "used"))
		first := g.CallWith("", s.C, "take", `{"key":"n"}`, "take")
		g.Add(s.D)
		g.Add(s.D)
		if again := g.CallWith("", s.D, "take", `{"key":"n"}`, "take"); first.Saved != call.SavedYes || !bytes.Equal(first.Result, again.Result) {
			s.Failf("a take gives %s, saved=%d, and its repeat %s", first.Result, first.Saved, again.Result)
		}
	}},

	stage.Story{Name: "a site goes out, and holds nothing up", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.MustWork(g.CallWith("", s.C, "put", putCause, "").Err)
		s.Isolate(s.C, s.D)
		s.MustWork(g.Restore(g.Export()))
		s.DeployExport("mended kv")
		g.MustRun(s.Owner, "plus", `{"key":"n","n":1}`, 2, nil)
		s.MustWork(g.Delete())
	}},

	// 2
	stage.Story{Name: "a client reads at a site that has yet to hear of its write", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C, s.D)
		mustShow(g, g.CallWith("", s.C, "put", putCause, "").Session, s.D, "cause", "x")
	}, Catches: []string{"site ignores the token"}},

	// 3
	stage.Story{Name: "a site is cut off just after it has passed on a write's answer", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Drop(s.C, stage.Anyone, wire.Answer) // so that the cut comes before any fetch
		wrote := sim.Outcome(s.World, func(then func(call.Reply)) {
			s.C.Process.Post(func() {
				s.C.Process.Node.Call(stage.Invoking(g.Group, "put", putCause, ""), func(reply call.Reply) {
					s.Isolate(s.C)
					then(reply)
				})
			})
		})
		mustShow(g, wrote.Session, s.C, "cause", "x")
	}, Catches: []string{"an answer outruns its site's copy"}},

	stage.Story{Name: "a write takes a short cut, and its site hears no more of the owner", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Drop(g.Abroad(), s.C, wire.Answer, wire.Update)
		wrote := g.CallWith("", s.C, "put", putCause, "")
		s.Isolate(s.C)
		if wrote.Path&call.Retried != 0 {
			s.Failf("the write has taken no short cut")
		}
		mustShow(g, wrote.Session, s.C, "cause", "x")
	}, Catches: []string{"an offer outruns its site's copy"}},

	stage.Story{Name: "a write is offered to its site, and never commits", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		owner := g.Abroad()
		s.Drop(owner, stage.Anyone, wire.Update)
		s.Send(s.C, stage.Invoking(g.Group, "put", putCause, ""), func(call.Reply) {})
		s.Pass(60 * ms)
		mustLack(g, "", s.C, "cause")
	}, Catches: []string{"a copy takes an offered update before its votes"}},

	stage.Story{Name: "a caller with no token writes and reads at a site that gets no updates", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Drop(s.Owner, s.C)
		s.MustWork(g.CallWith("", s.C, "put", putCause, "").Err)
		mustShow(g, "", s.C, "cause", "x")
	}, Catches: []string{"a site forgets what it has passed on"}},

	stage.Story{Name: "a causal group is moved, imported and deleted, and its site is read after each", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		archive := g.Export()
		s.Voter(&sim.TrackedGroup{Group: g.Group}, s.A, s.Owner, s.B)
		s.Pass(300 * ms)
		s.MustWork(g.CallWith("", s.A, "put", putCause, "").Err)
		s.Pass(600 * ms)
		mustShow(g, "", s.C, "cause", "x")
		s.MustWork(g.Restore(archive))
		s.Pass(150 * ms)
		mustLack(g, "", s.C, "cause")
		s.MustWork(g.Delete())
		s.Pass(25 * ms)
		s.MustGet(call.NotFound, g.CallWith("", s.C, "dump", `{}`, ""))
	}, Catches: []string{"sites aren't told of a move or a delete"}},

	// 4
	stage.Story{Name: "a causal write rides on its takeover", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt()
		s.Drop(s.A, stage.Anyone, wire.Update) // so only a write within the prepare can commit
		s.CutFromOwner()
		write := stage.Invoking(g.Group, "put", putCause, "")
		write.Timeout = 100 * ms
		s.MustWork(s.CallAt(s.A, write).Err)
	}, Catches: []string{"no causal call rides a bid"}},

	stage.Story{Name: "a write comes with a takeover and a migration, while a site is out", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Isolate(s.C)
		s.DeployExport("mended kv")
		s.A.Process.Post(func() { s.A.Process.Node.Approach(s.G.Group, "", call.Caller{}) })
		s.Pass(time.Second)
		s.CutFromOwner()
		write := stage.Invoking(g.Group, "add", `{"key":"n","n":1}`, "")
		write.Timeout = time.Second
		s.MustWork(s.CallAt(s.A, write).Err)
		s.Heal()
		g.MustCount(2)
	}},
)
