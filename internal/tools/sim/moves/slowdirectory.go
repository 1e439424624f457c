package moves

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "bulk births wait for a slow shard in a few calls, and then all succeed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const births = 600
		var names []call.Group
		for i := 0; len(names) <= births; i++ {
			if g := stage.Named("kv", strconv.Itoa(i)); directory.ShardOf(state.GroupOf(g)) == 7 {
				names = append(names, g)
			}
		}
		born := 0
		bear := func(g call.Group) {
			request := call.Request{Group: g, Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true, Timeout: 8 * time.Second}
			s.Stranger().Send(s.C, request, func(reply call.Reply) {
				if born++; reply.Err != nil {
					s.Failf("%s is not born: %v", g, reply.Err)
				}
			})
		}
		bear(names[births]) // and its shard with it
		s.Pass(2 * time.Second)

		var frees []func()
		for _, m := range s.Machines {
			if m.Kind == member.Regional {
				frees = append(frees, m.StallDisk())
			}
		}
		for _, g := range names[:births] {
			bear(g)
			s.Pass(2 * ms)
		}
		for range 40 {
			s.Pass(100 * ms)
			calls := -births
			for _, m := range s.Machines {
				calls += int(stage.Status(m).InFlight)
			}
			if calls > births/3 { // each lane of a regional may have two batches, and look for the shard
				s.Failf("%d calls are in flight for them", calls)
			}
		}
		for _, free := range frees {
			free()
		}
		if s.Pass(4 * time.Second); born != len(names) {
			s.Failf("%d are born", born)
		}
	}, Catches: []string{"a slow shard is sent ever more batches"}},

	stage.Story{Name: "a request stays in the relay while its hubs answer and its shard does not", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g, ended := s.NameInShardOf(s.G), false
		s.Pass(2 * time.Second)
		lift, before := s.Drop(stage.Anyone, stage.Anyone, wire.Update), stage.Status(s.C).InFlight
		request := call.Request{Group: g, Method: "dump", Argument: sim.Encode(sim.Argument{}), Bulk: true, Timeout: 4 * time.Second}
		for s.Stranger().Send(s.C, request, func(call.Reply) { ended = true }); !ended; s.Pass(100 * ms) {
			if calls := stage.Status(s.C).InFlight - before; calls > 1 {
				s.Failf("its entry has %d calls in flight for it", calls)
			}
		}
		lift()
	}, Catches: []string{"a hub gives no receipt", "a slow request leaves the relay"}},
)
