package sim

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

func init() {
	// It saves N keys of Limit bytes, for Lat milliseconds.
	functions["round"] = native{level: call.Strict, methods: map[string]method{"fill": {true, func(c *invocation) object {
		for i := range c.arg.N {
			c.emit(function.Effect{Op: function.Put, Key: c.arg.Key + strconv.FormatInt(i, 10), Value: make([]byte, c.arg.Limit), At: c.now() + c.arg.Lat})
		}
		return object{}
	}}}}
}

func needEndedKeysRoom(s *stage, level call.Level) {
	round := call.Group{Function: "round", Name: "final"}
	fill := func(arg argument) *call.Error {
		return s.callAt(s.d, call.Request{Group: round, Method: "fill", Argument: encode(arg), ID: s.timedID(0), Timeout: 10 * time.Second}).Err
	}
	s.deployAs("round", "round", function.AnyPlayer)
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(round, level, done) })
	s.demand("move", moving(round, s.owner))
	for range 5 { // so that a causal group has a site at the entry
		_ = fill(argument{})
		s.pass(200 * ms)
	}
	report, ends := argument{Key: "report", N: 1, Limit: 4 << 20, Lat: 1000}, s.now+5*time.Second
	if err := fill(argument{Key: "k", N: 7000, Limit: 1000, Lat: 5000}); err != nil {
		s.failf("the first write fails: %v", err)
	}
	s.pass(time.Second)
	if err := fill(report); err == nil || err.Code != call.FunctionError {
		s.failf("a write to a full group gives %v", err)
	}
	s.pass(ends + 100*ms - s.now)
	if err := fill(report); err != nil {
		s.failf("a write to a group that shows no key gives %v", err)
	}
}

var _ = movesStories.tell(
	story{"a write needs the room of keys that have just ended", strict, func(s *stage) {
		needEndedKeysRoom(s, call.Strict)
	}, []string{"ended keys fill a group"}},

	story{"a write at a site needs the room of keys that have just ended", strict, func(s *stage) {
		needEndedKeysRoom(s, call.Causal)
	}, []string{"ended keys fill a site"}},

	story{"a message has run, and its receiver is deleted before its sender hears", posting, func(s *stage) {
		to := s.addReceiver()
		s.groups = s.groups[:len(s.groups)-1] // which must all answer in the end
		lift := s.drop(s.c, anyone, wire.Answer)
		s.mail(to, argument{})
		s.pass(time.Second)
		if err := s.command(s.c, func(n *node.Node, done func(*call.Error)) { n.Delete(to.Group, done) }); err != nil {
			s.failf("the delete fails: %v", err)
		}
		lift()
		s.mail(to, argument{})
		s.pass(time.Minute)
		s.discard(to.Name, s.awaitFailed(1))
	}, []string{"a deleted receiver forgets what it took"}},
)
