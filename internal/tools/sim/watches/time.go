package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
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

// watchTurnCome has players watch a read that gives them all the same, until the time alone changes the last one's result.
func watchTurnCome(cutOff, slow bool) func(*stage.Stage) {
	return func(s *stage.Stage) {
		s.DeployAs(s.G.Function, "kv", function.AnyPlayer)
		if cutOff {
			s.UseCopy(s.C)
			s.Isolate(s.C)
			s.Pass(3 * time.Second)
		}
		const players = 4
		arg := sim.Argument{Player: stage.PlayerNumber(players - 1).ID, N: s.Rand.Int64N(2), Lat: sim.Epoch.Add(s.Now + 4*time.Second).UnixMilli()}
		req := call.Request{Group: s.G.Group, Method: "turn", Argument: sim.Encode(arg), Caller: stage.PlayerNumber(0)}
		seen := s.CallAt(s.C, req)
		s.MustWork(seen.Err)
		req.After, req.Session, req.Shown, req.Watch, req.Timeout = seen.Version, seen.Session, call.DigestOf(seen.Result), true, 15*time.Second
		var toldAt time.Duration
		over := false
		var watch func(entry *sim.Machine, req call.Request)
		watch = func(entry *sim.Machine, req call.Request) {
			entry.Process.Node.Call(req, func(r call.Reply) {
				if r.Err == nil && call.DigestOf(r.Result) != req.Shown {
					toldAt = s.Now
				} else if !over {
					s.After(ms, func() { entry.Process.Post(func() { watch(entry, req) }) })
				}
			})
		}
		for i := range players {
			entry, req := s.C, req
			if req.Caller = stage.PlayerNumber(i); slow {
				entry = []*sim.Machine{s.Owner, s.A, s.C, s.D}[i]
			}
			entry.Process.Post(func() { watch(entry, req) })
			if slow {
				s.Pass(20 * ms)
			}
		}
		if slow {
			s.SlowCalls, s.SlowTime = 1, 20*ms
		}
		s.Pass(6 * time.Second)
		if s.SlowCalls, over = 0, true; toldAt == 0 {
			s.Failf("2 s after her turn has come, the last watcher has not been told")
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "the time changes the result of one of an entry's watchers", Kind: stage.Strict, Play: watchTurnCome(false, false)},
	stage.Story{Name: "the time changes the result of one of a cut-off site's watchers", Kind: stage.Causal, Play: watchTurnCome(true, false)},
	stage.Story{Name: "the time changes the result of one watcher of a slow read", Kind: stage.Strict, Play: watchTurnCome(false, true)},
	stage.Story{Name: "time passes for a watched strict read", Kind: stage.Strict, Play: watchTimePass("", false), Catches: []string{"only a write changes a watched result"}},
	stage.Story{Name: "time passes for a watched bounded read that asks for its caller", Kind: stage.Bounded, Play: watchTimePass("me", false)},
	stage.Story{Name: "time passes for a watched causal read", Kind: stage.Causal, Play: watchTimePass("", false)},
	stage.Story{Name: "time passes for a read that is watched at a cut-off site", Kind: stage.Causal, Play: watchTimePass("", true)},
)
