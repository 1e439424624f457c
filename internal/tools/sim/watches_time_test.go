package sim

import (
	"time"

	"tagalong/internal/call"
)

func init() {
	functions["kv"].methods["before"] = method{false, func(c *invocation) object {
		if c.arg.Player != "" {
			c.caller()
		}
		return object{"before": c.now() < c.arg.Lat}
	}}
}

// watchTimePass demands that a watcher hears when a time has passed, and not before, though nothing is written.
func watchTimePass(player string, cutOff bool) func(*stage) {
	return func(s *stage) {
		if cutOff {
			s.useCopy(s.c)
			s.isolate(s.c)
			s.pass(3 * time.Second)
		}
		req := call.Request{Group: s.g.Group, Method: "before", Argument: encode(argument{Player: player, Lat: epoch.Add(s.now + 4*time.Second).UnixMilli()})}
		seen := s.callAt(s.c, req)
		req.After, req.Session, req.Shown = seen.Version, seen.Session, call.DigestOf(seen.Result)
		reply := s.beginWatch(s.c, req)
		if s.pass(3500 * ms); reply.Result != nil || reply.Err != nil {
			s.failf("before the time, the watcher has got %s, %v", reply.Result, reply.Err)
		}
		if s.pass(2 * time.Second); reply.Result == nil || call.DigestOf(reply.Result) == req.Shown {
			s.failf("1.5 s after the time, the watcher has got %s, %v", reply.Result, reply.Err)
		}
	}
}

var _ = watchesStories.tell(
	story{"time passes for a watched strict read", strict, watchTimePass("", false), []string{"only a write changes a watched result"}},
	story{"time passes for a watched bounded read that asks for its caller", bounded, watchTimePass("me", false), nil},
	story{"time passes for a watched causal read", causal, watchTimePass("", false), nil},
	story{"time passes for a read that is watched at a cut-off site", causal, watchTimePass("", true), nil},
)
