package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

var _ = watchesStories.tell(
	story{"writes that a strict group's watchers wouldn't see don't wake them", strict, sleepThroughOtherWrites, nil},
	story{"writes that a bounded group's watchers wouldn't see don't wake them", bounded, sleepThroughOtherWrites, nil},
	story{"writes that the watchers of a slow read wouldn't see don't wake them", strict, func(s *stage) {
		s.slowCalls, s.slowTime = 1, 40*ms
		sleepThroughOtherWrites(s)
	}, nil},

	story{"a watched key is written while a slow read finds it unchanged", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		reply := s.watchShown(s.c, "get", playerNumber(1))[0]
		s.do(s.owner, s.putUnseen())
		s.do(s.owner, s.putUnseen()) // whose showing waits for the pace
		s.slowCalls, s.slowTime = 1, 2*time.Second
		s.pass(80 * ms)
		s.slowCalls = 0
		s.do(s.owner, s.putKey("p1"))
		s.pass(4 * time.Second)
		s.wantShown(reply)
	}, []string{"a write during a watch's run goes unshown"}},

	story{"two watchers have the same result of their own, until one's changes", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		replies := s.watchShown(s.c, "mine", playerNumber(1), playerNumber(2), playerNumber(3))
		s.do(s.owner, s.putKey("p3"))
		s.wantShown(replies[2])
	}, []string{"one watcher's result stands for all"}},

	story{"a deploy shuts players out of a read whose result stays the same", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		player := s.watchShown(s.c, "get", call.Caller{}, call.Caller{}, playerNumber(1))[2]
		if s.openTo(function.NoPlayers); player.Err == nil || player.Err.Code != call.Forbidden {
			s.failf("the player got %+v", player)
		}
	}, nil},

	story{"a watcher sleeps through writes that are lost with their owner", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		reply := s.watchShown(s.owner, "get", playerNumber(1))[0]
		lift := s.drop(s.owner, anyone, wire.Update)
		for range 3 {
			s.stranger().attempt(s.putUnseen(), s.owner, 100*ms, func(call.Reply) {})
		}
		s.pass(80 * ms)
		rejoin := s.isolate(s.owner)
		lift()
		s.do(s.a, s.putKey("p1"))
		rejoin()
		s.wantShown(reply)
	}, nil},
)

func sleepThroughOtherWrites(s *stage) {
	s.openTo(function.AnyPlayer)
	replies := append(s.watchShown(s.owner, "get", playerNumber(1)), s.watchShown(s.c, "get", playerNumber(2), playerNumber(3))...)
	for range 5 {
		s.do(s.owner, s.putUnseen())
		s.pass(200 * ms)
	}
	for _, reply := range replies {
		if reply.Err != nil || reply.Result != nil {
			s.failf("with its key unchanged, a watcher got %+v", reply)
		}
	}
	s.do(s.owner, s.putKey("p1"))
	s.wantShown(replies...)
}

func (s *stage) putKey(key string) *request {
	r := s.putUnseen()
	r.arg.Key = key
	return r
}

// watchShown has some callers watch a read whose result, which is the same for all, they have been shown.
func (s *stage) watchShown(entry *machine, method string, callers ...call.Caller) (replies []*call.Reply) {
	req := call.Request{Group: s.g.Group, Method: method, Argument: encode(argument{Key: "p1"}), Caller: callers[0], Resumed: true}
	seen := s.callAt(entry, req)
	req.After, req.Shown = seen.Version, call.DigestOf(seen.Result)
	for _, req.Caller = range callers {
		replies = append(replies, s.beginWatch(entry, req))
	}
	s.pass(100 * ms)
	return replies
}

func (s *stage) wantShown(replies ...*call.Reply) {
	s.pass(time.Second)
	for _, reply := range replies {
		if !strings.Contains(string(reply.Result), `"x"`) {
			s.failf("a second after its key was written, a watcher has got %+v", reply)
		}
	}
}

// putUnseen has no tag, which every read would show.
func (s *stage) putUnseen() *request {
	r := s.put()
	r.arg.Tag = 0
	return r
}
