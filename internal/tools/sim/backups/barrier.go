package backups

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func restoreSender(s *stage.Stage, archive []byte) {
	barrier := s.BeginRestore()
	if err := s.Command(s.A, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(s.G.Group, archive, done) }); err != nil || barrier == 0 {
		s.Failf("the import under barrier %d gave %v", barrier, err)
	}
}

func holdUnder(s *stage.Stage, barrier uint64, d time.Duration) *call.Error {
	return s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(s.G.Group, d, done) })
}

func wantVersion(s *stage.Stage, g call.Group, want uint64, otherwise string) {
	s.Pass(time.Second)
	if archive, _ := state.ParseArchive(s.Saved(g)); archive.Version != want {
		s.Failf("%s: version %d, not %d", otherwise, archive.Version, want)
	}
}

func versionOf(s *stage.Stage, g call.Group) uint64 {
	archive, _ := state.ParseArchive(s.Saved(g))
	return archive.Version
}

var _ = Stories.Tell(
	stage.Story{Name: "a copy of a write comes after the restore that undid it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		archive := s.Saved(s.G.Group)
		s.Do(s.C, s.Dump()) // for the route
		write := call.Request{Group: s.G.Group, Method: "add", Argument: sim.Encode(sim.Argument{Key: "n", N: 5}), ID: s.TimedID(0)}
		deliver := s.Delay(s.C, s.Owner, wire.Call, func() { s.CallAt(s.C, write) })
		s.ImportUnder(s.RaiseBarrier(1), s.G.Group, archive)
		restored := versionOf(s, s.G.Group)
		deliver()
		wantVersion(s, s.G.Group, restored, "the write has run again")
	}, Catches: []string{"a restore leaves no barrier"}},

	stage.Story{Name: "a write lies unread at a paused entry until after the restore that undid it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		archive := s.Saved(s.G.Group)
		write := call.Request{Group: s.G.Group, Method: "add", Argument: sim.Encode(sim.Argument{Key: "n", N: 5}), ID: s.TimedID(0)}
		resume := s.Once(s.C.Pause())
		s.CallAt(s.D, write)
		restoreSender(s, archive)
		s.Pass(2 * time.Second)
		resume()
		s.Pass(1500 * ms) // in which it hears of the restore
		restored := versionOf(s, s.G.Group)
		s.CallAt(s.C, write)
		wantVersion(s, s.G.Group, restored, "the write has run again")
	}, Catches: []string{"a call that lay unread counts as new"}},

	stage.Story{Name: "a copy of a message comes after the restore that undid it", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, time.Second)
		sender, receiver := s.Saved(s.G.Group), s.Saved(to.Group)
		deliver := s.Delay(s.Owner, s.C, wire.Call, func() { s.Mail(to, sim.Argument{}) })
		s.AwaitGot(to.Group, 2, sim.ProgressWithin)
		barrier := s.RaiseBarrier(1)
		s.ImportUnder(barrier, s.G.Group, sender)
		s.ImportUnder(barrier, to.Group, receiver)
		restored := versionOf(s, to.Group)
		deliver()
		wantVersion(s, to.Group, restored, "the message has run again")
	}},

	stage.Story{Name: "a kept sender hears late of a message that a restore has undone", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		receiver := s.Saved(to.Group)
		lift := s.Hold(stage.Anyone, s.Owner, wire.Answer)
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, time.Second)
		barrier := s.RaiseBarrier(1)
		if err := holdUnder(s, barrier, time.Hour); err != nil {
			s.Failf("the hold gave %v", err)
		}
		if sender, _ := state.ParseArchive(s.Saved(s.G.Group)); !sender.Info().Mail[to.Group].Untaken {
			s.Failf("the sender has heard too soon")
		}
		lift()
		s.Pass(time.Second)
		s.ImportUnder(barrier, to.Group, receiver)
		if err := holdUnder(s, s.RaiseBarrier(2), 0); err != nil {
			s.Failf("the release gave %v", err)
		}
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
	}, Catches: []string{"sender drops a message under a restore's hold"}},

	stage.Story{Name: "a backup's short hold comes amid a restore's", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		if err := cmp.Or(holdUnder(s, s.RaiseBarrier(1), time.Hour), holdUnder(s, 0, time.Second)); err != nil {
			s.Failf("a hold gave %v", err)
		}
		s.Mail(to, sim.Argument{})
		s.Pass(5 * time.Second)
		if s.CountIn(to.Group, "got/"+s.G.Name) != 0 {
			s.Failf("the restore's hold has ended")
		}
		if err := holdUnder(s, 0, 0); err != nil {
			s.Failf("the operator's release gave %v", err)
		}
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
	}},

	stage.Story{Name: "a message that a restore undid comes to a group which that restore never saw", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to, sender := s.AddReceiver(), s.Saved(s.G.Group) // the receiver stands for one that is first written after the restore
		written := versionOf(s, to.Group)
		lift := s.Hold(s.Owner, stage.Anyone, wire.Call)
		s.Mail(to, sim.Argument{})
		s.Pass(100 * ms)
		var barrier uint64
		_ = s.Command(s.ByName["r1"], func(n *node.Node, done func(*call.Error)) {
			n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: n.Barrier()}, func(raised uint64, err *call.Error) {
				barrier = raised
				done(err)
			})
		})
		if err := s.Command(s.A, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(s.G.Group, sender, done) }); err != nil {
			s.Failf("the import gave %v", err)
		}
		lift()
		wantVersion(s, to.Group, written, "the message has run")
	}},

	stage.Story{Name: "a message that a restore undid comes to a node which has yet to hear of that restore", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to, sender := s.AddReceiver(), s.Saved(s.G.Group)
		written := versionOf(s, to.Group)
		lift := s.Hold(s.Owner, stage.Anyone, wire.Call)
		s.Mail(to, sim.Argument{})
		s.Pass(100 * ms)
		s.Drop(stage.Anyone, s.C, wire.Changes)
		restoreSender(s, sender)
		lift()
		wantVersion(s, to.Group, written, "the message has run")
	}, Catches: []string{"message runs at a node that is behind"}},

	stage.Story{Name: "a message that a restore undid would begin a minted group at a node that was paused", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := call.Group{Function: "post", Name: s.Mint(s.C, "post")}
		s.Pass(time.Second)
		sender := s.Saved(s.G.Group)
		// The message is on its way to the first voter, and nothing else reaches that.
		deliver := s.Delay(s.Owner, s.C, wire.Call, func() { s.Write(s.G.Group, "send", sim.Argument{Key: to.Name}) })
		for _, m := range s.Machines {
			if m != s.C {
				s.Drop(s.Owner, m, wire.Call)
			}
		}
		back := s.Drop(stage.Anyone, s.C)
		restoreSender(s, sender)
		back()
		deliver()
		s.Pass(2 * time.Second)
		if got := s.CountIn(to, "got/"+s.G.Name); got != 0 {
			s.Failf("the message has run")
		}
	}, Catches: []string{"message runs in an unlisted group unasked"}},

	stage.Story{Name: "a restore's step begins among idle nodes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(5 * time.Second)
		barrier := s.RaiseBarrier(1)
		for _, m := range s.Machines {
			if known := m.Process.Node.Barrier(); known != barrier {
				s.Failf("%s has barrier %d, not %d", m.Name, known, barrier)
			}
		}
	}},

	stage.Story{Name: "a node that has missed a restore gives birth", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(stage.Anyone, s.C, wire.Changes)
		barrier, fresh := s.BeginRestore(), call.Group{Function: s.G.Function, Name: "fresh"}
		_ = s.Command(s.C, func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		s.Demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		if archive, _ := state.ParseArchive(s.Saved(fresh)); state.BornAfter(archive.Born) < barrier {
			s.Failf("the group was born under version %d of the catalog, after a barrier of %d", state.BornAfter(archive.Born), barrier)
		}
	}, Catches: []string{"birth passes a barrier"}},

	stage.Story{Name: "a restore's own import and hold come late", Kind: stage.Strict, Play: func(s *stage.Stage) {
		archive, importing := s.Saved(s.G.Group), s.RaiseBarrier(1)
		s.ImportUnder(importing, s.G.Group, archive)
		s.Do(s.C, s.Put())
		written := versionOf(s, s.G.Group)
		s.ImportUnder(importing, s.G.Group, archive)
		wantVersion(s, s.G.Group, written, "the import has run again")
		if err := holdUnder(s, s.RaiseBarrier(2), 0); err != nil {
			s.Failf("the release gave %v", err)
		}
		if err := holdUnder(s, importing, time.Hour); err == nil || err.Code != call.Stale {
			s.Failf("a hold that follows its release gave %v", err)
		}
	}, Catches: []string{"a restore's import runs twice"}},

	stage.Story{Name: "a restore's delete comes after the next restore", Kind: stage.Strict, Play: func(s *stage.Stage) {
		archive, over := s.Saved(s.G.Group), s.RaiseBarrier(1)
		s.ImportUnder(over, s.G.Group, archive)
		latest := s.RaiseBarrier(2)
		s.ImportUnder(latest, s.G.Group, archive)
		if err := s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Under(over).Delete(s.G.Group, done) }); err == nil || err.Code != call.Stale {
			s.Failf("the late delete gave %v", err)
		}
		buried := call.Group{Function: s.G.Function, Name: "buried"}
		s.ImportUnder(latest, buried, archive)
		s.Demand("a timely delete", func(n *node.Node, done func(*call.Error)) { n.Under(latest).Delete(buried, done) })
	}},

	stage.Story{Name: "a restore's deploy and setting reach the root after its step", Kind: stage.Strict, Play: func(s *stage.Stage) {
		over := s.RaiseBarrier(1)
		s.RaiseBarrier(2)
		late := function.Deployment{Name: "late", Code: function.Code{Module: "kv", Export: "kv"}, Manifest: sim.Functions["kv"].Manifest(), Barrier: over}
		for i, change := range []func(*node.Node, func(*call.Error)){
			func(n *node.Node, done func(*call.Error)) {
				n.DeployVersion(late, func(_ function.Deployment, err *call.Error) { done(err) })
			},
			func(n *node.Node, done func(*call.Error)) { n.Under(over).SwapSetting("late", nil, []byte("1"), done) },
		} {
			if err := s.Command(s.A, change); err == nil || err.Code != call.Conflict {
				s.Failf("change %d gave %v", i, err)
			}
		}
	}, Catches: []string{"root takes a stopped restore's change"}},

	stage.Story{Name: "a first call comes after a restore", Kind: stage.Strict, Play: func(s *stage.Stage) {
		unused := call.Group{Function: s.G.Function, Name: "unused"}
		first := call.Request{Group: unused, Method: "add", Argument: sim.Encode(sim.Argument{Key: "n", N: 5}), Timeout: call.MaxTimeout}
		lift := s.Hold(s.C, stage.Anyone)
		s.C.Process.Post(func() { s.C.Process.Node.Call(first, func(call.Reply) {}) })
		s.Pass(100 * ms)
		err := s.Command(s.ByName["r1"], func(n *node.Node, done func(*call.Error)) {
			n.RaiseBarrier(service.RestoreStep{Restore: "a restore", Step: 1, After: n.Barrier()}, func(_ uint64, err *call.Error) { done(err) })
		})
		if err != nil {
			s.Failf("the barrier gave %v", err)
		}
		lift()
		s.Pass(3 * time.Second)
		s.Demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(unused, call.Strict, done) })
		wantVersion(s, unused, 0, "a call from before the restore has begun the group")
	}, Catches: []string{"a late call begins a group"}},
)
