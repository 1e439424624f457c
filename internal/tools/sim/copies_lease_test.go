package sim

import (
	"bytes"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// The bump of "lavish kv" is blind too, but gives twice as much, and says so.
func init() {
	lavish := functions["kv"]
	lavish.methods = maps.Clone(lavish.methods)
	lavish.methods["bump"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Add, Key: "c/" + c.arg.Key, N: 2 * c.arg.N})
		return object{"doubled": true}
	}}
	functions["lavish kv"] = lavish

	spent := lavish
	spent.methods = maps.Clone(spent.methods)
	spent.methods["bump"] = method{false, func(*invocation) object { return object{"over": true} }}
	functions["spent kv"] = spent
}

const gift = `{"key":"gift","n":1}`

// lavishly deploys that code, with no migration and no local writes.
func lavishly(at *node.Node, done func(*call.Error)) {
	at.Deploy("kv", function.Code{Module: "lavish", Export: "lavish kv"}, functions["lavish kv"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
}

func (s *stage) deployLavishly() { s.mustWork(s.command(s.owner, lavishly)) }

// give is a first attempt, which may be answered early.
func (g aside) give(at *machine, id string) call.Reply {
	req := invoking(g.Group, "bump", gift, id)
	req.FreshID = true
	return g.callAt(at, req)
}

// mustAgree sends a gift again, and demands the first attempt's result, if that had one, or an unknown outcome.
func (g aside) mustAgree(at *machine, id string, first call.Reply) call.Reply {
	again := g.callWith("", at, "bump", gift, id)
	if first.Err == nil && (again.Err == nil && !bytes.Equal(again.Result, first.Result) || again.Err != nil && !again.Err.MaybeApplied) {
		g.failf("%s gave %s, and the repeat gives %s, %+v", first.Node, first.Result, again.Result, again.Err)
	}
	return again
}

func (g aside) mustDouble(reply call.Reply) {
	if !bytes.Contains(reply.Result, []byte("doubled")) {
		g.failf("a new call gives %s, %v", reply.Result, reply.Err)
	}
}

// Rule 15 of docs/protocol.md.
var _ = copiesStories.tell(
	story{"a far site answers early in a cut, and the repeat follows a deploy", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		back, id := s.isolate(s.c, s.d), s.timedID(0)
		first := g.early("", s.c, "bump", gift, id)
		s.deployLavishly()
		g.mustAgree(s.owner, id, first)
		back()
		s.pass(3 * time.Second)
		s.mustWork(g.mustAgree(s.a, id, first).Err)
		g.mustHaveCounts(`{"gift":1,"n":1}`)
	}, []string{"a repeat passes an early answer of earlier code"}},

	story{"such a repeat follows a deploy that makes its method a read", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		for range 20 {
			g.callWith("", s.a, "count", `{"key":"n"}`, "") // which makes it a site
			s.pass(50 * ms)
		}
		back, id := s.isolate(s.c, s.d), s.timedID(0)
		first := g.early("", s.c, "bump", gift, id)
		s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
			at.Deploy("kv", function.Code{Module: "spent", Export: "spent kv"}, functions["spent kv"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		}))
		g.mustAgree(s.a, id, first)
		g.mustAgree(s.b, id, first)
		timeless := invoking(g.Group, "bump", gift, "")
		timeless.Sent = untold
		s.mustWork(g.callAt(s.a, timeless).Err)
		rejoin := s.isolate(s.a)
		s.pass(2 * time.Second)
		s.mustGet(call.NoQuorum, g.callWith("", s.a, "bump", gift, id))
		rejoin()
		back()
		s.pass(3 * time.Second)
		s.mustWork(g.mustAgree(s.a, id, first).Err)
	}, []string{"a method that is a read has always been one"}},

	story{"a write is repeated at a cut-off site with local writes, after a deploy has made its method a read", causal, func(s *stage) {
		g := s.asideAt(s.c)
		deaf, id := s.drop(anyone, s.c, wire.Update), s.timedID(0)
		s.mustWork(g.callWith("", s.owner, "bump", gift, id).Err)
		s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
			manifest := functions["spent kv"].manifest()
			manifest.LocalWrites = true
			at.Deploy("kv", function.Code{Module: "spent", Export: "spent kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		}))
		s.isolate(s.c)
		deaf()
		s.pass(3 * time.Second)
		s.mustGet(call.NoQuorum, g.callWith("", s.c, "bump", gift, id))
	}, []string{"a site with local writes answers a former write as a read"}},

	story{"such a repeat comes with the owner's outage", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.isolate(s.c, s.d)
		id := s.timedID(0)
		first := g.early("", s.c, "bump", gift, id)
		s.deployLavishly()
		g.mustDouble(g.give(s.owner, s.timedID(0)))
		s.isolate(s.owner)
		g.mustAgree(s.a, id, first)
	}, nil},

	story{"a far site renews after a deploy, between two pushes of its early writes", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		hear := s.hold(anyone, s.c, wire.Changes)
		s.deployLavishly()
		// An update may have shared a frame with what is held, so the site forwards reads until an answer has brought another.
		s.await(progressWithin, func() string {
			var site core.Mirror
			record, _ := s.c.disk.Get(keyspace.Copy.Key(g.String()))
			if wire.MustDecode(record[1:], &site); site.Header.Position != s.owner.disk.voterOf(g.Group).Header.Position {
				g.callWith(g.callWith("", s.owner, "count", countN, "").Session, s.c, "count", countN, "")
				return "the site is behind"
			}
			return ""
		})
		s.delayPushes(s.c)
		for range 60 {
			s.send(s.c, invoking(g.Group, "put", putting("k", strings.Repeat("x", 60_000)), ""), func(call.Reply) {})
		}
		s.pass(200 * ms)
		id := s.timedID(0)
		first := g.give(s.c, id)
		if first.Saved != call.SavedYes || first.Node != s.c.Name {
			s.failf("the gift gives %v from %q", first.Err, first.Node)
		}
		hear()
		s.mustWork(g.mustAgree(s.owner, id, first).Err)
	}, []string{"a site's floor passes its pending writes"}},

	story{"new calls follow a deploy while a far site is out", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.isolate(s.c, s.d)
		s.deployLavishly()
		g.mustDouble(g.give(s.owner, s.timedID(-time.Second)))
		g.mustDouble(g.callWith("", s.owner, "bump", gift, ""))
		g.mustDouble(g.callWith("", s.owner, "bump", gift, "order-1"))
		s.pass(6 * time.Second)
		g.mustDouble(g.callWith("", s.owner, "bump", gift, s.timedID(0)))
	}, []string{"a fresh ID waits for early answers", "a lease covers later IDs"}},

	story{"a far site in reach holds up no call after a deploy, and answers early again", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.deployLavishly()
		g.mustDouble(g.callWith("", s.owner, "bump", gift, s.timedID(0)))
		s.pass(2 * time.Second)
		g.mustDouble(g.early("", s.c, "bump", gift, s.timedID(0)))
	}, nil},

	story{"a far site that is seldom written keeps its lease", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		for range 8 {
			s.pass(between(s.rand, 2*time.Second, 15*time.Second))
			g.early("", s.c, "bump", gift, s.timedID(0))
		}
	}, nil},

	story{"an ID that no lease covers comes to a far site in a cut, and is repeated after a deploy", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.isolate(s.c, s.d)
		ids, firsts := []string{s.timedID(time.Minute), "order-1"}, make([]call.Reply, 2)
		for i, id := range ids {
			req := invoking(g.Group, "bump", gift, id)
			req.FreshID = true
			s.send(s.c, req, func(reply call.Reply) { firsts[i] = reply })
		}
		s.pass(call.DefaultTimeout + time.Second)
		s.deployLavishly()
		for i, id := range ids {
			s.mustWork(g.mustAgree(s.owner, id, firsts[i]).Err)
		}
	}, []string{"a site answers early past its lease"}},

	story{"a far site hears of a deploy before the owner", causalAtSecond, func(s *stage) {
		g := s.carefulFarAt(s.c)
		s.drop(anyone, s.owner, wire.Changes)
		s.c.operate(lavishly, func(*call.Error) {})
		s.pass(time.Second)
		s.isolate(s.c, s.d)
		id := s.timedID(0)
		first := g.give(s.c, id)
		g.mustAgree(s.owner, id, first)
	}, []string{"a site answers early under code that its owner lacks"}},
)
