package outbox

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
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// smallFeed gives the stage's function a feed that has little room, with a reader that has caught up.
func smallFeed(s *stage.Stage, readers ...string) *sim.Follower {
	s.FeedReaders, s.FeedShardBytes = readers, sim.SmallShard
	for _, m := range s.AllOf(member.Regional) {
		s.Restart(m)
		s.Await(sim.ProgressWithin, s.Weakness)
	}
	f := feedOf(s)
	f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: sim.SmallFeed})
	return f
}

// putOf is a write whose value can't be compressed.
func putOf(s *stage.Stage, bytes int) *sim.Request {
	var value strings.Builder
	for value.Len() < bytes {
		value.WriteString(strconv.FormatUint(s.Rand.Uint64(), 36))
	}
	r := s.Put()
	r.Arg.Key, r.Arg.Value = "large", new(value.String())
	return r
}

// writeSlowly gives each of some kilobytes a batch of its own.
func writeSlowly(s *stage.Stage, kilobytes int) {
	for range kilobytes {
		s.Do(s.Owner, putOf(s, 1<<10))
		s.Pass(450 * ms)
	}
}

func leave(f *sim.Follower) {
	f.Away = true
	f.Pass(3 * time.Second)
}

func page(f *sim.Follower, function string, q service.FeedQuery) (page service.ChangePage, err *call.Error) {
	q.Cursor = f.Cursors[function]
	err = sim.Outcome(f.World, func(done func(*call.Error)) {
		f.AskFeed(function, q, func(p service.ChangePage, err *call.Error) {
			page = p
			done(err)
		})
	})
	return page, err
}

// demandStop reads until the feed stops the reader, which must then get on only by accepting that.
func demandStop(f *sim.Follower, function string) {
	f.Await(sim.FedWithin, func() string {
		page, err := page(f, function, service.FeedQuery{})
		if err != nil && err.Code == call.FeedGap {
			return ""
		}
		f.Take(function, page)
		return "the reader isn't stopped"
	})
	if _, err := page(f, function, service.FeedQuery{}); err == nil || err.Code != call.FeedGap {
		f.Failf("a second request gets %v", err)
	}
	if page, err := page(f, function, service.FeedQuery{AcceptGap: true}); err != nil || !page.Gap {
		f.Failf("a reader that accepts the gap gets %v, and gap %v", err, page.Gap)
	}
}

func percentHeld(s *stage.Stage) (most int) {
	for _, m := range s.AllOf(member.Regional) {
		for _, h := range stage.Status(m).FeedHolds {
			most = max(most, h.Percent)
		}
	}
	return most
}

// fillBacklog writes until the group refuses.
func fillBacklog(s *stage.Stage) {
	for i := 0; ; i++ {
		r := putOf(s, 10)
		r.Arg.Value = new(strings.Repeat("x", 1000<<10))
		if s.Owner.Disk.VoterOf(s.G.Group).Header.Backlog.Bytes < 16<<20 && i < 20 {
			s.NewClient(s.Owner).Must(r, s.Owner, sim.ProgressWithin)
			continue
		}
		err := s.CallAt(s.Owner, stage.Invoking(s.G.Group, "put", `{"key":"refused","value":"x"}`, "refused")).Err
		if err == nil || err.Code != call.Overloaded || err.MaybeApplied || !strings.Contains(err.Detail, "feed") {
			s.Failf("after %d MB that the feed hasn't taken, a write gets %v", i, err)
		}
		return
	}
}

// volumes counts those of the stage's shard, and their bytes on one regional.
func volumes(s *stage.Stage) (count int, bytes int64) {
	for ; ; count++ {
		voter := s.B.Disk.VoterOf(volume(s, count))
		if voter == nil {
			return count, bytes
		}
		bytes += voter.Header.Bytes
	}
}

func shard(s *stage.Stage) state.Group {
	return feed.Shard(s.G.Function, feed.ShardOf(state.GroupOf(s.G.Group)))
}

func volume(s *stage.Stage, number int) call.Group {
	return call.Group{Function: feed.VolumeFunction, Name: shard(s).Public().Name + "/" + strconv.Itoa(number)}
}

// cutOffVolumes loses the frames that name one which begins so.
func cutOffVolumes(s *stage.Stage, name string) (lift func()) {
	s.Net.Loses = func(_ *sim.Machine, frame []byte) bool { return bytes.Contains(frame, []byte(name)) }
	return func() { s.Net.Loses = nil }
}

// completeBesideCut gives a function its first feed while most of its group's voters can't hear of that. The reader has yet to read.
func completeBesideCut(s *stage.Stage, afterDeploy func(), company ...*sim.Machine) *sim.Follower {
	back := s.Isolate(append(company, s.Owner, s.A)...)
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.Fed, s.FeedReaders = true, []string{sim.Warehouse}
	deployed := false
	s.B.Operate(s.Deployment(s.G.Function, 1), func(err *call.Error) { s.MustWork(err); deployed = true })
	if !s.Within(time.Minute, func() bool { return deployed }) {
		s.Failf("the deploy never ends")
	}
	afterDeploy()
	back()
	return &sim.Follower{World: s.World, Cursors: map[string]string{}, Latest: map[string]service.Change{}, MayMiss: true}
}

var _ = Stories.Tell(stage.Story{
	Name: "a complete feed's reader is away until the feed and a backlog are full", Kind: stage.Strict,
	Catches: []string{"a full shard takes more", "a shard drops what a reader lacks", "a full backlog takes more writes", "a full shard is sent whole batches"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s, sim.Warehouse)
		leave(f)
		if writeSlowly(s, 20); percentHeld(s) < service.FeedWarnsAt || percentHeld(s) == 100 {
			s.Failf("a shard that is over half full is said to be at %d%%", percentHeld(s))
		}
		f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 5, MaxBytes: sim.SmallFeed})
		writeSlowly(s, 20)
		fillBacklog(s)
		s.Pass(5 * time.Second)
		sent := 0
		s.Net.Tap = func(from, _ *sim.Machine, frame []byte) {
			if from == s.Owner {
				sent += len(frame)
			}
		}
		s.Pass(10 * time.Second)
		s.Net.Tap = nil
		if _, stored := volumes(s); stored > 5*sim.SmallShard || percentHeld(s) != 100 || stage.Status(s.Owner).Unfed != 1 || sent > 100<<10 {
			s.Failf("the volumes have %d bytes, %d%% is held, and the owner has sent %d bytes", stored, percentHeld(s), sent)
		}
		s.Do(s.C, s.Dump())
		f.Away = false
		f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 5, MaxBytes: 1 << 30})
		f.CatchUp()
		s.Do(s.Owner, s.Put())
		f.CatchUp()
	},
}, stage.Story{
	Name: "a complete feed is out of reach until a backlog is full, and the group is taken over", Kind: stage.Strict,
	Catches: []string{"a complete feed's backlog overflows"},
	Play: func(s *stage.Stage) {
		s.FeedReaders = []string{sim.Warehouse}
		f, back := feedOf(s), cutOffFeed(s, s.Owner)
		fillBacklog(s)
		s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
			at.Export(s.G.Group, func(_ []byte, err *call.Error) { done(err) })
		}))
		s.ImportAsItIs(s.ExportParts())
		s.Owner.Crash()
		back()
		s.NewClient(s.A).Must(s.Put(), s.A, sim.FedWithin)
		s.Owner.Start()
		f.CatchUp()
	},
}, stage.Story{
	Name: "an operator drops the reader that has filled a feed", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		f := smallFeed(s, sim.Warehouse, "absent")
		writeSlowly(s, 40)
		f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: sim.SmallFeed, Dropped: []string{"absent"}})
		writeSlowly(s, 10)
		f.CatchUp()
		leave(f)
		delete(f.Cursors, s.G.Function)
		if _, err := page(f, s.G.Function, service.FeedQuery{As: "absent"}); err == nil || err.Code != call.FeedGap {
			s.Failf("the dropped reader gets %v", err)
		}
	},
}, stage.Story{
	Name: "a full feed becomes complete", Kind: stage.Strict, Catches: []string{"a new reader holds all that is kept"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s)
		writeSlowly(s, 40)
		s.FeedReaders = []string{sim.Warehouse, "absent"}
		s.Demand("deploy", s.Deployment(s.G.Function, 1))
		writeSlowly(s, 5)
		f.CatchUp()
	},
}, stage.Story{
	Name: "a feed's shard is taken over by a regional that has missed a change of its settings", Kind: stage.Strict,
	Catches: []string{"a shard goes by its owner's old policy"},
	Play: func(s *stage.Stage) {
		f, shard := smallFeed(s), shard(s).Public()
		f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 3600, MaxBytes: sim.SmallFeed / 16})
		s.Pass(3 * time.Second)
		leave(f)
		regionals := s.AllOf(member.Regional)
		first := regionals[slices.IndexFunc(regionals, func(m *sim.Machine) bool { return member.IDOf(m.Name) == s.B.Disk.VoterOf(shard).Promised.Owner })]
		s.Net.Loses = func(to *sim.Machine, frame []byte) bool { // but for the root's own updates
			return to != first && bytes.Contains(frame, sim.Encode(sim.SmallFeed)) && !bytes.Contains(frame, []byte(directory.Root))
		}
		s.MustWork(s.Command(first, func(at *node.Node, done func(*call.Error)) {
			at.SetSetting(service.FeedSetting(s.G.Function), sim.Encode(service.FeedSettings{KeepSeconds: 3600, MaxBytes: sim.SmallFeed}), done)
		}))
		writeSlowly(s, 3)
		first.Crash()
		writeSlowly(s, 6)
		s.Net.Loses = nil
		first.Start()
		f.Away = false
		f.CatchUp()
	},
}, stage.Story{
	Name: "a reader is away while its feed's changes move to volumes, which are out of reach for a while", Kind: stage.Strict,
	Catches: []string{"a shard deletes what no volume has"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s)
		leave(f)
		lift := cutOffVolumes(s, feed.VolumeFunction)
		writeSlowly(s, 7)
		s.Pass(15 * time.Second)
		lift()
		writeSlowly(s, 18)
		f.Away = false
		f.CatchUp()
		writeSlowly(s, 100)
		if count, bytes := volumes(s); count < 4 || count > 20 || bytes > 5*sim.SmallShard {
			s.Failf("%d volumes have %d bytes", count, bytes)
		}
		f.CatchUp()
		f.SetFeed(s.G.Function, service.FeedSettings{KeepSeconds: 10, MaxBytes: sim.SmallFeed})
		s.Pass(20 * time.Second)
		if _, bytes := volumes(s); bytes > 0 {
			s.Failf("after their time, changes take %d bytes of the volumes", bytes)
		}
	},
}, stage.Story{
	Name: "a feed's volume stays out of reach", Kind: stage.Strict, Catches: []string{"a shard waits for one volume"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s)
		defer cutOffVolumes(s, volume(s, 0).String())()
		writeSlowly(s, 20)
		f.CatchUp()
	},
}, stage.Story{
	Name: "a complete feed is turned off, and on again", Kind: stage.Strict, Catches: []string{"a complete feed that was off stops no reader"},
	Play: func(s *stage.Stage) {
		s.FeedReaders = []string{sim.Warehouse}
		f := feedOf(s)
		leave(f)
		s.Demand("deploy", sim.Deployment(s.G.Function, 0))
		s.Do(s.Owner, s.Put())
		s.Demand("deploy", s.Deployment(s.G.Function, 1))
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "a group is first written while its complete feed is off", Kind: stage.Strict, Catches: []string{"a group from a feed's pause stops no reader"},
	Play: func(s *stage.Stage) {
		s.FeedReaders = []string{sim.Warehouse}
		f := feedOf(s)
		leave(f)
		s.Demand("deploy", sim.Deployment(s.G.Function, 0))
		s.Pass(time.Second)
		s.G = s.AddGroup(s.G.Function, s.G.Level)
		s.MustWriteAt(s.Owner, sim.ProgressWithin)
		s.Demand("deploy", s.Deployment(s.G.Function, 1))
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "voters that are cut off together write after the deploy that makes a feed complete", Kind: stage.Strict,
	Catches: []string{"a write that is late for a deploy stops no reader", "a reader's deploy awaits no node"},
	Play: func(s *stage.Stage) {
		f := completeBesideCut(s, func() { s.MustWriteAt(s.Owner, sim.FailOverWithin) })
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "a group is written and deleted in a cut, with a regional, after the deploy that makes its feed complete", Kind: stage.Strict,
	Catches: []string{"a group is deleted by an old catalog", "an owner that is behind ends its group"},
	Play: func(s *stage.Stage) {
		remove := func(entry *sim.Machine) {
			_ = s.Command(entry, func(at *node.Node, done func(*call.Error)) { at.Delete(s.G.Group, done) })
		}
		s.Drop(stage.Anyone, s.Owner, wire.Changes)
		f := completeBesideCut(s, func() {
			s.MustWriteAt(s.Owner, sim.FailOverWithin)
			remove(s.ByName["r1"])
		}, s.ByName["r1"])
		s.Drop(s.Owner, stage.Anyone, wire.Pull)
		remove(s.B)
		s.Heal()
		s.Groups = nil
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "voters that are cut off together write only before the deploy that makes a feed complete", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		f := completeBesideCut(s, func() {})
		f.Await(sim.FedWithin, func() string {
			page, err := page(f, s.G.Function, service.FeedQuery{})
			if err != nil && err.Code == call.FeedGap {
				s.Failf("the reader has missed nothing, and is stopped")
			}
			if len(page.Changes) == 0 {
				return "the group isn't copied"
			}
			return ""
		})
	},
}, stage.Story{
	Name: "a feed becomes complete, and is turned off before the group's next write", Kind: stage.Strict,
	Play: func(s *stage.Stage) {
		f := feedOf(s)
		s.Do(s.Owner, s.Put())
		f.CatchUp()
		leave(f)
		s.FeedReaders = []string{sim.Warehouse}
		s.Demand("deploy", s.Deployment(s.G.Function, 0))
		s.Demand("deploy", sim.Deployment(s.G.Function, 1))
		s.Do(s.Owner, s.Put())
		s.Demand("deploy", s.Deployment(s.G.Function, 0))
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "a group is deleted while its complete feed is full, and its disks are replaced in turn", Kind: stage.Strict,
	Catches: []string{"a deleted group is left unrepaired"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s, sim.Warehouse)
		leave(f)
		writeSlowly(s, 40)
		g := s.AddCounted(call.Strict)
		for feed.ShardOf(state.GroupOf(g.Group)) != feed.ShardOf(state.GroupOf(s.G.Group)) {
			g = s.AddCounted(call.Strict)
		}
		own := s.G
		s.G = g.TrackedGroup
		s.AddOne(g, s.Owner)
		s.SettleOn(s.Owner, s.A, s.B)
		s.G = own
		_ = s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) })
		for _, m := range []*sim.Machine{s.A, s.Owner, s.B} {
			s.Destroy(m)
			m.Start()
			s.Pass(10 * time.Second)
			s.Await(sim.RepairWithin, s.Weakness)
		}
		f.Away = false
		s.Await(sim.RepairWithin, func() string {
			if last := f.Latest[g.String()]; last.Method != state.DeleteMethod {
				return "the reader lacks the delete"
			}
			return ""
		})
		f.CatchUp()
	},
}, stage.Story{
	Name: "a recent feed drops changes that its reader lacks", Kind: stage.Strict, Catches: []string{"a reader passes a gap unasked"},
	Play: func(s *stage.Stage) {
		f := smallFeed(s)
		leave(f)
		writeSlowly(s, 60)
		demandStop(f, s.G.Function)
	},
}, stage.Story{
	Name: "a recent feed is out of reach until a backlog overflows", Kind: stage.Strict, Catches: []string{"an overflow stops no reader"},
	Play: func(s *stage.Stage) {
		f, c := feedOf(s), s.NewClient(s.Owner)
		leave(f)
		back := cutOffFeed(s, s.Owner)
		for range 18 {
			r := s.Put()
			r.Arg.Key, r.Arg.Value = "large", new(strings.Repeat("x", 1000<<10))
			c.Must(r, s.Owner, sim.ProgressWithin)
		}
		back()
		demandStop(f, s.G.Function)
		f.MayMiss, f.Away = true, false
		f.CatchUp()
	},
})
