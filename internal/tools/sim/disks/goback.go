package disks

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// mustResendByID demands that the group's one message waits for an operator's word, and then runs.
func mustResendByID(s *stage.Stage, to *sim.TrackedGroup) {
	ids := s.AwaitFailed(1)
	s.Post.Immune = true
	_, _ = s.Review(service.Review{Action: service.RetryFailed})
	s.Pass(time.Second)
	s.AwaitFailed(1)
	_, _ = s.Review(service.Review{Action: service.RetryFailed, IDs: ids})
	s.AwaitGot(to.Group, 2, sim.ProgressWithin)
}

// feedKV gives kv a feed that the history knows nothing of.
func feedKV(s *stage.Stage) {
	s.Fed = true
	s.Demand("deploy", s.Deployment("kv", 1))
	s.Fed = false
}

func readFeed(s *stage.Stage, q service.FeedQuery) (page service.ChangePage, err *call.Error) {
	err = s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
		at.ReadFeed("kv", q, func(decode service.PageDecoder, err *call.Error) {
			if err == nil {
				page, err = decode()
			}
			done(err)
		})
	})
	return page, err
}

// awaitReset demands that the feed stops a reader, and then gives a group's keys anew.
func awaitReset(s *stage.Stage, g *sim.Counted, cursor string) {
	s.Await(time.Minute, func() string {
		_, stopped := readFeed(s, service.FeedQuery{Cursor: cursor})
		page, _ := readFeed(s, service.FeedQuery{Cursor: cursor, AcceptGap: true})
		reset := slices.ContainsFunc(page.Changes, func(c service.Change) bool { return c.Group == g.Name && c.Reset && c.Version > g.Version })
		return unless(reset && stopped != nil && stopped.Code == call.FeedGap, fmt.Sprintf("a reader gets %v, and then %+v", stopped, page))
	})
}

var _ = Stories.Tell(
	stage.Story{Name: "a group is recovered with a failed message, whose later attempts it has forgotten", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.AwaitFailed(1)
		lift := s.Drop(stage.Anyone, s.B, wire.Update)
		s.Pass(3 * time.Second)
		s.LoseForGood(s.Owner, s.A)
		lift()
		mustRecover(s, s.G.Group, service.Recovery{}, service.WasRecovered, "")
		mustResendByID(s, to)
	}, Catches: []string{"a group that has gone back trusts its counts"}},

	stage.Story{Name: "a loss is accepted with a failed message, whose later attempts are forgotten", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Remember()
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.AwaitFailed(1)
		s.LoseAndAccept(s.D, func() {})
		mustResendByID(s, to)
	}},

	stage.Story{Name: "a loss is accepted behind a feed's reader, and the group stays idle", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		feedKV(s)
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		var read service.ChangePage
		s.LoseAndAccept(s.D, func() {
			s.AddOne(g, s.Owner)
			s.Pass(2 * time.Second)
			read, _ = readFeed(s, service.FeedQuery{AcceptGap: true})
		})
		awaitReset(s, g, "")
		awaitReset(s, g, read.Cursor)
		g.Count--
		for range 3 { // so the log passes the cursor
			s.AddOne(g, s.Owner)
			s.Pass(time.Second)
		}
		page, _ := readFeed(s, service.FeedQuery{Cursor: read.Cursor, AcceptGap: true})
		if read.Cursor == "" || !slices.ContainsFunc(page.Changes, func(c service.Change) bool { return c.Group == g.Name && c.Version == 1 }) {
			s.Failf("the cursor %q of the lost history keeps its place: %+v", read.Cursor, page)
		}
	}, Catches: []string{"a cursor outlasts an accepted loss"}},

	stage.Story{Name: "a group with a feed has no replica left, and begins again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		feedKV(s)
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		s.LoseForGood(s.Owner, s.A, s.B)
		mustRecover(s, g.Group, service.Recovery{Force: true}, service.WasRecovered, "no keys")
		awaitReset(s, g, "")
	}, Catches: []string{"a blank recovery stops no reader"}},
)
