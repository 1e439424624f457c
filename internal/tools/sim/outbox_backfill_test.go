package sim

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// awaitFed doesn't call the group, since that would give it an owner.
func (f *follower) awaitFed(g call.Group, version uint64, within time.Duration) {
	f.await(within, func() string {
		if fed := f.latest[g.String()].Version; fed < version {
			return fmt.Sprintf("the feed of %s stays at version %d of %d", g, fed, version)
		}
		return ""
	})
}

// writeUnfed turns the feed off, writes the stage's group, and has the story turn it on again. That write must show with no other.
func (s *stage) writeUnfed(play func(write, turnOn func())) {
	f, written := s.feed(), uint64(0)
	f.throughGap(s, func() {
		s.demand("deploy", deployment(s.g.Function, 0))
		play(func() { written = s.newClient(s.owner).must(s.put(), s.owner, progressWithin).Version },
			func() { s.mustWork(s.command(s.b, s.deployment(s.g.Function, 1))) })
		f.awaitFed(s.g.Group, written, fedWithin)
	})
}

var _ = outboxStories.tell(story{
	name: "an owner is cut off from the deploy that turns a feed on", kind: strict, catches: []string{"a feed waits for a group's next write"},
	play: func(s *stage) {
		s.writeUnfed(func(write, turnOn func()) {
			defer s.isolate(s.owner, s.a)()
			s.pass(3 * time.Second)
			turnOn()
			write()
		})
	},
}, story{
	name: "an owner is down while its function's feed comes back", kind: strict,
	play: func(s *stage) {
		s.writeUnfed(func(write, turnOn func()) {
			write()
			s.owner.crash()
			s.pass(3 * time.Second)
			if turnOn(); s.chance(0.5) {
				s.owner.start()
			}
		})
	},
}, story{
	name: "a group is deleted while its function's feed is off", kind: causal, catches: []string{"a delete goes unreported while the feed is off"},
	play: func(s *stage) {
		f := s.feed()
		g := s.asideAt(s.c)
		f.catchUp(g.Group)
		s.demand("deploy", deployment(s.g.Function, 0))
		s.mustWork(g.delete())
		s.demand("deploy", s.deployment(s.g.Function, 1))
		f.catchUp(g.Group)
	},
})

// Such groups fill a batch with nothing.
func TestATurnEndsThoughOverAThousandFedGroupsOfAShardAwaitTheirCommits(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		f := s.feed()
		var groups []call.Group
		for n := 0; len(groups) < 1100*s.lanes; n++ {
			if g := named(s.g.Function, "idle"+strconv.Itoa(n)); feed.ShardOf(state.GroupOf(g)) == 0 {
				groups = append(groups, g)
			}
		}
		add := func(g call.Group) call.Request { return invoking(g, "add", `{"key":"n","n":1}`, "") }
		for _, g := range groups {
			s.mustWork(s.callAt(s.owner, add(g)).Err)
		}
		commit := s.hold(s.owner, anyone, wire.Update)
		for _, g := range groups {
			s.send(s.owner, add(g), func(call.Reply) {})
		}
		s.pass(time.Second)
		commit()
		for _, g := range groups {
			f.awaitFed(g, 2, fedWithin)
		}
	})
}

func TestALargeBatchIsNotRepeatedWhileItMayBeOnItsWay(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		f, r := s.feed(), s.put()
		noise := make([]byte, 900_000) // which doesn't compress
		for i := range noise {
			noise[i] = 'a' + byte(s.rand.IntN(26))
		}
		r.arg.Value = new(string(noise))
		repeats, arrive := f.stats["fed repeats"], s.hold(s.owner, anyone, wire.Call)
		s.do(s.owner, r)
		s.pass(1500 * ms)
		arrive()
		f.catchUp()
		if s.pass(5 * time.Second); f.stats["fed repeats"] > repeats {
			s.failf("the feed has %d repeats", f.stats["fed repeats"]-repeats)
		}
	})
}
