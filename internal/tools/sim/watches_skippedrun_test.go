package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = watchesStories.tell(
	story{"a watcher has seen a run that the merge skips, at the version that the other run has", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("bump", spendOne, "twice")
		s.deployExport("stingy purse kv")
		s.mustWork(g.callWith("", s.owner, "bump", spendOne, "twice").Err)
		req := invoking(g.Group, "count", countN, "")
		seen := s.callAt(s.c, req)
		back()
		s.pass(3 * time.Second)
		req.Watch, req.Timeout, req.After, req.Session, req.Shown = true, 15*time.Second, seen.Version, seen.Session, call.DigestOf(seen.Result)
		reply := s.start(s.c, req)
		if s.pass(2 * time.Second); reply.Result == nil || call.DigestOf(reply.Result) == req.Shown {
			s.failf("the watcher has seen %s, and now gets %s, %v", seen.Result, reply.Result, reply.Err)
		}
	}, nil},
)
