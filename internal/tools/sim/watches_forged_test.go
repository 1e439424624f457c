package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

var _ = watchesStories.tell(
	story{"the first of a crowd has a forged session", strict, func(s *stage) {
		g := s.asideAt()
		read := call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Watch: true, Timeout: 15 * time.Second}
		seen := s.callAt(s.owner, invoking(g.Group, "count", `{"key":"n"}`, ""))
		token, _ := session.Parse(seen.Session)
		honest := session.Token{Route: token.Route}
		token.Past.Seq, token.Past.NextVersion = token.Past.Seq+1000, 0
		var last call.Reply
		s.owner.process.post(func() {
			read.After, read.Session = seen.Version, token.String()
			for range 2 { // the first may leave alone
				s.owner.process.node.Call(read, func(call.Reply) {})
			}
			read.Session = honest.String()
			s.owner.process.node.Call(read, func(r call.Reply) { last = r })
		})
		s.pass(100 * ms)
		g.add(s.owner)
		if s.pass(time.Second); last.Err != nil || last.Version <= seen.Version {
			s.failf("a second after the write, the other watcher has %+v", last)
		}
	}, []string{"a shared read carries its first watcher's past"}},
)
