package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

const greetingExport = "kv that greets"

func init() {
	greeting := functions["kv"]
	greeting.methods = maps.Clone(greeting.methods)
	greeting.methods["greet"] = method{run: func(c *invocation) object { return object{"hello": c.caller().ID} }}
	greeting.methods["mine"] = method{run: func(c *invocation) object { return object{"value": c.text("v/" + c.caller().ID)} }}
	functions[greetingExport] = greeting
}

var _ = watchesStories.tell(
	story{"a crowd watches a strict group", strict, crowdShares, nil},
	story{"a crowd watches a bounded group", bounded, crowdShares, nil},
	story{"a crowd watches a causal group", causal, crowdShares, nil},
	story{"a crowd watches a slow read", strict, func(s *stage) {
		s.slowCalls, s.slowTime = 1, 40*ms
		crowdShares(s)
		s.greetEach(s.c, s.c, s.c, s.d, s.owner)
	}, nil},

	story{"watchers at one entry each get their own greeting", strict, func(s *stage) {
		s.greetEach(s.c, s.c, s.c, s.c)
	}, []string{"entry shares an answer that read its caller"}},
	story{"watchers at several entries each get their own greeting", causal, func(s *stage) {
		s.greetEach(s.c, s.d, s.owner)
	}, []string{"owner shares a run that read its caller"}},

	story{"a deploy shuts players out of a read that they share with the admin", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		after := s.version()
		var replies []*call.Reply
		for _, caller := range []call.Caller{{}, {}, playerNumber(1), playerNumber(2)} {
			replies = append(replies, s.watchAs(caller, s.c, "dump", after, ""))
		}
		s.pass(100 * ms)
		s.openTo(function.NoPlayers)
		s.do(s.owner, s.put())
		s.pass(time.Second)
		for i, reply := range replies {
			if forbidden := reply.Err != nil && reply.Err.Code == call.Forbidden; forbidden != (i >= 2) || !forbidden && reply.Version <= after {
				s.failf("watcher %d got %+v", i, reply)
			}
		}
	}, []string{"entry shares an answer of later code"}},

	story{"a watcher comes while the answer to another is on its way", strict, func(s *stage) {
		after := s.version()
		s.watchAs(call.Caller{}, s.c, "dump", after, "")
		s.pass(100 * ms)
		deliver := s.delay(s.owner, s.c, wire.Answer, func() { s.do(s.owner, s.put()) })
		s.do(s.owner, s.put())
		newest := s.version()
		late := s.watchAs(call.Caller{}, s.c, "dump", after, "")
		s.pass(2 * ms)
		deliver()
		if s.pass(time.Second); late.Version < newest {
			s.failf("a watch that began after version %d got %+v", newest, late)
		}
	}, nil},

	story{"the answer to a watch is lost", strict, func(s *stage) {
		after := s.version()
		reply := s.watchAs(call.Caller{}, s.c, "dump", after, "")
		s.pass(300 * ms)
		lift := s.drop(s.owner, s.c, wire.Answer)
		s.do(s.owner, s.put())
		s.pass(100 * ms)
		lift()
		s.do(s.c, s.dump())
		if s.pass(time.Second); reply.Version <= after {
			s.failf("a second after the loss, the watch has got %+v", reply)
		}
	}, []string{"a watch waits for a lost answer"}},
)

func playerNumber(n int) call.Caller { return call.Caller{Kind: call.Player, ID: fmt.Sprint("p", n)} }

func (s *stage) version() uint64 { return s.replyTo(s.owner, s.dump()).Version }

// openTo deploys a kv that greets, and whose methods have this access.
func (s *stage) openTo(access function.Access) {
	manifest := functions[greetingExport].manifest()
	for name, m := range manifest.Methods {
		manifest.Methods[name] = function.Method{Write: m.Write, Access: access}
	}
	s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: fmt.Sprint("greeting", access), Export: greetingExport}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.pass(time.Second)
	for _, entry := range []*machine{s.c, s.d} {
		s.do(entry, s.dump()) // has it hear of the deploy
	}
	s.pass(time.Second)
}

// watchAs begins a watch, a moment after the last, and gives the place where its reply will be.
func (s *stage) watchAs(caller call.Caller, entry *machine, method string, after uint64, session string) *call.Reply {
	return s.beginWatch(entry, call.Request{Method: method, Argument: []byte("{}"), Caller: caller, Session: session, After: after})
}

func (s *stage) beginWatch(entry *machine, req call.Request) *call.Reply {
	reply := new(call.Reply)
	req.Group, req.Watch, req.Timeout = s.g.Group, true, 15*time.Second
	entry.process.post(func() { entry.process.node.Call(req, func(r call.Reply) { *reply = r }) })
	s.pass(10 * time.Microsecond)
	return reply
}

func (s *stage) runs() (runs uint64) {
	for _, m := range []*machine{s.owner, s.c, s.d} {
		runs += m.status().Counters.Runs
	}
	return runs
}

func crowdShares(s *stage) {
	s.openTo(function.AnyPlayer)
	for range 4 {
		seen := s.replyTo(s.owner, s.dump())
		var replies []*call.Reply
		messages := s.owner.status().Messages["call"]
		for i := range 60 {
			replies = append(replies, s.watchAs(playerNumber(i), []*machine{s.owner, s.c, s.d}[i%3], "dump", seen.Version, seen.Session))
		}
		s.pass(100 * ms)
		if sent := s.owner.status().Messages["call"] - messages; sent > 10 {
			s.failf("two entries with 20 watchers each sent the owner %d calls", sent)
		}
		write, runs := s.put(), s.runs()
		s.do(s.owner, write)
		s.pass(500 * ms)
		for i, reply := range replies {
			if reply.Version <= seen.Version || !strings.Contains(string(reply.Result), `"`+write.arg.Key+`":"x"`) {
				s.failf("after a write of key %s, watcher %d got %s, %v", write.arg.Key, i, reply.Result, reply.Err)
			}
		}
		if runs = s.runs() - runs; runs != 2 {
			s.failf("a write and its 60 watchers took %d runs", runs)
		}
	}
}

// greetEach has a player watch at each entry, twice: the second time an entry knows that the read can't be shared.
func (s *stage) greetEach(entries ...*machine) {
	s.openTo(function.AnyPlayer)
	for range 2 {
		after := s.version()
		var replies []*call.Reply
		for i, entry := range entries {
			replies = append(replies, s.watchAs(playerNumber(i), entry, "greet", after, ""))
		}
		s.pass(100 * ms)
		s.do(s.owner, s.put())
		s.pass(time.Second)
		for i, reply := range replies {
			var got struct{ Hello string }
			if json.Unmarshal(reply.Result, &got) != nil || got.Hello != playerNumber(i).ID || reply.Version <= after {
				s.failf("%s got %s at version %d, %v", playerNumber(i).ID, reply.Result, reply.Version, reply.Err)
			}
		}
	}
}
