package deploys

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "an edge tells one neighbour who calls it", Kind: stage.Strict, Play: func(s *stage.Stage) {
	var reported []call.PlayerHash
	for _, m := range s.Machines {
		m.OnCallers = func(peer string, players []call.PlayerHash) {
			if peer == s.C.Name {
				reported = append(reported, players...)
			}
		}
	}
	for _, caller := range []call.Caller{stage.PlayerNumber(1), {}, stage.PlayerNumber(1)} {
		s.Send(s.C, call.Request{Group: stage.Named("kv", "p1"), Method: "dump", Argument: []byte("{}"), Caller: caller}, func(call.Reply) {})
	}
	if s.Pass(3 * time.Second); !slices.Equal(reported, []call.PlayerHash{call.HashPlayer("p1"), call.HashPlayer("p1")}) {
		s.Failf("its neighbours hear of the callers %v", reported)
	}
}})
