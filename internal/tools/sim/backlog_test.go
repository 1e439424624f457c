package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = tell(story{"a site with megabytes of pending writes gets no answers for a while", causal, func(s *stage) {
	g := s.asideAt(s.c)
	s.drop(anyone, s.c, wire.Answer, wire.Update)
	const writes, size = 30, 100_000
	before, began := s.c.bytesSent, s.now
	for range writes {
		put := invoking(g.Group, "put", `{"key":"k","value":"`+strings.Repeat("x", size)+`"}`, "")
		if reply := s.callAt(s.c, put); reply.Saved != call.SavedYes {
			s.failf("a write gives %v", reply.Err)
		}
	}
	s.pass(began + 10*time.Second - s.now)
	if sent := s.c.bytesSent - before; sent > 3*writes*size {
		s.failf("the site has sent %d bytes, for writes of %d", sent, writes*size)
	}
}, nil})
