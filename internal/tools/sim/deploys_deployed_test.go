package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = deploysStories.tell(
	story{"a long bad deploy ends while the idle sender's owner is dead", posting, func(s *stage) {
		to := s.addReceiver()
		s.deployPost(brokenRelease)
		s.mail(to, argument{})
		s.backOff()
		s.pass(15 * time.Second)
		s.owner.crash()
		s.pass(5 * time.Second)
		s.deployPost(1)
		s.awaitGot(to.Group, 1, 6*time.Second)
	}, nil},

	story{"a deploy changes the code of a read that is watched", strict, func(s *stage) { watchThroughDeploy(s, func() {}) }, nil},

	story{"a watched group moves just after a deploy", strict, func(s *stage) {
		watchThroughDeploy(s, func() { s.demand("move", moving(s.g.Group, s.a)) })
	}, []string{"a new owner overlooks a deploy"}},
)

func watchThroughDeploy(s *stage, then func()) {
	watch := invoking(s.g.Group, "dump", `{}`, "")
	first := s.callAt(s.c, watch)
	watch.Watch, watch.After, watch.Timeout = true, first.Version, call.WatchWindow+5*time.Second
	var next call.Reply
	s.send(s.c, watch, func(reply call.Reply) { next = reply })
	s.pass(time.Second)
	s.demand("deploy", deployment("kv", 1))
	then()
	if !s.within(3*time.Second, func() bool { return next.FunctionVersion > first.FunctionVersion && next.Version > first.Version }) {
		s.failf("the watch goes on showing what the old code gave")
	}
}
