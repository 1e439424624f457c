package sim

import (
	"cmp"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func (s *stage) raiseBarrier(step int) (barrier uint64) {
	s.demand("raise a barrier", func(n *node.Node, done func(*call.Error)) {
		n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: step, After: n.Barrier()}, func(raised uint64, err *call.Error) {
			barrier = raised
			done(err)
		})
	})
	return barrier
}

// beginRestore raises a barrier, without waiting for nodes that can't hear of it.
func (s *stage) beginRestore() (barrier uint64) {
	r1 := s.byName["r1"]
	r1.process.post(func() {
		r1.process.node.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: r1.process.node.Barrier()}, func(uint64, *call.Error) {})
	})
	s.pass(500 * ms)
	_ = s.command(r1, func(n *node.Node, done func(*call.Error)) {
		barrier = n.Barrier()
		done(nil)
	})
	return barrier
}

func (s *stage) restoreSender(archive []byte) {
	barrier := s.beginRestore()
	if err := s.command(s.a, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(s.g.Group, archive, done) }); err != nil || barrier == 0 {
		s.failf("the import under barrier %d gave %v", barrier, err)
	}
}

func (s *stage) importUnder(barrier uint64, g call.Group, archive []byte) {
	s.demand("import", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(g, archive, done) })
}

func (s *stage) holdUnder(barrier uint64, d time.Duration) *call.Error {
	return s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(s.g.Group, d, done) })
}

func (s *stage) wantVersion(g call.Group, want uint64, otherwise string) {
	s.pass(time.Second)
	if archive, _ := state.ParseArchive(s.saved(g)); archive.Version != want {
		s.failf("%s: version %d, not %d", otherwise, archive.Version, want)
	}
}

func (s *stage) versionOf(g call.Group) uint64 {
	archive, _ := state.ParseArchive(s.saved(g))
	return archive.Version
}

var _ = backupsStories.tell(
	story{"a copy of a write comes after the restore that undid it", strict, func(s *stage) {
		archive := s.saved(s.g.Group)
		s.do(s.c, s.dump()) // for the route
		write := call.Request{Group: s.g.Group, Method: "add", Argument: encode(argument{Key: "n", N: 5}), ID: s.timedID(0)}
		deliver := s.delay(s.c, s.owner, wire.Call, func() { s.callAt(s.c, write) })
		s.importUnder(s.raiseBarrier(1), s.g.Group, archive)
		restored := s.versionOf(s.g.Group)
		deliver()
		s.wantVersion(s.g.Group, restored, "the write has run again")
	}, []string{"a restore leaves no barrier"}},

	story{"a write lies unread at a paused entry until after the restore that undid it", strict, func(s *stage) {
		archive := s.saved(s.g.Group)
		write := call.Request{Group: s.g.Group, Method: "add", Argument: encode(argument{Key: "n", N: 5}), ID: s.timedID(0)}
		resume := s.once(s.c.pause())
		s.callAt(s.d, write)
		s.restoreSender(archive)
		s.pass(2 * time.Second)
		resume()
		s.pass(1500 * ms) // in which it hears of the restore
		restored := s.versionOf(s.g.Group)
		s.callAt(s.c, write)
		s.wantVersion(s.g.Group, restored, "the write has run again")
	}, []string{"a call that lay unread counts as new"}},

	story{"a copy of a message comes after the restore that undid it", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, time.Second)
		sender, receiver := s.saved(s.g.Group), s.saved(to.Group)
		deliver := s.delay(s.owner, s.c, wire.Call, func() { s.mail(to, argument{}) })
		s.awaitGot(to.Group, 2, progressWithin)
		barrier := s.raiseBarrier(1)
		s.importUnder(barrier, s.g.Group, sender)
		s.importUnder(barrier, to.Group, receiver)
		restored := s.versionOf(to.Group)
		deliver()
		s.wantVersion(to.Group, restored, "the message has run again")
	}, nil},

	story{"a kept sender hears late of a message that a restore has undone", posting, func(s *stage) {
		to := s.addReceiver()
		receiver := s.saved(to.Group)
		lift := s.hold(anyone, s.owner, wire.Answer)
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, time.Second)
		barrier := s.raiseBarrier(1)
		if err := s.holdUnder(barrier, time.Hour); err != nil {
			s.failf("the hold gave %v", err)
		}
		if sender, _ := state.ParseArchive(s.saved(s.g.Group)); !sender.Info().Mail[to.Group].Untaken {
			s.failf("the sender has heard too soon")
		}
		lift()
		s.pass(time.Second)
		s.importUnder(barrier, to.Group, receiver)
		if err := s.holdUnder(s.raiseBarrier(2), 0); err != nil {
			s.failf("the release gave %v", err)
		}
		s.awaitGot(to.Group, 1, progressWithin)
	}, []string{"sender drops a message under a restore's hold"}},

	story{"a backup's short hold comes amid a restore's", posting, func(s *stage) {
		to := s.addReceiver()
		if err := cmp.Or(s.holdUnder(s.raiseBarrier(1), time.Hour), s.holdUnder(0, time.Second)); err != nil {
			s.failf("a hold gave %v", err)
		}
		s.mail(to, argument{})
		s.pass(5 * time.Second)
		if s.countIn(to.Group, "got/"+s.g.Name) != 0 {
			s.failf("the restore's hold has ended")
		}
		if err := s.holdUnder(0, 0); err != nil {
			s.failf("the operator's release gave %v", err)
		}
		s.awaitGot(to.Group, 1, progressWithin)
	}, nil},

	story{"a message that a restore undid comes to a group which that restore never saw", posting, func(s *stage) {
		to, sender := s.addReceiver(), s.saved(s.g.Group) // the receiver stands for one that is first written after the restore
		written := s.versionOf(to.Group)
		lift := s.hold(s.owner, anyone, wire.Call)
		s.mail(to, argument{})
		s.pass(100 * ms)
		var barrier uint64
		_ = s.command(s.byName["r1"], func(n *node.Node, done func(*call.Error)) {
			n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: n.Barrier()}, func(raised uint64, err *call.Error) {
				barrier = raised
				done(err)
			})
		})
		if err := s.command(s.a, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(s.g.Group, sender, done) }); err != nil {
			s.failf("the import gave %v", err)
		}
		lift()
		s.wantVersion(to.Group, written, "the message has run")
	}, nil},

	story{"a message that a restore undid comes to a node which has yet to hear of that restore", posting, func(s *stage) {
		to, sender := s.addReceiver(), s.saved(s.g.Group)
		written := s.versionOf(to.Group)
		lift := s.hold(s.owner, anyone, wire.Call)
		s.mail(to, argument{})
		s.pass(100 * ms)
		s.drop(anyone, s.c, wire.Changes)
		s.restoreSender(sender)
		lift()
		s.wantVersion(to.Group, written, "the message has run")
	}, []string{"message runs at a node that is behind"}},

	story{"a message that a restore undid would begin a minted group at a node that was paused", posting, func(s *stage) {
		to := call.Group{Function: "post", Name: s.mint(s.c, "post")}
		s.pass(time.Second)
		sender := s.saved(s.g.Group)
		// The message is on its way to the first voter, and nothing else reaches that.
		deliver := s.delay(s.owner, s.c, wire.Call, func() { s.write(s.g.Group, "send", argument{Key: to.Name}) })
		for _, m := range s.machines {
			if m != s.c {
				s.drop(s.owner, m, wire.Call)
			}
		}
		back := s.drop(anyone, s.c)
		s.restoreSender(sender)
		back()
		deliver()
		s.pass(2 * time.Second)
		if got := s.countIn(to, "got/"+s.g.Name); got != 0 {
			s.failf("the message has run")
		}
	}, []string{"message runs in an unlisted group unasked"}},

	story{"a restore's step begins among idle nodes", strict, func(s *stage) {
		s.pass(5 * time.Second)
		barrier := s.raiseBarrier(1)
		for _, m := range s.machines {
			if known := m.process.node.Barrier(); known != barrier {
				s.failf("%s has barrier %d, not %d", m.Name, known, barrier)
			}
		}
	}, nil},

	story{"a node that has missed a restore gives birth", strict, func(s *stage) {
		s.drop(anyone, s.c, wire.Changes)
		barrier, fresh := s.beginRestore(), call.Group{Function: s.g.Function, Name: "fresh"}
		_ = s.command(s.c, func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		s.demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		if archive, _ := state.ParseArchive(s.saved(fresh)); state.BornAfter(archive.Born) < barrier {
			s.failf("the group was born under version %d of the catalog, after a barrier of %d", state.BornAfter(archive.Born), barrier)
		}
	}, []string{"birth passes a barrier"}},

	story{"a restore's own import and hold come late", strict, func(s *stage) {
		archive, importing := s.saved(s.g.Group), s.raiseBarrier(1)
		s.importUnder(importing, s.g.Group, archive)
		s.do(s.c, s.put())
		written := s.versionOf(s.g.Group)
		s.importUnder(importing, s.g.Group, archive)
		s.wantVersion(s.g.Group, written, "the import has run again")
		if err := s.holdUnder(s.raiseBarrier(2), 0); err != nil {
			s.failf("the release gave %v", err)
		}
		if err := s.holdUnder(importing, time.Hour); err == nil || err.Code != call.Stale {
			s.failf("a hold that follows its release gave %v", err)
		}
	}, []string{"a restore's import runs twice"}},

	story{"a restore's delete comes after the next restore", strict, func(s *stage) {
		archive, over := s.saved(s.g.Group), s.raiseBarrier(1)
		s.importUnder(over, s.g.Group, archive)
		latest := s.raiseBarrier(2)
		s.importUnder(latest, s.g.Group, archive)
		if err := s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Under(over).Delete(s.g.Group, done) }); err == nil || err.Code != call.Stale {
			s.failf("the late delete gave %v", err)
		}
		buried := call.Group{Function: s.g.Function, Name: "buried"}
		s.importUnder(latest, buried, archive)
		s.demand("a timely delete", func(n *node.Node, done func(*call.Error)) { n.Under(latest).Delete(buried, done) })
	}, nil},

	story{"a restore's deploy and setting reach the root after its step", strict, func(s *stage) {
		over := s.raiseBarrier(1)
		s.raiseBarrier(2)
		late := function.Deployment{Name: "late", Code: function.Code{Module: "kv", Export: "kv"}, Manifest: functions["kv"].manifest(), Barrier: over}
		for i, change := range []func(*node.Node, func(*call.Error)){
			func(n *node.Node, done func(*call.Error)) {
				n.DeployVersion(late, func(_ function.Deployment, err *call.Error) { done(err) })
			},
			func(n *node.Node, done func(*call.Error)) { n.Under(over).SwapSetting("late", nil, []byte("1"), done) },
		} {
			if err := s.command(s.a, change); err == nil || err.Code != call.Conflict {
				s.failf("change %d gave %v", i, err)
			}
		}
	}, []string{"root takes a stopped restore's change"}},

	story{"a first call comes after a restore", strict, func(s *stage) {
		unused := call.Group{Function: s.g.Function, Name: "unused"}
		first := call.Request{Group: unused, Method: "add", Argument: encode(argument{Key: "n", N: 5}), Timeout: call.MaxTimeout}
		lift := s.hold(s.c, anyone)
		s.c.process.post(func() { s.c.process.node.Call(first, func(call.Reply) {}) })
		s.pass(100 * ms)
		err := s.command(s.byName["r1"], func(n *node.Node, done func(*call.Error)) {
			n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: n.Barrier()}, func(_ uint64, err *call.Error) { done(err) })
		})
		if err != nil {
			s.failf("the barrier gave %v", err)
		}
		lift()
		s.pass(3 * time.Second)
		s.demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(unused, call.Strict, done) })
		s.wantVersion(unused, 0, "a call from before the restore has begun the group")
	}, []string{"a late call begins a group"}},
)

func TestTwoRestoresThatBeginTogetherBothGetAnAnswer(t *testing.T) {
	playIn(t, smallCity(city.Far, 1, 3, 2, 1), func(s *stage) {
		s.found()
		for gap := time.Duration(0); gap < 100*ms; gap += 10 * ms {
			var raised, refused int
			for _, restore := range []string{"first", "second"} {
				p := s.byName["r2"].process
				p.post(func() {
					p.node.RaiseBarrier(service.RestoreStep{Restore: restore + gap.String(), Step: 1, After: p.node.Barrier()}, func(_ uint64, err *call.Error) {
						if err == nil {
							raised++
						} else if err.Code == call.Conflict {
							refused++
						}
					})
				})
				s.pass(gap)
			}
			if s.pass(progressWithin); raised == 0 || raised+refused != 2 {
				s.failf("%v apart, %d have begun and %d were refused", gap, raised, refused)
			}
		}
	})
}
