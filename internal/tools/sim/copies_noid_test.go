package sim

import (
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

func init() {
	without := functions["kv"]
	without.methods = maps.Clone(without.methods)
	delete(without.methods, "bump")
	functions["kv without bump"] = without
}

func (s *stage) removeBump(localWrites bool) {
	const export = "kv without bump"
	manifest := functions[export].manifest()
	manifest.LocalWrites = localWrites
	s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: export, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
	s.pass(time.Second)
}

// These match stories that are causalAtSecond. From version.Third a site holds a write only if that has no ID, or is local.
var _ = copiesStories.tell(
	story{"a client overwrites its own early puts, which have no IDs", causal, func(s *stage) {
		g := s.farAt(s.c)
		deliver := s.hold(s.c, s.owner, wire.Call)
		began, session := s.now, ""
		for _, value := range []string{"1", "2", "3", "4"} {
			session = g.early(session, s.c, "put", putting("k", value), "").Session
		}
		if s.now-began > 500*ms {
			s.failf("the calls wait %v for the owner", s.now-began)
		}
		deliver()
		g.mustShow(session, s.owner, "k", "4")
	}, nil},

	story{"a client overwrites its own local puts, by its session and by its order", causal, func(s *stage) {
		g := s.farAt(s.c)
		back := s.isolate(s.c)
		s.pass(3 * time.Second)
		first := g.putFresh("1", s.c, "").Session
		began := s.now
		g.putFresh("2", s.c, first)
		g.putFresh("3", s.c, first, call.Earlier{ID: idOf("2"), Nonce: 1})
		last := g.putFresh("4", s.c, first, call.Earlier{ID: idOf("3"), Nonce: 1})
		if s.now-began > 500*ms {
			s.failf("the calls wait %v for the owner", s.now-began)
		}
		back()
		s.pass(5 * time.Second)
		g.mustShow(last.Session, s.owner, "k", "4")
	}, nil},

	story{"another client reads beside an early write with no ID", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		r := &onlooker{aside: g, entry: s.c}
		r.read()
		s.delayPushes(s.c)
		g.early("", s.c, "put", annsPut, "")
		if r.read(); len(r.saw) > 1 {
			s.failf("a reader saw %q before the commit", r.saw)
		}
	}, []string{"an early write is shown"}},

	story{"an early write's method is removed while its site is cut off", causal, func(s *stage) {
		g := s.carefulFarAt(s.c)
		back := s.isolate(s.c, s.d)
		g.early("", s.c, "bump", gift, "")
		s.removeBump(false)
		back()
		s.pass(5 * time.Second)
		g.mustHaveCounts(`{"gift":1,"n":1}`)
	}, nil},

	story{"a local write is repeated after its method is removed, while its site is cut off", causal, func(s *stage) {
		g := s.farAt(s.c)
		back := s.isolate(s.c, s.d)
		s.pass(3 * time.Second)
		id := s.timedID(0)
		first := g.give(s.c, id)
		if first.Saved != call.SavedLocal {
			s.failf("the write gets %v, saved=%d", first.Err, first.Saved)
		}
		s.removeBump(true)
		g.mustAgree(s.owner, id, first)
		back()
		s.pass(5 * time.Second)
		g.mustHaveCounts(`{"gift":1,"n":1}`)
	}, nil},
)
