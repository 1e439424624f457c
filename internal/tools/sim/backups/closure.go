package backups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// closeFunction begins a restore that closes a function. It is reopened when the story ends, if not before.
func closeFunction(s *stage.Stage, function string) (r *sim.Restoration, barrier uint64, reopen func()) {
	r = &sim.Restoration{World: s.World}
	barrier = r.Step(service.RestoreStep{Close: []string{function}})
	return r, barrier, s.Once(func() { r.Step(service.RestoreStep{Reopen: true}) })
}

// keepBehind lets a node work with its peers, but hear no news of the catalog.
func keepBehind(s *stage.Stage, m *sim.Machine) (lift func()) {
	lifts := []func(){s.Drop(stage.Anyone, m, wire.Changes)}
	for _, name := range []string{"r1", "r2", "r3"} {
		lifts = append(lifts, s.Drop(s.ByName[name], m, wire.Answer))
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

func mustBeShutOut(s *stage.Stage, entry *sim.Machine, g call.Group, methods ...string) {
	for _, method := range methods {
		req := call.Request{Group: g, Method: method, Argument: sim.Encode(sim.Argument{Key: "n", N: 1}), Timeout: time.Second}
		if reply := s.CallAt(entry, req); reply.Err == nil {
			s.Failf("%s ran %s of %s while its function was closed", reply.Node, method, g)
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a site is called while a restore has closed its function", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		closeFunction(s, s.G.Function)
		mustBeShutOut(s, s.C, s.G.Group, "dump", "add")
	}, Catches: []string{"an entry takes a closed function's calls"}},

	stage.Story{Name: "an entry has yet to hear that a restore has closed a function", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.C, s.Dump()) // for the route
		keepBehind(s, s.C)
		closeFunction(s, s.G.Function)
		mustBeShutOut(s, s.C, s.G.Group, "dump", "add")
	}, Catches: []string{"an owner serves a closed function"}},

	stage.Story{Name: "an owner has yet to hear that a restore has closed a function", Kind: stage.Strict, Play: func(s *stage.Stage) {
		keepBehind(s, s.Owner)
		r, barrier, _ := closeFunction(s, s.G.Function)
		r.Order("hold", func(n *node.Node, done func(*call.Error)) {
			n.Under(barrier).HoldMessages(s.G.Group, time.Second, done)
		})
		mustBeShutOut(s, s.Owner, s.G.Group, "dump", "add")
	}, Catches: []string{"an owner that is behind serves a group that a restore has reached"}},

	stage.Story{Name: "two voters are cut off together, and save a write after a restore has closed their function", Kind: stage.Strict, Play: func(s *stage.Stage) {
		written, idle := stage.Named(s.G.Function, "written"), stage.Named(s.G.Function, "idle")
		for _, g := range []call.Group{written, idle} {
			s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
			(&duel{Stage: s, name: g}).moveTo(s.Owner, s.A, s.B)
		}
		archive, lift := s.Saved(idle), s.Isolate(s.Owner, s.A)
		r, barrier, _ := closeFunction(s, s.G.Function)
		s.Pass(sim.NamedAfter)
		s.Expect(s.Owner.Name, stage.Invoking(written, "add", `{"key":"n","n":1}`, "late"), `{"count":2}`)
		lift()
		if !r.Hold(barrier, written, time.Second) || r.Hold(barrier, idle, time.Second) {
			s.Failf("the holds don't say which group was written after the closure")
		}
		if s.ImportUnder(r.Step(service.RestoreStep{}), idle, archive); r.Hold(r.Step(service.RestoreStep{}), idle, time.Second) {
			s.Failf("another run would take the restore's own import for a late write")
		}
	}, Catches: []string{"a write after the closing goes unnamed", "a closed group's own write counts as late"}},

	stage.Story{Name: "an owner that was paused finds a call to a function that a restore has closed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		resume := s.Once(s.Owner.Pause())
		closeFunction(s, s.G.Function)
		s.After(time.Second, resume)
		s.Pass(900 * ms)
		mustBeShutOut(s, s.Owner, s.G.Group, "add")
	}, Catches: []string{"a resumed owner serves before it catches up"}},

	stage.Story{Name: "a group that a restore has created is called at an owner that has yet to hear of that restore", Kind: stage.Strict, Play: func(s *stage.Stage) {
		fresh := stage.Named(s.G.Function, "fresh")
		s.Drop(stage.Anyone, s.C, wire.Changes)
		s.Drop(stage.Anyone, s.Owner, wire.Changes)
		r, _, _ := closeFunction(s, s.G.Function)
		r.Order("create", func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		r.Order("move", func(n *node.Node, done func(*call.Error)) { n.Move(fresh, s.Owner.Name, done) })
		mustBeShutOut(s, s.Owner, fresh, "dump", "add")
	}, Catches: []string{"an owner that is behind serves a group that a restore has created"}},

	stage.Story{Name: "a first call is under way when a restore closes its function", Kind: stage.Strict, Play: func(s *stage.Stage) {
		fresh := stage.Named(s.G.Function, "fresh")
		lift := s.Hold(s.C, stage.Anyone)
		s.Send(s.C, call.Request{Group: fresh, Method: "add", Argument: sim.Encode(sim.Argument{Key: "n", N: 1}), Timeout: call.MaxTimeout}, func(call.Reply) {})
		s.Pass(100 * ms)
		r, _, _ := closeFunction(s, s.G.Function)
		lift()
		s.Pass(5 * time.Second)
		if err := r.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Causal, done) }); err != nil {
			s.Failf("the restore can't create the group at the backup's level: %v", err)
		}
	}, Catches: []string{"a call gives birth in a closed function"}},

	stage.Story{Name: "a message waits for a function that a restore has closed", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		written := versionOf(s, to.Group)
		lift := s.Hold(s.Owner, stage.Anyone, wire.Call)
		s.Mail(to, sim.Argument{})
		_, _, reopen := closeFunction(s, to.Function)
		lift()
		s.Pass(5 * time.Second)
		wantVersion(s, to.Group, written, "the message has run")
		reopen()
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
	}},

	stage.Story{Name: "a group is imported alone after it has sent a message", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		sender, receiver := s.Saved(s.G.Group), s.Saved(to.Group)
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		for i, g := range []call.Group{s.G.Group, to.Group} {
			err := s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.ImportIfSameMail(g, [][]byte{sender, receiver}[i], done) })
			if err == nil || err.Code != call.Conflict {
				s.Failf("the import of %s gave %v", g, err)
			}
		}
	}, Catches: []string{"an import undoes one side of a trade"}},

	stage.Story{Name: "a message arrives between the parts of an import", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		for _, arrives := range []bool{false, true} {
			first, _ := state.ParsePart(s.Saved(to.Group))
			last := *first
			first.Next, last.From, last.Keys = "t", "t", nil
			first.Keys = slices.DeleteFunc(first.Keys, func(ch state.Change) bool { return ch.Key >= first.Next })
			bring := func(part *state.Archive) *call.Error {
				return s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.ImportIfSameMail(to.Group, part.Bytes(), done) })
			}
			if s.MustWork(bring(first)); arrives {
				s.Mail(to, sim.Argument{})
				s.AwaitGot(to.Group, 1, sim.ProgressWithin)
			}
			if err := bring(&last); (err != nil) != arrives {
				s.Failf("if a message arrives (%v), the last part gets %v", arrives, err)
			}
		}
	}, Catches: []string{"a message between an import's parts goes unseen"}},

	stage.Story{Name: "a session is flushed while a restore has closed its function", Kind: stage.Causal, Play: func(s *stage.Stage) {
		closeFunction(s, s.G.Function)
		mustBeShutOut(s, s.C, s.G.Group, call.FlushMethod)
	}},

	stage.Story{Name: "a group has the barrier of a restore that the root has lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
		if err := holdUnder(s, 1000, time.Second); err != nil {
			s.Failf("the hold gave %v", err)
		}
		s.Stranger().Must(s.Dump(), s.C, sim.ProgressWithin)
	}, Catches: []string{"a barrier beyond the root's is awaited for ever"}},

	stage.Story{Name: "an abandoned restore's import comes to a group that a player has since created", Kind: stage.Strict, Play: func(s *stage.Stage) {
		archive, fresh := s.Saved(s.G.Group), stage.Named(s.G.Function, "fresh")
		_, barrier, reopen := closeFunction(s, s.G.Function)
		reopen()
		s.Expect(s.C.Name, stage.FirstAdd(fresh), `{"count":1}`)
		if err := s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(fresh, archive, done) }); err == nil {
			s.Failf("the import has replaced a saved write")
		}
	}, Catches: []string{"an abandoned restore's import replaces a new group"}},
)
