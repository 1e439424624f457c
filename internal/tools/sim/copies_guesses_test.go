package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

const spendOne, countN = `{"key":"n","n":1}`, `{"key":"n"}`

// guessCausal has c take the stage's group for a causal one, by a token, and restart before any answer has put that right.
func guessCausal(s *stage) {
	req := invoking(s.g.Group, "dump", `{}`, "")
	req.Session, req.NoStandby = s.asideAt().callWith("", s.owner, "count", countN, "").Session, true
	large := s.put()
	large.arg.Value = new(strings.Repeat("x", 64<<10)) // so that no frame has both the snapshot and an answer
	s.do(s.owner, large)
	lift := s.drop(anyone, s.c, wire.Answer, wire.Offer)
	s.start(s.c, req)
	s.pass(700 * ms)
	s.c.crashKeeping(len(s.c.disk.turnEnds))
	s.c.start()
	lift()
	s.readOwnWritesAt(s.c)
}

func (s *stage) readOwnWritesAt(entry *machine) {
	s.pass(2 * time.Second)
	for range 3 {
		s.do(s.owner, s.put())
		s.stranger().must(s.dump(), entry, failOverWithin)
	}
}

// asideCalledAt is asideAt with no site at the owner, whose renewals would confirm it.
func (s *stage) asideCalledAt(entry *machine) aside {
	g := aside{s, named("kv", "aside")}
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
	g.settle()
	g.add(entry)
	s.pass(time.Second)
	return g
}

// deposeQuietly has a take the group and run a write, and then forget that the owner has yet to hear of that.
func (g aside) deposeQuietly(write func()) {
	back := g.isolate(g.owner)
	g.pass(time.Second)
	write()
	g.pass(time.Second)
	g.a.crash()
	back()
	g.a.start()
}

var _ = copiesStories.tell(
	story{"an entry guesses that a strict group is causal, and restarts", strict, guessCausal, []string{"a copy keeps the level that was guessed"}},
	story{"an entry guesses that a bounded group is causal, and restarts", bounded, guessCausal, nil},

	story{"a saved causal write is repeated at a deposed owner, whose state would refuse it", causal, func(s *stage) {
		s.demand("deploy", func(at *node.Node, done func(*call.Error)) { // with no local writes
			at.Deploy("kv", function.Code{Module: "purse", Export: "purse kv"}, functions["purse kv"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		})
		g := s.asideCalledAt(s.a)
		s.drop(anyone, s.owner, wire.Update, wire.Prepare)
		spend := invoking(g.Group, "spend", `{"key":"n","n":2}`, "spend")
		g.deposeQuietly(func() {
			g.add(s.a)
			s.expect(s.a.Name, spend, `{"count":0}`)
		})
		s.pass(10 * time.Second)
		s.mustWork(s.callAt(s.owner, spend).Err)
	}, []string{"a causal owner refuses a write unconfirmed"}},

	story{"a causal group is read at an owner that was deposed long ago", causal, func(s *stage) {
		g := s.asideCalledAt(s.a)
		s.drop(anyone, s.owner, wire.Update, wire.Prepare)
		g.deposeQuietly(func() { g.add(s.a) })
		s.pass(10 * time.Second)
		s.expect(s.owner.Name, invoking(g.Group, "count", countN, ""), `{"count":2}`)
	}, []string{"a causal owner reads unconfirmed"}},

	story{"a read is held at an owner that was deposed long ago", strict, func(s *stage) {
		seen := s.version()
		aside{s, s.g.Group}.deposeQuietly(func() { s.mustWriteAt(s.a, failOverWithin) })
		s.pass(10 * time.Second)
		reply := s.watchAs(call.Caller{}, s.owner, "dump", seen, "")
		if s.pass(2 * time.Second); reply.Version <= seen {
			s.failf("the read has got %+v, though its version has passed", reply)
		}
	}, []string{"an owner holds reads unconfirmed"}},

	story{"an entry passes on the news of a delete that its site has missed", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.drop(anyone, s.c, wire.Update, wire.Hint)
		s.mustWork(g.delete())
		s.mustGet(call.NotFound, g.callWith("", s.c, "add", spendOne, ""))
		s.mustGet(call.NotFound, g.callWith("", s.c, "count", countN, ""))
	}, []string{"a copy outlasts its node's word of a delete"}},

	story{"a write is repeated at a cut-off site after its group's delete", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.mustWork(g.callWith("", s.c, "add", spendOne, "add").Err)
		s.pass(time.Second)
		s.isolate(s.c)
		s.mustWork(g.delete())
		s.pass(3 * time.Second)
		if reply := g.callWith("", s.c, "add", spendOne, "add"); reply.Err == nil {
			s.failf("the repeat gives %s", reply.Result)
		}
	}, nil},
)
