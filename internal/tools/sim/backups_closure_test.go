package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// closeFunction begins a restore that closes a function. It is reopened when the story ends, if not before.
func (s *stage) closeFunction(function string) (r *restoration, barrier uint64, reopen func()) {
	r = &restoration{world: s.world}
	barrier = r.step(service.RestoreStep{Close: []string{function}})
	return r, barrier, s.once(func() { r.step(service.RestoreStep{Reopen: true}) })
}

// keepBehind lets a node work with its peers, but hear no news of the catalog.
func (s *stage) keepBehind(m *machine) (lift func()) {
	lifts := []func(){s.drop(anyone, m, wire.Changes)}
	for _, name := range []string{"r1", "r2", "r3"} {
		lifts = append(lifts, s.drop(s.byName[name], m, wire.Answer))
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

func (s *stage) mustBeShutOut(entry *machine, g call.Group, methods ...string) {
	for _, method := range methods {
		req := call.Request{Group: g, Method: method, Argument: encode(argument{Key: "n", N: 1}), Timeout: time.Second}
		if reply := s.callAt(entry, req); reply.Err == nil {
			s.failf("%s ran %s of %s while its function was closed", reply.Node, method, g)
		}
	}
}

var _ = backupsStories.tell(
	story{"a site is called while a restore has closed its function", causal, func(s *stage) {
		s.useCopy(s.c)
		s.closeFunction(s.g.Function)
		s.mustBeShutOut(s.c, s.g.Group, "dump", "add")
	}, []string{"an entry takes a closed function's calls"}},

	story{"an entry has yet to hear that a restore has closed a function", strict, func(s *stage) {
		s.do(s.c, s.dump()) // for the route
		s.keepBehind(s.c)
		s.closeFunction(s.g.Function)
		s.mustBeShutOut(s.c, s.g.Group, "dump", "add")
	}, []string{"an owner serves a closed function"}},

	story{"an owner has yet to hear that a restore has closed a function", strict, func(s *stage) {
		s.keepBehind(s.owner)
		r, barrier, _ := s.closeFunction(s.g.Function)
		r.order("hold", func(n *node.Node, done func(*call.Error)) {
			n.Under(barrier).HoldMessages(s.g.Group, time.Second, done)
		})
		s.mustBeShutOut(s.owner, s.g.Group, "dump", "add")
	}, []string{"an owner that is behind serves a group that a restore has reached"}},

	story{"an owner that was paused finds a call to a function that a restore has closed", strict, func(s *stage) {
		resume := s.once(s.owner.pause())
		s.closeFunction(s.g.Function)
		s.after(time.Second, resume)
		s.pass(900 * ms)
		s.mustBeShutOut(s.owner, s.g.Group, "add")
	}, []string{"a resumed owner serves before it catches up"}},

	story{"a group that a restore has created is called at an owner that has yet to hear of that restore", strict, func(s *stage) {
		fresh := named(s.g.Function, "fresh")
		s.drop(anyone, s.c, wire.Changes)
		s.drop(anyone, s.owner, wire.Changes)
		r, _, _ := s.closeFunction(s.g.Function)
		r.order("create", func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Strict, done) })
		r.order("move", func(n *node.Node, done func(*call.Error)) { n.Move(fresh, s.owner.Name, done) })
		s.mustBeShutOut(s.owner, fresh, "dump", "add")
	}, []string{"an owner that is behind serves a group that a restore has created"}},

	story{"a first call is under way when a restore closes its function", strict, func(s *stage) {
		fresh := named(s.g.Function, "fresh")
		lift := s.hold(s.c, anyone)
		s.send(s.c, call.Request{Group: fresh, Method: "add", Argument: encode(argument{Key: "n", N: 1}), Timeout: call.MaxTimeout}, func(call.Reply) {})
		s.pass(100 * ms)
		r, _, _ := s.closeFunction(s.g.Function)
		lift()
		s.pass(5 * time.Second)
		if err := r.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Create(fresh, call.Causal, done) }); err != nil {
			s.failf("the restore can't create the group at the backup's level: %v", err)
		}
	}, []string{"a call gives birth in a closed function"}},

	story{"a message waits for a function that a restore has closed", posting, func(s *stage) {
		to := s.addReceiver()
		written := s.versionOf(to.Group)
		lift := s.hold(s.owner, anyone, wire.Call)
		s.mail(to, argument{})
		_, _, reopen := s.closeFunction(to.Function)
		lift()
		s.pass(5 * time.Second)
		s.wantVersion(to.Group, written, "the message has run")
		reopen()
		s.awaitGot(to.Group, 1, progressWithin)
	}, nil},

	story{"a group is imported alone after it has sent a message", posting, func(s *stage) {
		to := s.addReceiver()
		sender, receiver := s.saved(s.g.Group), s.saved(to.Group)
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, progressWithin)
		for i, g := range []call.Group{s.g.Group, to.Group} {
			err := s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.ImportIfSameMail(g, [][]byte{sender, receiver}[i], done) })
			if err == nil || err.Code != call.Conflict {
				s.failf("the import of %s gave %v", g, err)
			}
		}
	}, []string{"an import undoes one side of a trade"}},

	story{"a message arrives between the parts of an import", posting, func(s *stage) {
		to := s.addReceiver()
		for _, arrives := range []bool{false, true} {
			first, _ := state.ParsePart(s.saved(to.Group))
			last := *first
			first.Next, last.From, last.Keys = "t", "t", nil
			first.Keys = slices.DeleteFunc(first.Keys, func(ch state.Change) bool { return ch.Key >= first.Next })
			bring := func(part *state.Archive) *call.Error {
				return s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.ImportIfSameMail(to.Group, part.Bytes(), done) })
			}
			if s.mustWork(bring(first)); arrives {
				s.mail(to, argument{})
				s.awaitGot(to.Group, 1, progressWithin)
			}
			if err := bring(&last); (err != nil) != arrives {
				s.failf("if a message arrives (%v), the last part gets %v", arrives, err)
			}
		}
	}, []string{"a message between an import's parts goes unseen"}},

	story{"a session is flushed while a restore has closed its function", causal, func(s *stage) {
		s.closeFunction(s.g.Function)
		s.mustBeShutOut(s.c, s.g.Group, call.FlushMethod)
	}, nil},

	story{"a group has the barrier of a restore that the root has lost", strict, func(s *stage) {
		if err := s.holdUnder(1000, time.Second); err != nil {
			s.failf("the hold gave %v", err)
		}
		s.stranger().must(s.dump(), s.c, progressWithin)
	}, []string{"a barrier beyond the root's is awaited for ever"}},

	story{"an abandoned restore's import comes to a group that a player has since created", strict, func(s *stage) {
		archive, fresh := s.saved(s.g.Group), named(s.g.Function, "fresh")
		_, barrier, reopen := s.closeFunction(s.g.Function)
		reopen()
		s.expect(s.c.Name, firstAdd(fresh), `{"count":1}`)
		if err := s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(fresh, archive, done) }); err == nil {
			s.failf("the import has replaced a saved write")
		}
	}, []string{"an abandoned restore's import replaces a new group"}},
)
