package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func TestSeedsWithFeeds(t *testing.T) {
	t.Parallel()
	summary := sweep(t, FedFrom, *seeds/5)
	t.Logf("\n%s", summary)
	for _, name := range []string{"fed repeats", "fed calls by admin", "fed calls by group", "fed calls by timer", "fed $expire", "fed $migrate", "fed $import", "fed $patch", "fed $delete", "full feeds",
		"moves", "takeovers"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

// feed has the stage's function opt in. Its group has been written before, so the feed begins with a gap.
func (s *stage) feed() *follower {
	s.fed = true
	s.demand("deploy", s.deployment(s.g.Function, 1))
	f := s.follow()
	f.throughGap(s, func() { s.do(s.owner, s.put()) })
	return f
}

// throughGap demands that what a story does leaves one gap, and then a whole copy.
func (f *follower) throughGap(s *stage, play func()) {
	gaps := f.stats["fed gaps"]
	f.mayMiss = true
	play()
	f.catchUp()
	f.await(fedWithin, func() string {
		if f.latest[s.g.String()].Partial {
			return "the copy doesn't end"
		}
		return ""
	})
	f.pass(5 * time.Second)
	if f.catchUp(); f.stats["fed gaps"] != gaps+1 {
		f.failf("the feed has %d more gaps", f.stats["fed gaps"]-gaps)
	}
	f.mayMiss = false
}

// cutOffFeed lets a machine commit, but not ship.
func (s *stage) cutOffFeed(m *machine) (lift func()) { return s.drop(m, anyone, wire.Call) }

// strandChange ends an owner that has held a change for a while. Nobody calls the group, and the change must come all the same.
func (s *stage) strandChange(held time.Duration, end func(*machine), within time.Duration) {
	f := s.feed()
	lift := s.cutOffFeed(s.owner)
	written := s.newClient(s.owner).must(s.put(), s.owner, progressWithin).Version
	s.pass(held)
	end(s.owner)
	lift()
	f.awaitFed(s.g.Group, written, within)
}

var _ = outboxStories.tell(story{
	name: "an owner that is cut off from its voters reaches the feed", kind: strict, catches: []string{"an uncommitted change is fed"},
	play: func(s *stage) {
		f := s.feed()
		lift := s.drop(s.owner, anyone, wire.Update)
		s.begin(s.owner, s.put())
		s.pass(600 * ms)
		s.owner.crash()
		lift()
		s.newClient(s.a).must(s.put(), s.a, progressWithin)
		s.heal()
		f.catchUp()
	},
}, story{
	name: "an owner restarts with changes for the feed", kind: strict,
	play: func(s *stage) { s.strandChange(0, s.restart, 10*time.Second) },
}, story{
	name: "an owner stays dead with changes for the feed", kind: strict,
	play: func(s *stage) { s.strandChange(0, (*machine).crash, 80*time.Second) },
}, story{
	name: "an owner restarts with changes that the feed has long failed to take", kind: strict, catches: []string{"a backlog wakes no voter"},
	play: func(s *stage) {
		s.strandChange(15*time.Second, func(m *machine) {
			m.crashKeeping(len(m.disk.turnEnds))
			m.start()
		}, 6*time.Minute) // only the group's wake gives it an owner
	},
}, story{
	name: "the feed is out of reach for a while", kind: strict, catches: []string{"a batch counts as stored unanswered"},
	play: func(s *stage) {
		f := s.feed()
		lift := s.cutOffFeed(s.owner)
		s.do(s.owner, s.put())
		s.pass(8 * time.Second)
		unfed := s.owner.status().Unfed
		lift()
		s.do(s.owner, s.put())
		if f.catchUp(); unfed != 1 || !s.within(time.Second, func() bool { return s.owner.status().Unfed == 0 }) {
			s.failf("status counts %d unfed groups, and afterwards %d", unfed, s.owner.status().Unfed)
		}
	},
}, story{
	name: "a backlog fills while the feed is out of reach", kind: strict,
	play: func(s *stage) {
		f, c := s.feed(), s.newClient(s.owner)
		f.throughGap(s, func() {
			defer s.cutOffFeed(s.owner)()
			for i := range 18 {
				r := s.put()
				r.arg.Key, r.arg.Value = fmt.Sprint("large", i%2), new(strings.Repeat("x", 1000<<10))
				c.must(r, s.owner, progressWithin)
			}
		})
	},
}, story{
	name: "a function opts out of its feed, and in again", kind: causal, catches: []string{"a gap in the feed goes unmarked"},
	play: func(s *stage) {
		f := s.feed()
		f.throughGap(s, func() {
			s.demand("deploy", deployment(s.g.Function, 0))
			s.do(s.owner, s.put())
			s.demand("deploy", s.deployment(s.g.Function, 1))
			s.do(s.owner, s.put())
		})
	},
}, story{
	name: "a large import reaches the feed in parts, through a takeover", kind: strict,
	play: func(s *stage) {
		f := s.feed()
		s.importAsItIs(s.exportParts())
		s.pass(s.upTo(time.Second))
		s.restart(s.owner)
		s.await(fedWithin, func() string {
			if last := f.latest[s.g.String()]; last.Method != state.CopyMethod || last.Partial {
				return "the copy doesn't end"
			}
			return ""
		})
		f.catchUp()
	},
}, story{
	name: "large values are overwritten before their changes have left", kind: strict, catches: []string{"a change goes on referring to a value that changes"},
	play: func(s *stage) {
		f := s.feed()
		overwrite := func() {
			r := s.put()
			r.arg.Key, r.arg.Value = "large", new(strings.Repeat(r.arg.Key, 2<<10))
			s.do(s.owner, r)
		}
		lift := s.cutOffFeed(s.owner)
		if overwrite(); s.owner.disk.voterOf(s.g.Group).Header.Backlog.Bytes > 1<<10 {
			s.failf("a quiet group stores its value twice")
		}
		overwrite()
		overwrite()
		lift()
		f.catchUp()
		s.cutOffFeed(s.owner)
		overwrite()
		s.owner.crash()
		f.catchUp()
		s.owner.start()
	},
}, story{
	name: "a fed group is patched, turned back and deleted", kind: causal,
	catches: []string{"a patch fits any version", "an import only adds to the feed", "a delete outruns the feed"},
	play: func(s *stage) {
		f := s.feed()
		g := s.asideAt(s.c)
		f.meddled = append(f.meddled, g.Group)
		old := g.export()
		patch := func(at *node.Node, done func(*call.Error)) { f.patch(at, g.Group, old.Bytes(), done) }
		s.mustWork(s.command(s.b, patch))
		if err := s.command(s.b, patch); err == nil || err.Code != call.Conflict {
			s.failf("a patch of an old version gives %v", err)
		}
		g.add(s.c)
		f.catchUp()
		s.mustWork(g.restore(old))
		f.catchUp()
		g.add(s.owner)
		s.mustWork(g.delete())
		f.catchUp()
	},
})

var _ = outboxStories.tell(story{
	name: "an edge asks to read a feed", kind: strict,
	play: func(s *stage) {
		s.feed()
		if s.command(s.c, func(at *node.Node, done func(*call.Error)) {
			at.ReadFeed(s.g.Function, service.FeedQuery{}, func(_ service.PageDecoder, err *call.Error) { done(err) })
		}) == nil {
			s.failf("an edge has read the feed")
		}
	},
})

// If it stored each attempt, what has yet to commit would soon fit no frame.
func TestAShardWithNoQuorumStoresNoBatch(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		f, regionals := s.feed(), s.allOf(member.Regional)
		for _, left := range regionals {
			others := slices.DeleteFunc(slices.Clone(regionals), func(m *machine) bool { return m == left })
			for _, m := range others {
				m.crashKeeping(len(m.disk.turnEnds))
			}
			s.pass(5 * time.Second)
			s.do(s.owner, s.putLarge())
			s.pass(time.Minute)
			for _, m := range others {
				m.start()
			}
			s.await(progressWithin, s.weakness)
			if f.catchUp(); f.stats["fed repeats"] > 20 {
				s.failf("the feed has %d repeats", f.stats["fed repeats"])
			}
		}
	})
}

func TestCodeThatWasStoredWithoutItsFeedGetsItWhenDeployedAgain(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.demand("deploy", deployment(s.g.Function, 1)) // as a release with no feeds reads the manifest
		s.feed()
	})
}
