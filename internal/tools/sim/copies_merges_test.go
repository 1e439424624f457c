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
