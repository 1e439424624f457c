package watches

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "keys end at a watched site that is cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		watchEnds(s, s.C, func() { s.Isolate(s.C) }, true)
	}, Catches: []string{"a site's watch overlooks the end of a key", "a watch waits for the owner alone"}},

	stage.Story{Name: "keys end at a watched site that is cut off with a neighbour", Kind: stage.Causal, Play: func(s *stage.Stage) {
		watchEnds(s, s.C, func() { s.Isolate(s.C, s.D) }, true)
	}},

	stage.Story{Name: "keys end at a watched owner that is cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		watchEnds(s, s.Owner, func() { s.Isolate(s.Owner) }, true)
	}},
	stage.Story{Name: "keys end at a watched site that has restarted while cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.KeepsMemory = true // after an unclean start it would answer nothing
		watchEnds(s, s.C, func() { s.Isolate(s.C); s.C.CrashKeeping(len(s.C.Disk.TurnEnds)); s.C.Start() }, true)
	}},
	stage.Story{Name: "keys end at a watched site that has restarted with a wrong clock while cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		watchEnds(s, s.C, func() { s.Isolate(s.C); s.C.CrashKeeping(len(s.C.Disk.TurnEnds)); s.C.Skew -= time.Minute; s.C.Start() }, false)
		s.C.Skew += time.Minute
	}},
)

// watchEnds demands that a watch soon shows the end of each key: during a held read, and between two.
func watchEnds(s *stage.Stage, site *sim.Machine, cut func(), hasTime bool) {
	sign := s.NewSign()
	var seen call.Reply
	ask := func(req call.Request) {
		req.Group, req.Session, req.Timeout = sign, seen.Session, 15*time.Second
		if seen = s.CallAt(site, req); seen.Err != nil {
			s.Failf("%s fails: %v", req.Method, seen.Err)
		}
	}
	look := func(held bool) {
		ask(call.Request{Method: "look", Argument: []byte("{}"), Watch: held, After: seen.Version})
	}
	show := func(key string, lifetime time.Duration) (end time.Duration) {
		end = s.Now + lifetime
		ask(call.Request{Method: "show", Argument: sim.Encode(sim.Argument{Key: key, Lat: lifetime.Milliseconds()}), ID: s.TimedID(0)})
		return end
	}
	awaitEnd := func(key string, end time.Duration) {
		if !strings.Contains(string(seen.Result), key) {
			s.Failf("before the end of %q, a read gives %s", key, seen.Result)
		}
		for strings.Contains(string(seen.Result), key) {
			if look(true); s.Now > end+1500*ms {
				s.Failf("%v after the end of %q, a watch gets %s", s.Now-end, key, seen.Result)
			}
		}
	}

	for range 3 {
		look(false)
		s.Pass(200 * ms)
	}
	first, second := show("first", 6*time.Second), show("second", 12*time.Second)
	s.Pass(time.Second)
	cut()
	s.Pass(3 * time.Second)
	look(false)
	if !hasTime {
		s.Pass(first + 200*ms - s.Now)
		if reply := s.CallAt(site, stage.Invoking(sign, "look", "{}", "")); reply.Err == nil || reply.Err.Code != call.NoQuorum {
			s.Failf("a site that can't tell whether a key has ended gives %s, and the error %v", reply.Result, reply.Err)
		}
		return
	}
	awaitEnd("first", first)
	s.Pass(second + 200*ms - s.Now)
	awaitEnd("second", second)
	reads := 0
	for until := s.Now + time.Minute; s.Now < until; reads++ {
		look(true)
	}
	if reads > 15 {
		s.Failf("a quiet minute takes a watch %d reads", reads)
	}
}
