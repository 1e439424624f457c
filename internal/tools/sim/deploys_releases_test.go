package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// lagBehind leaves an entry believing that add is a read, when it has become a write again.
func (s *stage) lagBehind(entry *machine, deafTo ...wire.Kind) {
	s.demand("deploy", deployment("kv", frozenRelease))
	s.do(entry, s.dump())
	s.pass(time.Second)
	s.drop(anyone, entry, deafTo...)
	if err := s.command(s.b, deployment("kv", 1)); err != nil {
		s.failf("deploy: %v", err)
	}
}

var _ = deploysStories.tell(
	story{"a read becomes a write, and its entry hears nothing", strict, func(s *stage) {
		s.lagBehind(s.c)
		s.do(s.c, s.add(0))
	}, []string{"a write runs for an entry that expects a read"}},

	story{"a read becomes a write, and an entry that lags is told so", strict, func(s *stage) {
		s.lagBehind(s.c, wire.Changes)
		watched := s.add(0)
		watched.watch = true
		if reply := s.replyTo(s.c, watched); reply.Err == nil || reply.Err.Code != call.BadRequest || reply.Err.MaybeApplied {
			s.failf("a watch of a write got %+v", reply)
		}
		s.records = s.records[:len(s.records)-1] // it was no valid request
		if reply := s.replyTo(s.c, s.add(0)); reply.Saved != call.SavedYes {
			s.failf("the write got %v", reply.Err)
		}
	}, nil},

	story{"a write is repeated at a deposed owner that takes it for a read", bounded, func(s *stage) {
		s.lagBehind(s.owner, wire.Changes)
		s.do(s.owner, s.dump())
		s.isolate(s.owner)
		write := s.add(0)
		s.stranger().must(write, s.a, progressWithin)
		s.pass(10 * ms)
		s.do(s.owner, write)
	}, []string{"a deposed owner refuses a repeat"}},
)

func (s *stage) replyTo(entry *machine, r *request) call.Reply {
	return outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(r, entry, time.Second, then) })
}
