package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func deployBusyPost(s *stage.Stage) {
	s.MustWork(s.Command(s.B, func(n *node.Node, done func(*call.Error)) {
		n.Deploy("post", function.Code{Module: "busy", Export: "busy post"}, sim.Functions["busy post"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

// unsettle makes one fault at the voters of a sender or its receiver, and gives its end.
func unsettle(s *stage.Stage, groups ...*sim.TrackedGroup) (end func()) {
	m := sim.Pick(s.Rand, s.Owner, s.B, s.C, s.C, s.D, s.ByName["r1"], s.ByName["r2"])
	switch s.Rand.IntN(5) {
	case 0:
		m.Crash()
		return m.Start
	case 1:
		return s.Isolate(m)
	case 2:
		return s.Drop(stage.Anyone, m, wire.Answer)
	case 3:
		return s.Hold(m, stage.Anyone, wire.Call)
	}
	g := sim.Pick(s.Rand, groups...)
	return func() {
		_ = s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Move(g.Group, m.Name, done) }) // it may be refused
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a group sends another 5,000 messages a second", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		deployBusyPost(s)
		s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: 1500})
		s.AwaitGot(to.Group, 1500, 300*ms)
	}},

	stage.Story{Name: "batches meet faults and refusals", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		deployBusyPost(s)
		s.SlowCalls, s.SlowTime = sim.Pick(s.Rand, 0, 0.3, 1), 20*ms
		for range 6 {
			s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: 40, From: 29})
			s.Pass(s.UpTo(100 * ms))
			end := unsettle(s, s.G, to)
			s.Pass(s.UpTo(1500 * ms))
			end()
		}
		s.SlowCalls = 0
	}, Catches: []string{"a batch that has begun counts as run"}},

	stage.Story{Name: "poison is retried while a slow batch that passes it is sent twice", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		deployBusyPost(s)
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.BackOff()
		s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: 200})
		s.SlowCalls, s.SlowTime = 1, 10*ms
		s.Pass(100 * ms)
		s.Post.Immune = true
		_, _ = s.Review(service.Review{Action: service.RetryFailed})
		for _, m := range []*sim.Machine{s.A, s.Owner, s.A} { // each new owner hears how far the batch has come, while it goes on
			_ = s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Move(s.G.Group, m.Name, done) })
			s.Mail(to, sim.Argument{})
		}
		s.SlowCalls = 0
	}, Catches: []string{"a retry takes a number from a batch"}},

	stage.Story{Name: "a receiver loses the first runs of a batch, and is back at its node before a slow one ends", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		deployBusyPost(s)
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		answer := s.Delay(s.C, s.Owner, wire.Answer, func() { s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: 50}) })
		batch := s.Delay(s.Owner, s.C, wire.Call, answer)
		heard := s.Drop(s.C, stage.Anyone)
		s.SlowCalls, s.SlowTime = 0.2, 10*time.Second
		batch()
		s.Pass(20 * ms)
		s.SlowCalls = 0
		s.Drop(s.Owner, stage.Anyone, wire.Call)
		s.CountIn(to.Group, "")
		heard()
		_ = s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Move(to.Group, s.C.Name, done) })
		s.Pass(s.SlowTime)
	}, Catches: []string{"a batch outlives its owner"}},

	stage.Story{Name: "messages wait for a receiver that is out, and their sender's node says so", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		deployBusyPost(s)
		back := s.Isolate(s.C, s.D)
		s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: 30})
		s.Pass(4 * time.Second)
		info, _ := s.Inspect(s.A, s.G)
		for _, b := range []*service.Backlog{stage.Status(s.Owner).Waiting, info.Waiting} {
			if b == nil || b.Messages != 30 || b.OldestMs < 3000 || b.From != s.G.String() || b.To != to.String() {
				s.Failf("the backlog is given as %+v", b)
			}
		}
		back()
		s.AwaitGot(to.Group, 30, sim.ProgressWithin)
		if s.Pass(2 * time.Second); stage.Status(s.Owner).Waiting != nil {
			s.Failf("a backlog that is over is still reported")
		}
	}},
)
