package sim

import (
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// busyPost is "post" with more methods.
var busyPost = func() map[string]method {
	methods := maps.Clone(postMethods)
	// It sends N messages, of which every From'th is refused once.
	methods["burst"] = method{true, current(func(c *invocation) {
		first := c.add("sent/"+c.arg.Key, c.arg.N) - c.arg.N + 1
		for n := first; n < first+c.arg.N; n++ {
			message := argument{N: n}
			if c.arg.From > 0 && n%int64(c.arg.From) == 0 {
				message.Limit = 1
			}
			c.emit(function.Effect{Op: function.Send, To: named("post", c.arg.Key), Method: "receive", Value: encode(message)})
		}
	})}
	functions["busy post"] = native{call.Strict, "audit", methods}
	return methods
}()

func (s *stage) deployBusyPost() {
	s.mustWork(s.command(s.b, func(n *node.Node, done func(*call.Error)) {
		n.Deploy("post", function.Code{Module: "busy", Export: "busy post"}, functions["busy post"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

// unsettle makes one fault at the voters of a sender or its receiver, and gives its end.
func (s *stage) unsettle(groups ...*group) (end func()) {
	m := pick(s.rand, s.owner, s.b, s.c, s.c, s.d, s.byName["r1"], s.byName["r2"])
	switch s.rand.IntN(5) {
	case 0:
		m.crash()
		return m.start
	case 1:
		return s.isolate(m)
	case 2:
		return s.drop(anyone, m, wire.Answer)
	case 3:
		return s.hold(m, anyone, wire.Call)
	}
	g := pick(s.rand, groups...)
	return func() {
		_ = s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Move(g.Group, m.Name, done) }) // it may be refused
	}
}

var _ = outboxStories.tell(
	story{"a group sends another 5,000 messages a second", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployBusyPost()
		s.write(s.g.Group, "burst", argument{Key: to.Name, N: 1500})
		s.awaitGot(to.Group, 1500, 300*ms)
	}, nil},

	story{"batches meet faults and refusals", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployBusyPost()
		s.slowCalls, s.slowTime = pick(s.rand, 0, 0.3, 1), 20*ms
		for range 6 {
			s.write(s.g.Group, "burst", argument{Key: to.Name, N: 40, From: 29})
			s.pass(s.upTo(100 * ms))
			end := s.unsettle(s.g, to)
			s.pass(s.upTo(1500 * ms))
			end()
		}
		s.slowCalls = 0
	}, []string{"a batch that has begun counts as run"}},

	story{"poison is retried while a slow batch that passes it is sent twice", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployBusyPost()
		s.mail(to, argument{Item: poison})
		s.backOff()
		s.write(s.g.Group, "burst", argument{Key: to.Name, N: 200})
		s.slowCalls, s.slowTime = 1, 10*ms
		s.pass(100 * ms)
		s.post.immune = true
		_, _ = s.review(service.Review{Action: service.RetryFailed})
		for _, m := range []*machine{s.a, s.owner, s.a} { // each new owner hears how far the batch has come, while it goes on
			_ = s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Move(s.g.Group, m.Name, done) })
			s.mail(to, argument{})
		}
		s.slowCalls = 0
	}, []string{"a retry takes a number from a batch"}},

	story{"a receiver loses the first runs of a batch, and is back at its node before a slow one ends", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployBusyPost()
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, progressWithin)
		answer := s.delay(s.c, s.owner, wire.Answer, func() { s.write(s.g.Group, "burst", argument{Key: to.Name, N: 50}) })
		batch := s.delay(s.owner, s.c, wire.Call, answer)
		heard := s.drop(s.c, anyone)
		s.slowCalls, s.slowTime = 0.2, 10*time.Second
		batch()
		s.pass(20 * ms)
		s.slowCalls = 0
		s.drop(s.owner, anyone, wire.Call)
		s.countIn(to.Group, "")
		heard()
		_ = s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Move(to.Group, s.c.Name, done) })
		s.pass(s.slowTime)
	}, []string{"a batch outlives its owner"}},

	story{"messages wait for a receiver that is out, and their sender's node says so", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployBusyPost()
		back := s.isolate(s.c, s.d)
		s.write(s.g.Group, "burst", argument{Key: to.Name, N: 30})
		s.pass(4 * time.Second)
		info, _ := s.inspect(s.a, s.g)
		for _, b := range []*service.Backlog{s.owner.status().Waiting, info.Waiting} {
			if b == nil || b.Messages != 30 || b.OldestMs < 3000 || b.From != s.g.String() || b.To != to.String() {
				s.failf("the backlog is given as %+v", b)
			}
		}
		back()
		s.awaitGot(to.Group, 30, progressWithin)
		if s.pass(2 * time.Second); s.owner.status().Waiting != nil {
			s.failf("a backlog that is over is still reported")
		}
	}, nil},
)
