package watches

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

// The far entry is none of the neighbours that the owner's watchers warn, and a watch gives it no cause to probe.
func TestAWatchFollowsATakeoverAsQuicklyAsACall(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *stage.Takes/4; seed++ {
		for _, far := range []bool{false, true} {
			if failure := (stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) { watchThroughOutage(s, far) }}).Take(seed); failure != "" {
				t.Fatalf("take %d, far %v: %s", seed, far, failure)
			}
		}
	}
}

func watchThroughOutage(s *stage.Stage, far bool) {
	watcher, caller := s.C, s.D
	if far {
		watcher, caller = s.Annex("x"), s.Annex("y")
	}
	read := stage.Invoking(s.G.Group, "dump", `{}`, "")
	s.CallAt(caller, read)
	watch := read
	watch.Watch, watch.After, watch.Timeout = true, s.CallAt(watcher, read).Version, call.WatchWindow+time.Second

	var shownAt, answeredAt time.Duration
	s.Send(watcher, watch, func(reply call.Reply) {
		if shownAt = s.Now; reply.Err != nil || reply.Version <= watch.After {
			s.Failf("the watch ends with version %d and error %v", reply.Version, reply.Err)
		}
	})
	s.Do(s.Owner, s.Dump())
	s.Pass(2 * time.Second)
	began := s.Now
	s.Isolate(s.Owner)
	s.Begin(s.A, s.Put())
	s.Send(caller, read, func(call.Reply) { answeredAt = s.Now })
	s.Within(call.WatchWindow, func() bool { return shownAt > 0 && answeredAt > 0 })
	// A watch is shown only what has committed, and so may be one commit and one way behind.
	if shownAt == 0 || shownAt > answeredAt+50*ms {
		s.Failf("a call was answered after %v, and the watch after %v", answeredAt-began, shownAt-began)
	}
}
