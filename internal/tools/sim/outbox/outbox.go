package outbox

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// early is a group of a function that deployLater deploys.
var early = call.Group{Function: "later", Name: "x"}

func deployLater(s *stage.Stage) {
	err := s.Command(s.B, func(n *node.Node, done func(*call.Error)) {
		n.Deploy(early.Function, function.Code{Module: "release0", Export: "post"}, sim.Functions["post"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	if err != nil {
		s.Failf("deploy: %v", err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a short bad deploy meets messages and a timer", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.DeployPost(sim.BrokenRelease)
		s.Write(s.G.Group, "arm", sim.Argument{Key: "alarm", N: 1, Lat: 100})
		s.Mail(to, sim.Argument{})
		s.Mail(to, sim.Argument{})
		s.AwaitFailed(2) // the second message only waits
		s.Pass(s.UpTo(8 * time.Second))
		s.DeployPost(1)
	}, Catches: []string{"failed message is dropped", "failed timer is dropped"}},

	stage.Story{Name: "a long bad deploy ends after a restart, a move or the owner's death", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.DeployPost(sim.BrokenRelease)
		s.Write(s.G.Group, "arm", sim.Argument{Key: "alarm", N: 1, Lat: 100})
		for range 3 {
			s.Mail(to, sim.Argument{})
		}
		s.BackOff()
		sim.Pick(s.Rand, func() { s.Restart(s.Owner) }, func() { s.SettleOn(s.A, s.B, s.Owner) }, s.Owner.Crash)()
		s.Pass(3 * time.Second)
		s.DeployPost(1)
		s.AwaitGot(to.Group, 3, 3*time.Second)
	}, Catches: []string{"deploy retries nothing"}},

	stage.Story{Name: "a new message leaves before its sender hears that a long bad deploy has ended", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.DeployPost(sim.BrokenRelease)
		s.Mail(to, sim.Argument{})
		s.BackOff()
		s.Drop(stage.Anyone, s.Owner, wire.Changes)
		s.DeployPost(1)
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "send", Arg: sim.Argument{Key: to.Name}})
		s.Pass(time.Second)
	}, Catches: []string{"message passes those that a deploy has mended"}},

	stage.Story{Name: "a message is refused for a moment, and the answers are lost", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		hear := s.Drop(stage.Anyone, s.Owner, wire.Answer)
		s.Mail(to, sim.Argument{Limit: 2})
		s.Mail(to, sim.Argument{})
		s.Pass(time.Second)
		hear()
	}, Catches: []string{"failed message holds up nothing", "repeat of a bounce counts as taken"}},

	stage.Story{Name: "good messages pass poison, which is retried while one of them awaits its answer", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.Mail(to, sim.Argument{})
		s.Pass(30 * time.Second)
		s.AwaitGot(to.Group, 1, 5*time.Second)
		s.BackOff()
		hear := s.Drop(stage.Anyone, s.Owner, wire.Answer)
		s.Mail(to, sim.Argument{})
		s.Post.Immune = true
		if retried, err := s.Review(service.Review{Action: service.RetryFailed}); retried.Count != 1 {
			s.Failf("%d were retried: %v", retried.Count, err)
		}
		s.Pass(6 * time.Second)
		hear()
	}, Catches: []string{"retry takes the number of an open attempt"}},

	stage.Story{Name: "a late copy of a message comes after it was discarded", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, time.Second)
		deliver := s.Delay(s.Owner, s.C, wire.Call, func() { s.Mail(to, sim.Argument{Item: sim.Poison}) })
		s.Discard(to.Name, s.AwaitFailed(1))
		s.Post.Immune = true
		deliver()
		s.Pass(time.Second)
	}, Catches: []string{"bounce is not recorded"}},

	stage.Story{Name: "a message is discarded while its retry awaits an answer", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{Item: sim.Poison})
		ids := s.AwaitFailed(1)
		s.Drop(stage.Anyone, s.Owner, wire.Answer)
		s.Post.Immune = true
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Discard(to.Name, ids)
	}, Catches: []string{"open attempt is discarded"}},

	stage.Story{Name: "messages go to a function that comes later, and to a group that was deleted", Kind: stage.Posting, Play: func(s *stage.Stage) {
		gone := call.Group{Function: "post", Name: "gone"}
		s.Write(gone, "disarm", sim.Argument{Key: "none"})
		s.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(gone, done) })
		s.Write(s.G.Group, "send", sim.Argument{Key: gone.Name})
		s.Write(s.G.Group, "send", sim.Argument{Player: early.Function, Key: early.Name})
		s.AwaitFailed(2)
		if err := s.Command(s.A, func(n *node.Node, done func(*call.Error)) { n.Delete(s.G.Group, done) }); err == nil {
			s.Failf("a group was deleted with its failed messages")
		}
		deployLater(s)
		s.AwaitGot(early, 1, 3*time.Second)
		s.Discard(gone.Name, s.AwaitFailed(1))
	}},

	stage.Story{Name: "a function is deployed while a deposed owner looks for it, to send a message that has bounced", Kind: stage.Posting, Play: func(s *stage.Stage) {
		releaseOwner := s.Hold(s.Owner, stage.Anyone, wire.Call)
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "send", Arg: sim.Argument{Player: early.Function, Key: early.Name}})
		s.A.Campaign(s.G)
		s.AwaitFailed(1)
		releaseSuccessor := s.Hold(s.A, stage.Anyone, wire.Call)
		deployLater(s)
		releaseOwner()
		s.Pass(time.Second)
		releaseSuccessor()
		s.AwaitFailed(0)
		s.AwaitGot(early, 1, time.Second)
	}, Catches: []string{"deposed owner posts to a new function"}},

	stage.Story{Name: "a message and a timer fail while the clocks are ahead", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		step := func(skew time.Duration) {
			s.Jump(skew)
			s.Pass(2 * time.Second)
		}
		s.Write(s.G.Group, "arm", sim.Argument{Key: "alarm", Item: sim.Poison, N: 1, Lat: 100})
		s.Mail(to, sim.Argument{Item: sim.Poison})
		step(3 * time.Hour)
		s.Post.Immune = true
		step(0)
	}, Catches: []string{"retry waits for a clock that was ahead"}},

	stage.Story{Name: "a repeating timer meets an outage, slow runs and a bad deploy", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Write(s.G.Group, "beat", sim.Argument{Lat: 200})
		s.Sleep(10 * time.Second)
		s.SlowCalls, s.SlowTime = 1, time.Second
		s.Pass(3 * time.Second)
		s.SlowCalls = 0
		s.DeployPost(sim.BrokenRelease)
		s.Pass(2 * time.Second)
		s.DeployPost(1)
		s.Pass(2 * time.Second)
		if s.Write(s.G.Group, "disarm", sim.Argument{Key: "beat"}); s.CountIn(s.G.Group, "ticks") < 18*5 {
			s.Failf("the timer has stopped")
		}
	}, Catches: []string{"skipped ticks go untold"}},

	stage.Story{Name: "a late copy of a message comes after its receiver has forgotten the sender", Kind: stage.Posting, Play: func(s *stage.Stage) {
		hub := s.AddReceiver()
		s.Mail(hub, sim.Argument{})
		s.AwaitGot(hub.Group, 1, time.Second)
		deliver := s.Delay(s.Owner, s.C, wire.Call, func() { s.Mail(hub, sim.Argument{}) })
		s.AwaitGot(hub.Group, 2, sim.ProgressWithin)
		s.Crowd(hub)
		if s.OutlastCounts(); s.PeersOf(hub) > 0 {
			s.Failf("the receiver still knows %d senders", s.PeersOf(hub))
		}
		deliver()
		s.Pass(time.Second)
		s.Mail(hub, sim.Argument{})
	}, Catches: []string{"forgotten message runs again"}},

	stage.Story{Name: "a sender misses an answer for longer than counts are kept", Kind: stage.Posting, Play: func(s *stage.Stage) {
		hub := s.AddReceiver()
		hold := func(d time.Duration) {
			s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(s.G.Group, d, done) })
		}
		s.Mail(hub, sim.Argument{})
		s.AwaitGot(hub.Group, 1, time.Second)
		hear := s.Drop(stage.Anyone, s.Owner, wire.Answer)
		s.Mail(hub, sim.Argument{})
		s.AwaitGot(hub.Group, 2, time.Second)
		hold(time.Hour)
		s.Pass(6 * time.Second)
		hear()
		s.Crowd(hub)
		s.OutlastCounts()
		hold(0)
		s.Pass(2 * time.Second)
	}, Catches: []string{"receiver forgets a sender unasked"}},

	stage.Story{Name: "a backup outlasts the counts", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Demand("keep counts", func(n *node.Node, done func(*call.Error)) {
			n.SetSetting(service.KeepCountsUntil, strconv.AppendInt(nil, s.WallMillis()+(20*time.Minute).Milliseconds(), 10), done)
		})
		s.Crowd(s.G)
		if s.OutlastCounts(); s.PeersOf(s.G) < 70 {
			s.Failf("the group knows %d senders of 70 during the backup", s.PeersOf(s.G))
		}
		if s.OutlastCounts(); s.PeersOf(s.G) != 0 {
			s.Failf("the group still knows %d senders after the backup", s.PeersOf(s.G))
		}
	}, Catches: []string{"counts are forgotten during a backup"}},
)
