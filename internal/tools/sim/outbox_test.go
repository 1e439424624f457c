package sim

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// addReceiver makes a second group, which is owned by c.
func (s *stage) addReceiver() *group {
	sender, to := s.g, s.addGroup("post", call.Strict)
	s.g = to
	s.write(to.Group, "lease", argument{Key: "k", Lat: 1})
	s.settleOn(s.c, s.d, s.byName["r1"])
	s.g = sender
	return to
}

// write is a call that the world makes no record of.
func (s *stage) write(g call.Group, method string, arg argument) {
	id := s.timedID(0)
	s.await(progressWithin, func() string {
		if reply := s.callAt(s.a, call.Request{Group: g, Method: method, Argument: encode(arg), ID: id}); reply.Err != nil {
			return reply.Err.Error()
		}
		return ""
	})
}

func (s *stage) mail(to *group, arg argument) {
	arg.Key = to.Name
	s.write(s.g.Group, "send", arg)
}

func (s *stage) countIn(g call.Group, key string) int64 {
	var result struct{ Counts map[string]int64 }
	_ = json.Unmarshal(s.callAt(s.d, call.Request{Group: g, Method: "audit", Argument: []byte("{}")}).Result, &result)
	return result.Counts[key]
}

func (s *stage) awaitGot(to call.Group, want int64, limit time.Duration) {
	s.await(limit, func() string {
		if got := s.countIn(to, "got/"+s.g.Name); got != want {
			return to.String() + " has got " + strconv.FormatInt(got, 10) + " messages, not " + strconv.FormatInt(want, 10)
		}
		return ""
	})
	s.pass(200 * ms) // for the answer
}

func (s *stage) review(review service.Review) (reviewed service.Reviewed, err *call.Error) {
	err = s.command(s.a, func(n *node.Node, done func(*call.Error)) {
		n.Review(s.g.Group, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	})
	return reviewed, err
}

// awaitFailed waits until the nodes report, and the group lists, so many.
func (s *stage) awaitFailed(want int) (ids []string) {
	s.await(progressWithin, func() string {
		var reported int64
		for _, m := range s.machines {
			if m.process != nil {
				reported += m.status().Failed
			}
		}
		listed, _ := s.review(service.Review{})
		if int(reported) != want || len(listed.Failed) != want {
			return strconv.Itoa(int(reported)) + " have failed by the nodes' word, and the group lists " + string(encode(listed))
		}
		ids = nil
		for _, f := range listed.Failed {
			ids = append(ids, f.ID)
		}
		return ""
	})
	return ids
}

func (s *stage) discard(to string, ids []string) {
	discarded, _ := s.review(service.Review{Action: service.DiscardFailed, IDs: ids})
	s.post.discarded = map[[2]string]int64{{s.g.Name, to}: int64(discarded.Count)}
}

func (s *stage) deployPost(release int) {
	if err := s.command(s.b, deployment("post", release)); err != nil {
		s.failf("deploy: %v", err)
	}
}

// early is a group of a function that deployLater deploys.
var early = call.Group{Function: "later", Name: "x"}

func (s *stage) deployLater() {
	err := s.command(s.b, func(n *node.Node, done func(*call.Error)) {
		n.Deploy(early.Function, function.Code{Module: "release0", Export: "post"}, functions["post"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	if err != nil {
		s.failf("deploy: %v", err)
	}
}

// backOff lets so long pass that what has failed is next tried in minutes.
func (s *stage) backOff() {
	for range 11 {
		s.sleep(6 * time.Minute)
	}
}

// crowd gives a group so many counts that it will forget those that it can.
func (s *stage) crowd(hub *group) {
	for i := range 70 {
		s.write(call.Group{Function: "post", Name: "s" + strconv.Itoa(i)}, "send", argument{Key: hub.Name})
	}
	s.pass(time.Second)
}

// outlastCounts lets so long pass that a crowded group has forgotten its idle peers.
func (s *stage) outlastCounts() {
	s.sleep(11 * time.Minute)
	s.pass(8 * time.Second)
}

func (s *stage) peersOf(g *group) (peers int) {
	err := s.command(s.d, func(n *node.Node, done func(*call.Error)) {
		n.Export(g.Group, func(data []byte, err *call.Error) {
			if archive, unread := state.ParseArchive(data); unread == nil {
				peers = len(archive.Info().Mail)
			}
			done(err)
		})
	})
	if err != nil {
		s.failf("export: %v", err)
	}
	return peers
}

var _ = outboxStories.tell(
	story{"a short bad deploy meets messages and a timer", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployPost(brokenRelease)
		s.write(s.g.Group, "arm", argument{Key: "alarm", N: 1, Lat: 100})
		s.mail(to, argument{})
		s.mail(to, argument{})
		s.awaitFailed(2) // the second message only waits
		s.pass(s.upTo(8 * time.Second))
		s.deployPost(1)
	}, []string{"failed message is dropped", "failed timer is dropped"}},

	story{"a long bad deploy ends after a restart, a move or the owner's death", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployPost(brokenRelease)
		s.write(s.g.Group, "arm", argument{Key: "alarm", N: 1, Lat: 100})
		for range 3 {
			s.mail(to, argument{})
		}
		s.backOff()
		pick(s.rand, func() { s.restart(s.owner) }, func() { s.settleOn(s.a, s.b, s.owner) }, s.owner.crash)()
		s.pass(3 * time.Second)
		s.deployPost(1)
		s.awaitGot(to.Group, 3, 3*time.Second)
	}, []string{"deploy retries nothing"}},

	story{"a new message leaves before its sender hears that a long bad deploy has ended", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployPost(brokenRelease)
		s.mail(to, argument{})
		s.backOff()
		s.drop(anyone, s.owner, wire.Changes)
		s.deployPost(1)
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "send", arg: argument{Key: to.Name}})
		s.pass(time.Second)
	}, []string{"message passes those that a deploy has mended"}},

	story{"a message is refused for a moment, and the answers are lost", posting, func(s *stage) {
		to := s.addReceiver()
		hear := s.drop(anyone, s.owner, wire.Answer)
		s.mail(to, argument{Limit: 2})
		s.mail(to, argument{})
		s.pass(time.Second)
		hear()
	}, []string{"failed message holds up nothing", "repeat of a bounce counts as taken"}},

	story{"good messages pass poison, which is retried while one of them awaits its answer", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{Item: poison})
		s.mail(to, argument{})
		s.pass(30 * time.Second)
		s.awaitGot(to.Group, 1, 5*time.Second)
		s.backOff()
		hear := s.drop(anyone, s.owner, wire.Answer)
		s.mail(to, argument{})
		s.post.immune = true
		if retried, err := s.review(service.Review{Action: service.RetryFailed}); retried.Count != 1 {
			s.failf("%d were retried: %v", retried.Count, err)
		}
		s.pass(6 * time.Second)
		hear()
	}, []string{"retry takes the number of an open attempt"}},

	story{"a late copy of a message comes after it was discarded", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, time.Second)
		deliver := s.delay(s.owner, s.c, wire.Call, func() { s.mail(to, argument{Item: poison}) })
		s.discard(to.Name, s.awaitFailed(1))
		s.post.immune = true
		deliver()
		s.pass(time.Second)
	}, []string{"bounce is not recorded"}},

	story{"a message is discarded while its retry awaits an answer", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{Item: poison})
		ids := s.awaitFailed(1)
		s.drop(anyone, s.owner, wire.Answer)
		s.post.immune = true
		s.awaitGot(to.Group, 1, progressWithin)
		s.discard(to.Name, ids)
	}, []string{"open attempt is discarded"}},

	story{"messages go to a function that comes later, and to a group that was deleted", posting, func(s *stage) {
		gone := call.Group{Function: "post", Name: "gone"}
		s.write(gone, "disarm", argument{Key: "none"})
		s.demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(gone, done) })
		s.write(s.g.Group, "send", argument{Key: gone.Name})
		s.write(s.g.Group, "send", argument{Player: early.Function, Key: early.Name})
		s.awaitFailed(2)
		if err := s.command(s.a, func(n *node.Node, done func(*call.Error)) { n.Delete(s.g.Group, done) }); err == nil {
			s.failf("a group was deleted with its failed messages")
		}
		s.deployLater()
		s.awaitGot(early, 1, 3*time.Second)
		s.discard(gone.Name, s.awaitFailed(1))
	}, nil},

	story{"a function is deployed while a deposed owner looks for it, to send a message that has bounced", posting, func(s *stage) {
		releaseOwner := s.hold(s.owner, anyone, wire.Call)
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "send", arg: argument{Player: early.Function, Key: early.Name}})
		s.a.campaign(s.g)
		s.awaitFailed(1)
		releaseSuccessor := s.hold(s.a, anyone, wire.Call)
		s.deployLater()
		releaseOwner()
		s.pass(time.Second)
		releaseSuccessor()
		s.awaitFailed(0)
		s.awaitGot(early, 1, time.Second)
	}, []string{"deposed owner posts to a new function"}},

	story{"a message and a timer fail while the clocks are ahead", posting, func(s *stage) {
		to := s.addReceiver()
		step := func(skew time.Duration) {
			s.jump(skew)
			s.pass(2 * time.Second)
		}
		s.write(s.g.Group, "arm", argument{Key: "alarm", Item: poison, N: 1, Lat: 100})
		s.mail(to, argument{Item: poison})
		step(3 * time.Hour)
		s.post.immune = true
		step(0)
	}, []string{"retry waits for a clock that was ahead"}},

	story{"a repeating timer meets an outage, slow runs and a bad deploy", posting, func(s *stage) {
		s.write(s.g.Group, "beat", argument{Lat: 200})
		s.sleep(10 * time.Second)
		s.slowCalls, s.slowTime = 1, time.Second
		s.pass(3 * time.Second)
		s.slowCalls = 0
		s.deployPost(brokenRelease)
		s.pass(2 * time.Second)
		s.deployPost(1)
		s.pass(2 * time.Second)
		if s.write(s.g.Group, "disarm", argument{Key: "beat"}); s.countIn(s.g.Group, "ticks") < 18*5 {
			s.failf("the timer has stopped")
		}
	}, []string{"skipped ticks go untold"}},

	story{"a late copy of a message comes after its receiver has forgotten the sender", posting, func(s *stage) {
		hub := s.addReceiver()
		s.mail(hub, argument{})
		s.awaitGot(hub.Group, 1, time.Second)
		deliver := s.delay(s.owner, s.c, wire.Call, func() { s.mail(hub, argument{}) })
		s.awaitGot(hub.Group, 2, progressWithin)
		s.crowd(hub)
		if s.outlastCounts(); s.peersOf(hub) > 0 {
			s.failf("the receiver still knows %d senders", s.peersOf(hub))
		}
		deliver()
		s.pass(time.Second)
		s.mail(hub, argument{})
	}, []string{"forgotten message runs again"}},

	story{"a sender misses an answer for longer than counts are kept", posting, func(s *stage) {
		hub := s.addReceiver()
		hold := func(d time.Duration) {
			s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(s.g.Group, d, done) })
		}
		s.mail(hub, argument{})
		s.awaitGot(hub.Group, 1, time.Second)
		hear := s.drop(anyone, s.owner, wire.Answer)
		s.mail(hub, argument{})
		s.awaitGot(hub.Group, 2, time.Second)
		hold(time.Hour)
		s.pass(6 * time.Second)
		hear()
		s.crowd(hub)
		s.outlastCounts()
		hold(0)
		s.pass(2 * time.Second)
	}, []string{"receiver forgets a sender unasked"}},

	story{"a backup outlasts the counts", posting, func(s *stage) {
		s.demand("keep counts", func(n *node.Node, done func(*call.Error)) {
			n.SetSetting(service.KeepCountsUntil, strconv.AppendInt(nil, s.wallMillis()+(20*time.Minute).Milliseconds(), 10), done)
		})
		s.crowd(s.g)
		if s.outlastCounts(); s.peersOf(s.g) < 70 {
			s.failf("the group knows %d senders of 70 during the backup", s.peersOf(s.g))
		}
		if s.outlastCounts(); s.peersOf(s.g) != 0 {
			s.failf("the group still knows %d senders after the backup", s.peersOf(s.g))
		}
	}, []string{"counts are forgotten during a backup"}},
)
