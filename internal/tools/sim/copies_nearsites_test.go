package sim

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

func putting(key, value string) string { return `{"key":"` + key + `","value":"` + value + `"}` }

// mustShow demands that a read in a session finds a key's value, and gives its reply.
func (g aside) mustShow(session string, at *machine, key, value string) call.Reply {
	reply := g.callWith(session, at, "get", `{"key":"`+key+`"}`, "")
	if !bytes.Contains(reply.Result, []byte(`"value":"`+value+`"`)) {
		g.failf("a read of %s at %s gives %s, %v, and not %q", key, at.Name, reply.Result, reply.Err, value)
	}
	return reply
}

func (g aside) mustLack(session string, at *machine, key string) {
	if reply := g.callWith(session, at, "get", `{"key":"`+key+`"}`, ""); !bytes.Contains(reply.Result, []byte(`"value":null`)) {
		g.failf("a read of %s at %s gives %s, %v", key, at.Name, reply.Result, reply.Err)
	}
}

// abroad moves the group to the regionals, from where an edge's call takes a short cut.
func (g aside) abroad() (owner *machine) {
	owner = g.byName["r1"]
	g.voter(&group{Group: g.Group}, owner, g.byName["r2"], g.b)
	g.pass(6 * time.Second)
	return owner
}

// The rules have the numbers of docs/protocol.md.
var _ = copiesStories.tell(
	// 1
	story{"another call comes under a used ID, and a write is repeated, at two sites in reach", causal, func(s *stage) {
		g := s.asideAt(s.c, s.d)
		s.mustWork(g.callWith("", s.d, "put", putCause, "used").Err)
		s.mustGet(call.Conflict, g.callWith("", s.c, "put", putEffect, "used"))
		first := g.callWith("", s.c, "take", `{"key":"n"}`, "take")
		g.add(s.d)
		g.add(s.d)
		if again := g.callWith("", s.d, "take", `{"key":"n"}`, "take"); first.Saved != call.SavedYes || !bytes.Equal(first.Result, again.Result) {
			s.failf("a take gives %s, saved=%d, and its repeat %s", first.Result, first.Saved, again.Result)
		}
	}, nil},

	story{"a site goes out, and holds nothing up", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.mustWork(g.callWith("", s.c, "put", putCause, "").Err)
		s.isolate(s.c, s.d)
		s.mustWork(g.restore(g.export()))
		s.deployExport("mended kv")
		g.mustRun(s.owner, "plus", `{"key":"n","n":1}`, 2, nil)
		s.mustWork(g.delete())
	}, nil},

	// 2
	story{"a client reads at a site that has yet to hear of its write", causal, func(s *stage) {
		g := s.asideAt(s.c, s.d)
		g.mustShow(g.callWith("", s.c, "put", putCause, "").Session, s.d, "cause", "x")
	}, []string{"site ignores the token"}},

	// 3
	story{"a site is cut off just after it has passed on a write's answer", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.drop(s.c, anyone, wire.Answer) // so that the cut comes before any fetch
		wrote := outcome(s.world, func(then func(call.Reply)) {
			s.c.process.post(func() {
				s.c.process.node.Call(invoking(g.Group, "put", putCause, ""), func(reply call.Reply) {
					s.isolate(s.c)
					then(reply)
				})
			})
		})
		g.mustShow(wrote.Session, s.c, "cause", "x")
	}, []string{"an answer outruns its site's copy"}},

	story{"a write takes a short cut, and its site hears no more of the owner", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.drop(g.abroad(), s.c, wire.Answer, wire.Update)
		wrote := g.callWith("", s.c, "put", putCause, "")
		s.isolate(s.c)
		if wrote.Path&call.Retried != 0 {
			s.failf("the write has taken no short cut")
		}
		g.mustShow(wrote.Session, s.c, "cause", "x")
	}, []string{"an offer outruns its site's copy"}},

	story{"a write is offered to its site, and never commits", causal, func(s *stage) {
		g := s.asideAt(s.c)
		owner := g.abroad()
		s.drop(owner, anyone, wire.Update)
		s.send(s.c, invoking(g.Group, "put", putCause, ""), func(call.Reply) {})
		s.pass(60 * ms)
		g.mustLack("", s.c, "cause")
	}, []string{"a copy takes an offered update before its votes"}},

	story{"a caller with no token writes and reads at a site that gets no updates", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.drop(s.owner, s.c)
		s.mustWork(g.callWith("", s.c, "put", putCause, "").Err)
		g.mustShow("", s.c, "cause", "x")
	}, []string{"a site forgets what it has passed on"}},

	story{"a causal group is moved, imported and deleted, and its site is read after each", causal, func(s *stage) {
		g := s.asideAt(s.c)
		archive := g.export()
		s.voter(&group{Group: g.Group}, s.a, s.owner, s.b)
		s.pass(300 * ms)
		s.mustWork(g.callWith("", s.a, "put", putCause, "").Err)
		s.pass(600 * ms)
		g.mustShow("", s.c, "cause", "x")
		s.mustWork(g.restore(archive))
		s.pass(150 * ms)
		g.mustLack("", s.c, "cause")
		s.mustWork(g.delete())
		s.pass(25 * ms)
		s.mustGet(call.NotFound, g.callWith("", s.c, "dump", `{}`, ""))
	}, []string{"sites aren't told of a move or a delete"}},

	// 4
	story{"a causal write rides on its takeover", causal, func(s *stage) {
		g := s.asideAt()
		s.drop(s.a, anyone, wire.Update) // so only a write within the prepare can commit
		s.cutFromOwner()
		write := invoking(g.Group, "put", putCause, "")
		write.Timeout = 100 * ms
		s.mustWork(s.callAt(s.a, write).Err)
	}, []string{"no causal call rides a bid"}},

	story{"a write comes with a takeover and a migration, while a site is out", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.isolate(s.c)
		s.deployExport("mended kv")
		s.a.process.post(func() { s.a.process.node.Approach(s.g.Group, "", call.Caller{}) })
		s.pass(time.Second)
		s.cutFromOwner()
		write := invoking(g.Group, "add", `{"key":"n","n":1}`, "")
		write.Timeout = time.Second
		s.mustWork(s.callAt(s.a, write).Err)
		s.heal()
		g.mustCount(2)
	}, nil},
)
