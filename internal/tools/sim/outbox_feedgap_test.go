package sim

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// smallFeed gives the stage's function a feed that has little room, with a reader that has caught up.
func (s *stage) smallFeed(readers ...string) *follower {
	s.feedReaders, s.feedShardBytes = readers, smallShard
	for _, m := range s.allOf(member.Regional) {
		s.restart(m)
		s.await(progressWithin, s.weakness)
	}
	f := s.feed()
	f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: smallFeed})
	return f
}

// putOf is a write whose value can't be compressed.
func (s *stage) putOf(bytes int) *request {
	var value strings.Builder
	for value.Len() < bytes {
		value.WriteString(strconv.FormatUint(s.rand.Uint64(), 36))
	}
	r := s.put()
	r.arg.Key, r.arg.Value = "large", new(value.String())
	return r
}

// writeSlowly gives each of some kilobytes a batch of its own.
func (s *stage) writeSlowly(kilobytes int) {
	for range kilobytes {
		s.do(s.owner, s.putOf(1<<10))
		s.pass(450 * ms)
	}
}

func (f *follower) leave() {
	f.away = true
	f.pass(3 * time.Second)
}

func (f *follower) page(function string, q service.FeedQuery) (page service.ChangePage, err *call.Error) {
	q.Cursor = f.cursors[function]
	err = outcome(f.world, func(done func(*call.Error)) {
		f.askFeed(function, q, func(p service.ChangePage, err *call.Error) {
			page = p
			done(err)
		})
	})
	return page, err
}

// demandStop reads until the feed stops the reader, which must then get on only by accepting that.
func (f *follower) demandStop(function string) {
	f.await(fedWithin, func() string {
		page, err := f.page(function, service.FeedQuery{})
		if err != nil && err.Code == call.FeedGap {
			return ""
		}
		f.take(function, page)
		return "the reader isn't stopped"
	})
	if _, err := f.page(function, service.FeedQuery{}); err == nil || err.Code != call.FeedGap {
		f.failf("a second request gets %v", err)
	}
	if page, err := f.page(function, service.FeedQuery{AcceptGap: true}); err != nil || !page.Gap {
		f.failf("a reader that accepts the gap gets %v, and gap %v", err, page.Gap)
	}
}

func (s *stage) percentHeld() (most int) {
	for _, m := range s.allOf(member.Regional) {
		for _, h := range m.status().FeedHolds {
			most = max(most, h.Percent)
		}
	}
	return most
}

// fillBacklog writes until the group refuses.
func (s *stage) fillBacklog() {
	for i := 0; ; i++ {
		r := s.putOf(10)
		r.arg.Value = new(strings.Repeat("x", 1000<<10))
		if s.owner.disk.voterOf(s.g.Group).Header.Backlog.Bytes < 16<<20 && i < 20 {
			s.newClient(s.owner).must(r, s.owner, progressWithin)
			continue
		}
		err := s.callAt(s.owner, invoking(s.g.Group, "put", `{"key":"refused","value":"x"}`, "refused")).Err
		if err == nil || err.Code != call.Overloaded || err.MaybeApplied || !strings.Contains(err.Detail, "feed") {
			s.failf("after %d MB that the feed hasn't taken, a write gets %v", i, err)
		}
		return
	}
}

// volumes counts those of the stage's shard, and their bytes on one regional.
func (s *stage) volumes() (count int, bytes int64) {
	for ; ; count++ {
		voter := s.b.disk.voterOf(s.volume(count))
		if voter == nil {
			return count, bytes
		}
		bytes += voter.Header.Bytes
	}
}

func (s *stage) shard() state.Group {
	return feed.Shard(s.g.Function, feed.ShardOf(state.GroupOf(s.g.Group)))
}

func (s *stage) volume(number int) call.Group {
	return call.Group{Function: feed.VolumeFunction, Name: s.shard().Public().Name + "/" + strconv.Itoa(number)}
}

// cutOffVolumes loses the frames that name one which begins so.
func (s *stage) cutOffVolumes(name string) (lift func()) {
	s.net.loses = func(_ *machine, frame []byte) bool { return bytes.Contains(frame, []byte(name)) }
	return func() { s.net.loses = nil }
}

var _ = outboxStories.tell(story{
	name: "a complete feed's reader is away until the feed and a backlog are full", kind: strict,
	catches: []string{"a full shard takes more", "a shard drops what a reader lacks", "a full backlog takes more writes", "a full shard is sent whole batches"},
	play: func(s *stage) {
		f := s.smallFeed(warehouse)
		f.leave()
		if s.writeSlowly(20); s.percentHeld() < service.FeedWarnsAt || s.percentHeld() == 100 {
			s.failf("a shard that is over half full is said to be at %d%%", s.percentHeld())
		}
		f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 5, MaxBytes: smallFeed})
		s.writeSlowly(20)
		s.fillBacklog()
		s.pass(5 * time.Second)
		sent := 0
		s.net.tap = func(from, _ *machine, frame []byte) {
			if from == s.owner {
				sent += len(frame)
			}
		}
		s.pass(10 * time.Second)
		s.net.tap = nil
		if _, stored := s.volumes(); stored > 5*smallShard || s.percentHeld() != 100 || s.owner.status().Unfed != 1 || sent > 100<<10 {
			s.failf("the volumes have %d bytes, %d%% is held, and the owner has sent %d bytes", stored, s.percentHeld(), sent)
		}
		s.do(s.c, s.dump())
		f.away = false
		f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 5, MaxBytes: 1 << 30})
		f.catchUp()
		s.do(s.owner, s.put())
		f.catchUp()
	},
}, story{
	name: "a complete feed is out of reach until a backlog is full, and the group is taken over", kind: strict,
	catches: []string{"a complete feed's backlog overflows"},
	play: func(s *stage) {
		s.feedReaders = []string{warehouse}
		f, back := s.feed(), s.cutOffFeed(s.owner)
		s.fillBacklog()
		s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
			at.Export(s.g.Group, func(_ []byte, err *call.Error) { done(err) })
		}))
		s.importAsItIs(s.exportParts())
		s.owner.crash()
		back()
		s.newClient(s.a).must(s.put(), s.a, fedWithin)
		s.owner.start()
		f.catchUp()
	},
}, story{
	name: "an operator drops the reader that has filled a feed", kind: strict,
	play: func(s *stage) {
		f := s.smallFeed(warehouse, "absent")
		s.writeSlowly(40)
		f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: smallFeed, Dropped: []string{"absent"}})
		s.writeSlowly(10)
		f.catchUp()
		f.leave()
		delete(f.cursors, s.g.Function)
		if _, err := f.page(s.g.Function, service.FeedQuery{As: "absent"}); err == nil || err.Code != call.FeedGap {
			s.failf("the dropped reader gets %v", err)
		}
	},
}, story{
	name: "a full feed becomes complete", kind: strict, catches: []string{"a new reader holds all that is kept"},
	play: func(s *stage) {
		f := s.smallFeed()
		s.writeSlowly(40)
		s.feedReaders = []string{warehouse, "absent"}
		s.demand("deploy", s.deployment(s.g.Function, 1))
		s.writeSlowly(5)
		f.catchUp()
	},
}, story{
	name: "a feed's shard is taken over by a regional that has missed a change of its settings", kind: strict,
	catches: []string{"a shard goes by its owner's old policy"},
	play: func(s *stage) {
		f, shard := s.smallFeed(), s.shard().Public()
		f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: smallFeed / 16})
		s.pass(3 * time.Second)
		f.leave()
		regionals := s.allOf(member.Regional)
		first := regionals[slices.IndexFunc(regionals, func(m *machine) bool { return member.IDOf(m.Name) == s.b.disk.voterOf(shard).Promised.Owner })]
		s.net.loses = func(to *machine, frame []byte) bool { // but for the root's own updates
			return to != first && bytes.Contains(frame, encode(smallFeed)) && !bytes.Contains(frame, []byte(directory.Root))
		}
		s.mustWork(s.command(first, func(at *node.Node, done func(*call.Error)) {
			at.SetSetting(service.FeedSetting(s.g.Function), encode(service.FeedSettings{KeepSeconds: 3600, MaxBytes: smallFeed}), done)
		}))
		s.writeSlowly(3)
		first.crash()
		s.writeSlowly(6)
		s.net.loses = nil
		first.start()
		f.away = false
		f.catchUp()
	},
}, story{
	name: "a reader is away while its feed's changes move to volumes, which are out of reach for a while", kind: strict,
	catches: []string{"a shard deletes what no volume has"},
	play: func(s *stage) {
		f := s.smallFeed()
		f.leave()
		lift := s.cutOffVolumes(feed.VolumeFunction)
		s.writeSlowly(7)
		s.pass(15 * time.Second)
		lift()
		s.writeSlowly(18)
		f.away = false
		f.catchUp()
		s.writeSlowly(100)
		if count, bytes := s.volumes(); count < 4 || count > 20 || bytes > 5*smallShard {
			s.failf("%d volumes have %d bytes", count, bytes)
		}
		f.catchUp()
		f.setFeed(s.g.Function, service.FeedSettings{KeepSeconds: 10, MaxBytes: smallFeed})
		s.pass(20 * time.Second)
		if _, bytes := s.volumes(); bytes > 0 {
			s.failf("after their time, changes take %d bytes of the volumes", bytes)
		}
	},
}, story{
	name: "a feed's volume stays out of reach", kind: strict, catches: []string{"a shard waits for one volume"},
	play: func(s *stage) {
		f := s.smallFeed()
		defer s.cutOffVolumes(s.volume(0).String())()
		s.writeSlowly(20)
		f.catchUp()
	},
}, story{
	name: "a complete feed is turned off, and on again", kind: strict, catches: []string{"a complete feed that was off stops no reader"},
	play: func(s *stage) {
		s.feedReaders = []string{warehouse}
		f := s.feed()
		f.leave()
		s.demand("deploy", deployment(s.g.Function, 0))
		s.do(s.owner, s.put())
		s.demand("deploy", s.deployment(s.g.Function, 1))
		f.demandStop(s.g.Function)
	},
}, story{
	name: "a recent feed drops changes that its reader lacks", kind: strict, catches: []string{"a reader passes a gap unasked"},
	play: func(s *stage) {
		f := s.smallFeed()
		f.leave()
		s.writeSlowly(60)
		f.demandStop(s.g.Function)
	},
}, story{
	name: "a recent feed is out of reach until a backlog overflows", kind: strict, catches: []string{"an overflow stops no reader"},
	play: func(s *stage) {
		f, c := s.feed(), s.newClient(s.owner)
		f.leave()
		back := s.cutOffFeed(s.owner)
		for range 18 {
			r := s.put()
			r.arg.Key, r.arg.Value = "large", new(strings.Repeat("x", 1000<<10))
			c.must(r, s.owner, progressWithin)
		}
		back()
		f.demandStop(s.g.Function)
		f.mayMiss, f.away = true, false
		f.catchUp()
	},
})
