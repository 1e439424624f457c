package deploys

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a long bad deploy ends while the idle sender's owner is dead", Kind: stage.Posting, Play: func(s *stage.Stage) {
		mendBesideDeadOwner(s, func() {})
	}},

	stage.Story{Name: "a long bad deploy ends while the idle sender's owner is dead, and its other voters have restarted", Kind: stage.Posting, Play: func(s *stage.Stage) {
		mendBesideDeadOwner(s, func() { restartFollowers(s) })
	}, Catches: []string{"a search notes no failing voters"}},

	stage.Story{Name: "a long bad deploy ends while the idle sender's owner is dead, and its other voters are in their first search", Kind: stage.Posting, Play: func(s *stage.Stage) {
		mendBesideDeadOwner(s, func() {
			s.ReadTime = 1000 * time.Hour
			restartFollowers(s)
			s.ReadTime = 0
		})
		restartFollowers(s)
	}, Catches: []string{"failing voters are known before any search"}},

	stage.Story{Name: "a deploy changes the code of a read that is watched", Kind: stage.Strict, Play: func(s *stage.Stage) { watchThroughDeploy(s, func() {}) }},

	stage.Story{Name: "a watched group moves just after a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchThroughDeploy(s, func() { s.Demand("move", stage.Moving(s.G.Group, s.A)) })
	}, Catches: []string{"a new owner overlooks a deploy"}},
)

func mendBesideDeadOwner(s *stage.Stage, meanwhile func()) {
	to := s.AddReceiver()
	s.DeployPost(sim.BrokenRelease)
	s.Mail(to, sim.Argument{})
	s.BackOff()
	s.Pass(15 * time.Second)
	meanwhile()
	s.Owner.Crash()
	s.Pass(5 * time.Second)
	s.DeployPost(1)
	s.AwaitGot(to.Group, 1, 6*time.Second)
}

func restartFollowers(s *stage.Stage) {
	s.RestartCleanly(s.A)
	s.RestartCleanly(s.B)
}

func watchThroughDeploy(s *stage.Stage, then func()) {
	watch := stage.Invoking(s.G.Group, "dump", `{}`, "")
	first := s.CallAt(s.C, watch)
	watch.Watch, watch.After, watch.Timeout = true, first.Version, call.WatchWindow+5*time.Second
	var next call.Reply
	s.Send(s.C, watch, func(reply call.Reply) { next = reply })
	s.Pass(time.Second)
	s.Demand("deploy", sim.Deployment("kv", 1))
	then()
	if !s.Within(3*time.Second, func() bool { return next.FunctionVersion > first.FunctionVersion && next.Version > first.Version }) {
		s.Failf("the watch goes on showing what the old code gave")
	}
}
