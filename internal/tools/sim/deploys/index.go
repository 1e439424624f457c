package deploys

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Every dump compares its node's index with a scan. The third at a node builds the index.
func dumpAt(s *stage.Stage, m *sim.Machine, times int) {
	for range times {
		s.Do(m, s.Dump())
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a key is deleted under an index", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Counting("add", 1, 0))
		dumpAt(s, s.Owner, 3)
		s.Do(s.Owner, s.Counting("take", 0, 0))
		dumpAt(s, s.Owner, 1)
	}, Catches: []string{"index misses a delete"}},

	stage.Story{Name: "a group is written while a worker builds its index", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Counting("add", 1, 0))
		dumpAt(s, s.Owner, 2)
		s.SlowCalls, s.SlowTime = 1, 800*ms
		s.Begin(s.Owner, s.Dump())
		s.Pass(5 * ms)
		s.SlowCalls = 0
		s.Do(s.Owner, s.Counting("add", 1, 0))
		s.Pass(time.Second)
		dumpAt(s, s.Owner, 1)
	}, Catches: []string{"index misses the writes beside its build"}},

	stage.Story{Name: "a copy with an index runs slow reads beside an ended key", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Counting("add", 1, 0))
		s.UseCopy(s.C)
		dumpAt(s, s.C, 3)
		s.Do(s.Owner, s.Counting("open", 7, 2*time.Second))
		read := func(method string) call.Reply {
			req := stage.Invoking(s.G.Group, method, `{}`, "")
			req.Timeout = 20 * ms
			return s.CallAt(s.C, req)
		}
		for range 17 {
			s.Pass(100 * ms)
			read("dump")
		}
		s.Isolate(s.C)
		s.Do(s.Owner, s.Counting("renew", 0, time.Minute))
		s.SlowCalls, s.SlowTime = 1, 2*ms
		servedBeside := false
		for range 10 {
			s.Pass(50 * ms)
			if reply := read("peek"); reply.Err != nil {
				servedBeside = servedBeside || read("dump").Err == nil
			} else if !bytes.Contains(reply.Result, []byte(`"value":"7"`)) {
				s.Failf("the copy shows %s", reply.Result)
			}
		}
		if !servedBeside {
			s.Failf("the copy served no read of other keys")
		}
	}, Catches: []string{"a copy's slow read overlooks an ended key"}},
)
