package copies

import (
	"bytes"
	"time"

	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(

	stage.Story{Name: "a bounded counter is renewed in time, unknown to a copy", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Counting("open", 7, 3*time.Second))
		s.UseCopy(s.C)
		s.UseCopy(s.C)
		s.Pass(1900 * ms)
		s.Isolate(s.C)
		s.Do(s.Owner, s.Counting("renew", 0, time.Minute))
		for range 10 {
			s.Pass(100 * ms)
			read := stage.Invoking(s.G.Group, "peek", `{}`, "")
			read.Timeout = 10 * ms
			if reply := s.CallAt(s.C, read); reply.Err == nil && !bytes.Contains(reply.Result, []byte(`"value":"7"`)) {
				s.Failf("the copy shows %s", reply.Result)
			}
		}
	}, Catches: []string{"copy ends a key that may have been renewed"}},
)
