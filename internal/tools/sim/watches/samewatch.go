package watches

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "writes that a strict group's watchers wouldn't see don't wake them", Kind: stage.Strict, Play: sleepThroughOtherWrites},
	stage.Story{Name: "writes that a bounded group's watchers wouldn't see don't wake them", Kind: stage.Bounded, Play: sleepThroughOtherWrites},
	stage.Story{Name: "writes that the watchers of a slow read wouldn't see don't wake them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SlowCalls, s.SlowTime = 1, 40*ms
		sleepThroughOtherWrites(s)
	}},

	stage.Story{Name: "a watched key is written while a slow read finds it unchanged", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		s.SlowCalls, s.SlowTime = 1, ms // so that it leaves no memo
		reply := watchShown(s, s.C, "get", stage.PlayerNumber(1))[0]
		s.Do(s.Owner, putUnseen(s))
		s.Do(s.Owner, putUnseen(s)) // whose showing waits for the pace
		s.SlowTime = 2 * time.Second
		s.Pass(80 * ms)
		s.SlowCalls = 0
		s.Do(s.Owner, putKey(s, "p1"))
		s.Pass(4 * time.Second)
		wantShown(s, reply)
	}, Catches: []string{"a write during a watch's run goes unshown"}},

	stage.Story{Name: "two watchers have the same result of their own, until one's changes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		replies := watchShown(s, s.C, "mine", stage.PlayerNumber(1), stage.PlayerNumber(2), stage.PlayerNumber(3))
		s.Do(s.Owner, putKey(s, "p3"))
		wantShown(s, replies[2])
	}, Catches: []string{"one watcher's result stands for all"}},

	stage.Story{Name: "a deploy shuts players out of a read whose result stays the same", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		player := watchShown(s, s.C, "get", call.Caller{}, call.Caller{}, stage.PlayerNumber(1))[2]
		if s.OpenTo(function.NoPlayers); player.Err == nil || player.Err.Code != call.Forbidden {
			s.Failf("the player got %+v", player)
		}
	}},

	stage.Story{Name: "a watcher sleeps through writes that are lost with their owner", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		reply := watchShown(s, s.Owner, "get", stage.PlayerNumber(1))[0]
		lift := s.Drop(s.Owner, stage.Anyone, wire.Update)
		for range 3 {
			s.Stranger().Attempt(putUnseen(s), s.Owner, 100*ms, func(call.Reply) {})
		}
		s.Pass(80 * ms)
		rejoin := s.Isolate(s.Owner)
		lift()
		s.Do(s.A, putKey(s, "p1"))
		rejoin()
		wantShown(s, reply)
	}},
)

func sleepThroughOtherWrites(s *stage.Stage) {
	s.OpenTo(function.AnyPlayer)
	replies := append(watchShown(s, s.Owner, "get", stage.PlayerNumber(1)), watchShown(s, s.C, "get", stage.PlayerNumber(2), stage.PlayerNumber(3))...)
	for range 5 {
		s.Do(s.Owner, putUnseen(s))
		s.Pass(200 * ms)
	}
	for _, reply := range replies {
		if reply.Err != nil || reply.Result != nil {
			s.Failf("with its key unchanged, a watcher got %+v", reply)
		}
	}
	s.Do(s.Owner, putKey(s, "p1"))
	wantShown(s, replies...)
}

func putKey(s *stage.Stage, key string) *sim.Request {
	r := putUnseen(s)
	r.Arg.Key = key
	return r
}

// watchShown has some callers watch a read whose result, which is the same for all, they have been shown.
func watchShown(s *stage.Stage, entry *sim.Machine, method string, callers ...call.Caller) (replies []*call.Reply) {
	req := call.Request{Group: s.G.Group, Method: method, Argument: sim.Encode(sim.Argument{Key: "p1"}), Caller: callers[0], Resumed: true}
	seen := s.CallAt(entry, req)
	req.After, req.Shown = seen.Version, call.DigestOf(seen.Result)
	for _, req.Caller = range callers {
		replies = append(replies, s.BeginWatch(entry, req))
	}
	s.Pass(100 * ms)
	return replies
}

func wantShown(s *stage.Stage, replies ...*call.Reply) {
	s.Pass(time.Second)
	for _, reply := range replies {
		if !strings.Contains(string(reply.Result), `"x"`) {
			s.Failf("a second after its key was written, a watcher has got %+v", reply)
		}
	}
}

// putUnseen has no tag, which every read would show.
func putUnseen(s *stage.Stage) *sim.Request {
	r := s.Put()
	r.Arg.Tag = 0
	return r
}
