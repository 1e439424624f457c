package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "the first of a crowd has a forged session", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := s.AsideAt()
		read := call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Watch: true, Timeout: 15 * time.Second}
		seen := s.CallAt(s.Owner, stage.Invoking(g.Group, "count", `{"key":"n"}`, ""))
		token, _ := session.Parse(seen.Session)
		honest := session.Token{Route: token.Route}
		token.Past.Seq, token.Past.NextVersion = token.Past.Seq+1000, 0
		var last call.Reply
		s.Owner.Process.Post(func() {
			read.After, read.Session = seen.Version, token.String()
			for range 2 { // the first may leave alone
				s.Owner.Process.Node.Call(read, func(call.Reply) {})
			}
			read.Session = honest.String()
			s.Owner.Process.Node.Call(read, func(r call.Reply) { last = r })
		})
		s.Pass(100 * ms)
		g.Add(s.Owner)
		if s.Pass(time.Second); last.Err != nil || last.Version <= seen.Version {
			s.Failf("a second after the write, the other watcher has %+v", last)
		}
	}, Catches: []string{"a shared read carries its first watcher's past"}},
)
