package sim

import "time"

var _ = outagesStories.tell(story{"a voter's disk turns slow, and its status says so", strict, func(s *stage) {
	s.b.diskLag = 300 * ms
	s.await(40*time.Second, func() string {
		if s.do(s.owner, s.put()); s.b.status().SyncMicros < 30_000 {
			return "the disk still looks quick"
		}
		return ""
	})
	s.b.diskLag = 0
}, nil})
