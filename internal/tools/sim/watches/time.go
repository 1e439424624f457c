package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// watchTimePass demands that a watcher hears when a time has passed, and not before, though nothing is written.
func watchTimePass(player string, cutOff bool) func(*stage.Stage) {
	return func(s *stage.Stage) {
		if cutOff {
			s.UseCopy(s.C)
			s.Isolate(s.C)
			s.Pass(3 * time.Second)
		}
		req := call.Request{Group: s.G.Group, Method: "before", Argument: sim.Encode(sim.Argument{Player: player, Lat: sim.Epoch.Add(s.Now + 4*time.Second).UnixMilli()})}
		seen := s.CallAt(s.C, req)
		req.After, req.Session, req.Shown = seen.Version, seen.Session, call.DigestOf(seen.Result)
		reply := s.BeginWatch(s.C, req)
		if s.Pass(3500 * ms); reply.Result != nil || reply.Err != nil {
			s.Failf("before the time, the watcher has got %s, %v", reply.Result, reply.Err)
		}
		if s.Pass(2 * time.Second); reply.Result == nil || call.DigestOf(reply.Result) == req.Shown {
			s.Failf("1.5 s after the time, the watcher has got %s, %v", reply.Result, reply.Err)
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "time passes for a watched strict read", Kind: stage.Strict, Play: watchTimePass("", false), Catches: []string{"only a write changes a watched result"}},
	stage.Story{Name: "time passes for a watched bounded read that asks for its caller", Kind: stage.Bounded, Play: watchTimePass("me", false)},
	stage.Story{Name: "time passes for a watched causal read", Kind: stage.Causal, Play: watchTimePass("", false)},
	stage.Story{Name: "time passes for a read that is watched at a cut-off site", Kind: stage.Causal, Play: watchTimePass("", true)},
)
