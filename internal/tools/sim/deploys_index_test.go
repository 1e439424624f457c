package sim

import (
	"bytes"
	"time"

	"tagalong/internal/call"
)

// Every dump compares its node's index with a scan. The third at a node builds the index.
func (s *stage) dumpAt(m *machine, times int) {
	for range times {
		s.do(m, s.dump())
	}
}

var _ = deploysStories.tell(
	story{"a key is deleted under an index", strict, func(s *stage) {
		s.do(s.owner, s.counting("add", 1, 0))
		s.dumpAt(s.owner, 3)
		s.do(s.owner, s.counting("take", 0, 0))
		s.dumpAt(s.owner, 1)
	}, []string{"index misses a delete"}},

	story{"a group is written while a worker builds its index", strict, func(s *stage) {
		s.do(s.owner, s.counting("add", 1, 0))
		s.dumpAt(s.owner, 2)
		s.slowCalls, s.slowTime = 1, 800*ms
		s.begin(s.owner, s.dump())
		s.pass(5 * ms)
		s.slowCalls = 0
		s.do(s.owner, s.counting("add", 1, 0))
		s.pass(time.Second)
		s.dumpAt(s.owner, 1)
	}, []string{"index misses the writes beside its build"}},

	story{"a copy with an index runs slow reads beside an ended key", bounded, func(s *stage) {
		s.do(s.owner, s.counting("add", 1, 0))
		s.useCopy(s.c)
		s.dumpAt(s.c, 3)
		s.do(s.owner, s.counting("open", 7, 2*time.Second))
		read := func(method string) call.Reply {
			req := invoking(s.g.Group, method, `{}`, "")
			req.Timeout = 20 * ms
			return s.callAt(s.c, req)
		}
		for range 17 {
			s.pass(100 * ms)
			read("dump")
		}
		s.isolate(s.c)
		s.do(s.owner, s.counting("renew", 0, time.Minute))
		s.slowCalls, s.slowTime = 1, 2*ms
		servedBeside := false
		for range 10 {
			s.pass(50 * ms)
			if reply := read("peek"); reply.Err != nil {
				servedBeside = servedBeside || read("dump").Err == nil
			} else if !bytes.Contains(reply.Result, []byte(`"value":"7"`)) {
				s.failf("the copy shows %s", reply.Result)
			}
		}
		if !servedBeside {
			s.failf("the copy served no read of other keys")
		}
	}, []string{"a copy's slow read overlooks an ended key"}},
)
