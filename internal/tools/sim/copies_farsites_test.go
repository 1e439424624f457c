package sim

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// openFar makes some sites of a group far, and has each answer a write early.
func (s *stage) openFar(g call.Group, sites ...*machine) {
	s.unmarked = false
	s.slowRadio()
	s.pass(5 * time.Second)
	for _, m := range sites {
		s.await(progressWithin, func() string {
			if s.callAt(m, invoking(g, "jot", `{"key":"jotted"}`, "")).Node != m.Name {
				return "no write is answered early at " + m.Name
			}
			return ""
		})
	}
	s.pass(time.Second)
}

// farAt is asideAt with far sites.
func (s *stage) farAt(sites ...*machine) aside {
	g := s.asideAt(sites...)
	s.openFar(g.Group, sites...)
	return g
}

// early makes a write's first attempt, which its entry must answer by itself.
func (g aside) early(session string, at *machine, method, argument, id string) call.Reply {
	req := invoking(g.Group, method, argument, id)
	req.Session, req.FreshID = session, true
	reply := g.callAt(at, req)
	if reply.Saved != call.SavedYes || reply.Node != at.Name {
		g.failf("%s at %s gives %v from %q, saved=%d", method, at.Name, reply.Err, reply.Node, reply.Saved)
	}
	return reply
}

func (g aside) addEarly(at *machine) { g.early("", at, "bump", `{"key":"n","n":1}`, "") }

// delayPushes keeps a site's calls from the owner for less time than it takes to lose that.
func (s *stage) delayPushes(m *machine) { s.after(600*ms, s.hold(m, anyone, wire.Call)) }

// carefulFarAt is farAt for a function without local writes.
func (s *stage) carefulFarAt(sites ...*machine) aside {
	s.beCareful()
	return s.farAt(sites...)
}

// These stories hold whether or not a caller's ID is answered early.
func init() {
	for _, s := range allStories() {
		switch s.name {
		case "another call comes under a used ID to a far site", "new calls follow a deploy while a far site is out", "a far site hears of a deploy before the owner",
			"an ID that no lease covers comes to a far site in a cut, and is repeated after a deploy":
			copiesStories.tell(story{s.name + ", after the upgrade", causal, s.play, nil})
		}
	}
}

// The rules have the numbers of docs/protocol.md.
var _ = copiesStories.tell(
	// 5
	story{"another call comes under a used ID to a far site", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.mustWork(g.callWith("", s.owner, "put", putCause, idOf("used")).Err)
		s.mustGet(call.Conflict, g.callWith("", s.c, "put", putEffect, idOf("used")))
	}, []string{"a used ID is answered early"}},

	// 6
	story{"a write that reads comes to a far site whose copy is behind", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		g.add(s.owner)
		if reply := g.callWith("", s.c, "add", `{"key":"n","n":1}`, ""); !bytes.Contains(reply.Result, []byte(`"count":3`)) {
			s.failf("the third add gives %s, %v", reply.Result, reply.Err)
		}
	}, []string{"a run that has read is answered early"}},

	// 7
	story{"a client writes at one far site, and then at another", causal, func(s *stage) {
		g := s.carefulFarAt(s.c, s.d)
		s.delayPushes(s.c)
		cause := g.early("", s.c, "put", putCause, "")
		s.mustWork(g.callWith(cause.Session, s.d, "put", putEffect, "").Err)
		s.pass(50 * ms)
		if err := g.lacksCause(s.owner); err != nil {
			s.failf("%v", err)
		}
	}, []string{"an early write passes its causes"}},

	// 8
	story{"a repeat overtakes an early write that has overwritten another", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		r := &onlooker{aside: g, entry: s.c}
		r.read()
		s.delayPushes(s.c)
		g.early("", s.c, "put", putting("k", "bob"), idOf("bob"))
		r.read()
		g.early("", s.c, "put", annsPut, idOf("ann"))
		r.read()
		g.putAs("ann", s.a)
		s.pass(5 * time.Second)
		if r.read(); r.wentBack() != nil {
			s.failf("%v", r.wentBack())
		}
	}, []string{"an early write is shown"}},

	story{"a client reads its own early write", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.delayPushes(s.c)
		g.mustShow(g.early("", s.c, "put", putCause, "").Session, s.c, "cause", "x")
	}, []string{"a read takes its own early write for committed"}},

	story{"a caller with no token reads its own early write", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.delayPushes(s.c)
		g.early("", s.c, "put", putCause, "")
		g.mustShow("", s.c, "cause", "x")
	}, []string{"a read with no token passes an early write"}},

	// 9
	story{"a caller with no token overwrites its early write, whose push is lost", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		speak := s.drop(s.c, anyone, wire.Call)
		g.early("", s.c, "put", putting("k", "first"), "")
		speak()
		s.mustWork(g.callWith("", s.c, "put", putting("k", "second"), idOf("used")).Err)
		s.pass(5 * time.Second)
		g.mustShow("", s.owner, "k", "second")
	}, []string{"a forwarded call passes its site's writes"}},

	// 10
	story{"an early write is repeated at the owner, and overwritten there, before it arrives", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.delayPushes(s.c)
		g.early("", s.c, "put", annsPut, idOf("ann"))
		g.putAs("ann", s.owner)
		g.putAs("bob", s.owner)
		s.pass(5 * time.Second)
		g.mustShow("", s.c, "k", "bob")
	}, []string{"merge counts a repeat twice"}},

	// 11
	story{"a far site that has lost the owner, but not its buddy, is written", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.isolate(s.c, s.d)
		g.early("", s.c, "put", putCause, "")
		s.pass(2 * time.Second)
		s.mustGet(call.NoQuorum, g.callWith("", s.c, "put", putEffect, ""))
	}, []string{"a site answers early in a cut"}},

	story{"a far site is cut off with one early write over another, and the later is repeated", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		back := s.isolate(s.c, s.d)
		bob := g.early("", s.c, "put", putting("k", "bob"), idOf("bob"))
		g.early("", s.c, "put", annsPut, idOf("ann"))
		r := &onlooker{aside: g, entry: s.c, session: bob.Session, saw: []string{"bob"}}
		r.read()
		g.putAs("ann", s.owner)
		back()
		s.pass(5 * time.Second)
		if r.read(); r.wentBack() != nil {
			s.failf("%v", r.wentBack())
		}
	}, []string{"a cut-off site shows one early write over another"}},

	story{"a far site hears that its write has committed, and is cut off before its copy shows that", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.drop(anyone, s.c, wire.Update)
		s.drop(s.owner, s.c)
		wrote := g.early("", s.c, "put", putCause, "")
		s.pass(time.Second)
		s.isolate(s.c)
		s.pass(2 * time.Second)
		g.mustShow(wrote.Session, s.c, "cause", "x")
	}, []string{"site drops a write before its copy shows it"}},

	// 12
	story{"a far site goes out long after its last write", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		for range 30 {
			g.callWith("", s.c, "dump", `{}`, "")
			s.pass(time.Second)
		}
		s.isolate(s.c, s.d)
		s.mustWork(g.delete())
	}, []string{"an idle stream stays open"}},

	story{"a site restarts with a stream that it no longer needs, is only read, and goes out", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.restart(s.c)
		for range 20 {
			g.callWith("", s.c, "dump", `{}`, "")
			s.pass(time.Second)
		}
		s.isolate(s.c, s.d)
		s.mustWork(g.delete())
	}, nil},
)
