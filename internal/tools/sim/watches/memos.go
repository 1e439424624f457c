package watches

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a watched read is not run for writes to other keys", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		reply, runs := watchShown(s, s.C, "get", stage.PlayerNumber(1))[0], countRuns(s)
		for range 5 {
			s.Do(s.Owner, putUnseen(s))
			s.Pass(1200 * ms)
			if runs++; countRuns(s) != runs {
				s.Failf("a write to another key took %d runs besides its own", countRuns(s)-runs)
			}
		}
		s.Do(s.Owner, putKey(s, "p1"))
		wantShown(s, reply)
	}},

	stage.Story{Name: "watches resume one after another, amid writes and a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		want := func(method string, player int, part string) {
			req := call.Request{Group: s.G.Group, Method: method, Argument: sim.Encode(sim.Argument{Key: "p1"}), Caller: stage.PlayerNumber(player), Resumed: true}
			if reply := s.CallAt(s.Owner, req); !strings.Contains(string(reply.Result), part) {
				s.Failf("%s gives player %d %s, %v, which lacks %s", method, player, reply.Result, reply.Err, part)
			}
		}
		runs := countRuns(s)
		for player := range 20 {
			want("get", player, "null")
		}
		if runs = countRuns(s) - runs; runs != 1 {
			s.Failf("20 watches took %d runs to resume", runs)
		}
		want("dump", 1, "values")
		want("mine", 2, "null")
		s.Do(s.Owner, putKey(s, "p1"))
		want("get", 1, `"x"`)
		want("dump", 1, `"p1":"x"`)
		want("mine", 2, "null")
		want("mine", 1, `"x"`)

		s.DeployExport("twin")
		s.Pass(time.Second)
		reply := watchShown(s, s.Owner, "show", call.Caller{})[0]
		s.DeployExport("twin")
		s.Pass(3 * time.Second)
		if read := s.CallAt(s.Owner, call.Request{Group: s.G.Group, Method: "show", Argument: []byte("{}")}); read.Err != nil || string(reply.Result) != string(read.Result) {
			s.Failf("after a deploy a read gives %s, %v, and a watcher has got %+v", read.Result, read.Err, reply)
		}
		s.OpenTo(function.AnyPlayer)
	}, Catches: []string{"a memo outlasts its keys", "a memo outlasts its code", "a memo stands for any run", "a footprint overlooks a scan"}},
)
