package backups

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{
	Name: "a quiet group's archive drops old results, and their writes don't run again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		quiet, restored := stage.Named("kv", "quiet"), stage.Named("kv", "restored")
		prompt, late, ahead := s.Add(0), s.Add(-time.Hour), s.Add(time.Hour)
		export := func() (archive []byte) {
			s.Demand("export", func(at *node.Node, done func(*call.Error)) {
				at.Export(quiet, func(part []byte, err *call.Error) {
					archive = part
					done(err)
				})
			})
			return archive
		}
		want := func(archive []byte, r *sim.Request, held bool) {
			if bytes.Contains(archive, []byte(state.ParseRequestID(r.ID))) != held {
				s.Failf("whether the archive has the record of %s should be %t", r.ID, held)
			}
		}
		send := func(g call.Group, r *sim.Request, want call.Code) {
			if got := s.Unrecorded(s.Owner, g, r.Method, r.Arg, r.ID, call.Order{}); got != want {
				s.Failf("%s gets %q at %s; want %q", r.ID, got, g, want)
			}
		}
		for _, r := range []*sim.Request{prompt, late, ahead} {
			send(quiet, r, "")
		}
		s.Pass(30 * time.Second)
		young := export()
		want(young, prompt, true)
		want(young, late, true)
		if s.Pass(45 * time.Second); s.Chance(0.5) {
			s.Restart(s.Owner) // which loses the count of the group's age
		}
		old := export()
		want(old, prompt, false)
		want(old, late, false)
		want(old, ahead, true)
		s.ImportUnder(0, restored, old)
		send(restored, prompt, call.RequestExpired)
		send(restored, late, call.RequestExpired)
		send(restored, s.Add(0), "")
		send(quiet, prompt, "")
	}, Catches: []string{"an archive drops records and keeps its horizon"},
})
