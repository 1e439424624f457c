package sim

import (
	"bytes"
	"strconv"
	"time"

	"tagalong/internal/function"
)

func init() {
	functions["kv"].methods["renew"] = method{true, func(c *invocation) object {
		const key = "window"
		c.emit(function.Effect{Op: function.Put, Key: key, Value: strconv.AppendInt(nil, c.count(key), 10), At: c.Now.UnixMilli() + c.arg.Lat})
		return object{}
	}}
}

var _ = copiesStories.tell(
	story{"a counter is renewed while a site is cut off with an add to it", causal, func(s *stage) {
		release := s.strand(s.counting("open", 1, 6*time.Second))
		s.stranded(s.counting("hit", 20, 0))
		s.do(s.d, s.counting("renew", 0, time.Minute))
		s.pass(6 * time.Second)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "21")
	}, []string{"add misses its renewed counter"}},

	story{"a cut-off site gives a counter an end, which passes", causal, func(s *stage) {
		release := s.strand(s.counting("hit", 5, 0))
		s.stranded(s.counting("open", 1, 2*time.Second))
		s.pass(3 * time.Second)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "")
	}, []string{"counter misses the end that an add gave it"}},

	story{"a bounded counter is renewed in time, unknown to a copy", bounded, func(s *stage) {
		s.do(s.owner, s.counting("open", 7, 3*time.Second))
		s.useCopy(s.c)
		s.useCopy(s.c)
		s.pass(1900 * ms)
		s.isolate(s.c)
		s.do(s.owner, s.counting("renew", 0, time.Minute))
		for range 10 {
			s.pass(100 * ms)
			read := invoking(s.g.Group, "peek", `{}`, "")
			read.Timeout = 10 * ms
			if reply := s.callAt(s.c, read); reply.Err == nil && !bytes.Contains(reply.Result, []byte(`"value":"7"`)) {
				s.failf("the copy shows %s", reply.Result)
			}
		}
	}, []string{"copy ends a key that may have been renewed"}},
)
