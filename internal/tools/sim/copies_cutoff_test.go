package sim

import (
	"time"

	"tagalong/internal/call"
)

func init() { functions["kv"].methods["balk"] = method{false, func(*invocation) object { return nil }} }

// mustReadAt demands that one call is answered by the node that it enters at.
func (g aside) mustReadAt(m *machine) { g.mustRun(m, "count", `{"key":"n"}`, 1, m) }

var _ = copiesStories.tell(
	story{"a read is forwarded as a cut begins", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.pass(time.Second)
		s.mustWork(g.callWith("", s.owner, "open", `{"n":1,"lat":1000}`, "").Err)
		s.pass(700 * ms)
		s.isolate(s.c, s.d)
		s.pass(350 * ms)
		g.peek("", s.c) // only the owner may say that the key has ended, until the site knows that it has lost that
	}, []string{"a forwarded call never comes back"}},

	story{"nodes that have only refused or watched a causal group are cut off", causal, func(s *stage) {
		g := s.asideAt()
		watch := invoking(g.Group, "count", `{"key":"n"}`, "")
		watch.Watch = true
		if s.callAt(s.c, watch).Err != nil || s.callAt(s.d, invoking(g.Group, "balk", `{}`, "")).Err.Code != call.FunctionError {
			s.failf("the calls go wrong")
		}
		s.pass(time.Second)
		s.isolate(s.c)
		s.isolate(s.d)
		g.mustReadAt(s.c)
		g.mustReadAt(s.d)
	}, nil},

	story{"a cut-off site is not called for three minutes", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		s.sleep(3 * time.Minute)
		g.mustReadAt(s.c)
	}, nil},
)
