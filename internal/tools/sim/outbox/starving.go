package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a watch is held by an owner that only its entry can reach", Kind: stage.Strict, Play: func(s *stage.Stage) {
	watch := stage.Invoking(s.G.Group, "dump", `{}`, "")
	watch.After = s.CallAt(s.C, watch).Version
	watch.Watch, watch.Timeout = true, call.WatchWindow+5*time.Second
	shown := false
	s.Send(s.C, watch, func(reply call.Reply) { shown = reply.Version > watch.After })
	s.Pass(time.Second)
	cutOff := sim.Pick(s.Rand, []*sim.Machine{s.A, s.B}, []*sim.Machine{s.B})
	for _, m := range cutOff {
		s.Drop(s.Owner, m)
		s.Drop(m, s.Owner)
	}
	s.B.Campaign(s.G)
	s.Stranger().Must(s.Put(), s.B, sim.FailOverWithin)
	if !s.Within(3*time.Second, func() bool { return shown }) {
		s.Failf("the watch doesn't show a write of the next owner")
	}
}})
