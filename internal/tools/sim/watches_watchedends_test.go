package sim

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

func init() {
	functions["sign"] = native{level: call.Causal, methods: map[string]method{
		"show": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Put, Key: c.arg.Key, Value: []byte("x"), At: c.now() + c.arg.Lat})
			return object{}
		}},
		"jot": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Put, Key: c.arg.Key, Value: []byte("x"), At: c.endOf(20_000)})
			return object{}
		}},
		"clock": {false, func(c *invocation) object { return object{"now": c.now()} }},
		"look": {false, func(c *invocation) object {
			return object{"shown": slices.DeleteFunc([]string{"first", "second", "third"}, func(key string) bool { return c.text(key) == nil })}
		}},
	}}
}

var _ = watchesStories.tell(
	story{"keys end at a watched site that is cut off", causal, func(s *stage) {
		s.watchEnds(s.c, func() { s.isolate(s.c) }, true)
	}, []string{"a site's watch overlooks the end of a key", "a watch waits for the owner alone"}},

	story{"keys end at a watched site that is cut off with a neighbour", causal, func(s *stage) {
		s.watchEnds(s.c, func() { s.isolate(s.c, s.d) }, true)
	}, nil},

	story{"keys end at a watched owner that is cut off", causal, func(s *stage) {
		s.watchEnds(s.owner, func() { s.isolate(s.owner) }, true)
	}, nil},
	story{"keys end at a watched site that has restarted while cut off", causal, func(s *stage) {
		s.keepsMemory = true // after an unclean start it would answer nothing
		s.watchEnds(s.c, func() { s.isolate(s.c); s.c.crashKeeping(len(s.c.disk.turnEnds)); s.c.start() }, false)
	}, nil},
)

func (s *stage) newSign() call.Group {
	sign, manifest := call.Group{Function: "sign", Name: "gate"}, functions["sign"].manifest()
	s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("sign", function.Code{Module: "sign", Export: "sign"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.pass(time.Second)
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(sign, call.Causal, done) })
	s.demand("move", moving(sign, s.owner))
	return sign
}

// watchEnds demands that a watch soon shows the end of each key: during a held read, and between two.
func (s *stage) watchEnds(site *machine, cut func(), hasTime bool) {
	sign := s.newSign()
	var seen call.Reply
	ask := func(req call.Request) {
		req.Group, req.Session, req.Timeout = sign, seen.Session, 15*time.Second
		if seen = s.callAt(site, req); seen.Err != nil {
			s.failf("%s fails: %v", req.Method, seen.Err)
		}
	}
	look := func(held bool) {
		ask(call.Request{Method: "look", Argument: []byte("{}"), Watch: held, After: seen.Version})
	}
	show := func(key string, lifetime time.Duration) (end time.Duration) {
		end = s.now + lifetime
		ask(call.Request{Method: "show", Argument: encode(argument{Key: key, Lat: lifetime.Milliseconds()}), ID: s.timedID(0)})
		return end
	}
	awaitEnd := func(key string, end time.Duration) {
		if !strings.Contains(string(seen.Result), key) {
			s.failf("before the end of %q, a read gives %s", key, seen.Result)
		}
		for strings.Contains(string(seen.Result), key) {
			if look(true); s.now > end+1500*ms {
				s.failf("%v after the end of %q, a watch gets %s", s.now-end, key, seen.Result)
			}
		}
	}

	for range 3 {
		look(false)
		s.pass(200 * ms)
	}
	first, second := show("first", 6*time.Second), show("second", 12*time.Second)
	s.pass(time.Second)
	cut()
	s.pass(3 * time.Second)
	look(false)
	if !hasTime {
		s.pass(first + 200*ms - s.now)
		if reply := s.callAt(site, invoking(sign, "look", "{}", "")); reply.Err == nil || reply.Err.Code != call.NoQuorum {
			s.failf("a site that can't tell whether a key has ended gives %s, and the error %v", reply.Result, reply.Err)
		}
		return
	}
	awaitEnd("first", first)
	s.pass(second + 200*ms - s.now)
	awaitEnd("second", second)
	reads := 0
	for until := s.now + time.Minute; s.now < until; reads++ {
		look(true)
	}
	if reads > 15 {
		s.failf("a quiet minute takes a watch %d reads", reads)
	}
}
