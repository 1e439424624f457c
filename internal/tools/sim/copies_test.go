package sim

import (
	"bytes"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// atTwoSites plays a story in which c and d are sites of a causal group, at a random moment of their periods.
func atTwoSites(t *testing.T, play func(*stage)) {
	t.Helper()
	story{kind: causal, play: func(s *stage) {
		s.useCopy(s.c)
		s.useCopy(s.d)
		s.pass(time.Second + s.upTo(time.Second))
		play(s)
	}}.takeAll(t)
}

func (s *stage) syncs() (n uint64) {
	for _, m := range s.machines {
		n += m.status().Counters.Syncs
	}
	return n
}

func TestCausalWritesCostTwoSyncsAndAShareOfACommit(t *testing.T) {
	t.Parallel()
	const writes = 100
	atTwoSites(t, func(s *stage) {
		entry := pick(s.rand, s.c, s.owner)
		s.useCopy(entry)
		before := s.syncs()
		for range writes {
			s.stranger().must(s.put(), entry, time.Second)
		}
		if spent := s.syncs() - before; spent > writes*5/2 {
			s.failf("%d writes at %s took %d syncs", writes, entry.Name, spent)
		}
	})
}

func TestAnApproachFetchesWhatItsTokenNames(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		player, next := s.newClient(s.c), s.d.process
		player.must(s.put(), s.c, time.Second)
		next.post(func() { next.node.Approach(s.g.Group, player.tokens[s.g], call.Caller{}) })
		s.pass(3 * turn.Tick)
		if op := player.must(s.dump(), s.d, time.Second); op.Node != s.d.Name {
			s.failf("the first call at the next site ran at %s", op.Node)
		}
	})
}

func TestAForwardedCallBringsItsSiteUpToDate(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		player := s.newClient(s.c)
		player.must(s.put(), s.c, time.Second)
		if op := player.must(s.put(), s.d, time.Second); time.Duration(op.End-op.Start) > 3*turn.Tick {
			s.failf("a call whose token names another site's write took %v", time.Duration(op.End-op.Start))
		}
		s.pass(turn.Tick)
		if op := player.must(s.dump(), s.d, time.Second); op.Node != s.d.Name {
			s.failf("the second call at the next site ran at %s", op.Node)
		}
	})
}

func TestAWatchHurriesTheSites(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		watcher, watch, told := s.newClient(s.d), s.dump(), false
		s.as(watcher, s.d, s.dump())
		watch.watch = true
		watcher.attempt(watch, s.d, time.Second, func(reply call.Reply) { told = reply.Err == nil })
		s.pass(5 * time.Second) // a renewal
		s.begin(s.c, s.put())
		if !s.within(2*turn.Tick, func() bool { return told }) {
			s.failf("the watcher waits for a write that is kept for later")
		}
	})
}

func TestAnExportHasTheWritesThatSitesKeptForLater(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		write := s.put()
		write.arg.Value = new("kept for later")
		s.stranger().must(write, s.c, time.Second)
		var archive []byte
		s.demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(s.g.Group, func(exported []byte, err *call.Error) {
				archive = exported
				done(err)
			})
		})
		if !bytes.Contains(archive, []byte(*write.arg.Value)) {
			s.failf("the archive lacks the write")
		}
	})
}

func TestFarGroupsThatAreSeldomReadGetABoundedNumberOfCopies(t *testing.T) {
	t.Parallel()
	const groups, most = 200, 128
	s := story{kind: bounded, play: func(s *stage) {
		far, reader := s.byName["r1"], s.stranger()
		for range groups {
			g := s.addGroup("score", call.Bounded)
			reader.must(reader.invent(g, true), s.owner, time.Second)
			reader.must(reader.invent(g, false), far, time.Second)
		}
		if copies := far.status().Copies; copies != most {
			s.failf("%d of %d far groups have a copy", copies, groups)
		}
		s.mustServeLocally(s.groups[len(s.groups)-1], far) // frequent reads earn one all the same
	}}
	for seed := uint64(1); seed <= 4; seed++ {
		if failure := s.take(seed); failure != "" {
			t.Errorf("with up to %d lanes: %s", lanesOf(seed), failure)
		}
	}
}

// delayRenewal gives c a copy, and keeps back the answer to a renewal that it has just made.
func delayRenewal(s *stage) (deliver func()) {
	s.useCopy(s.c)
	s.pass(time.Second)
	return s.delay(s.owner, s.c, wire.Answer, func() {})
}

func TestALateProofDoesNotReplaceANewerOne(t *testing.T) {
	t.Parallel()
	story{kind: bounded, play: func(s *stage) {
		deliver := delayRenewal(s)
		speak := s.drop(s.c, anyone, wire.Call)
		s.pass(700 * ms)
		speak()
		s.do(s.c, s.dump()) // its proof has run out, so it asks for another
		s.pass(20 * ms)
		s.drop(s.c, anyone, wire.Call)
		deliver()
		s.pass(time.Second)
		if op := s.stranger().must(s.dump(), s.c, 20*ms); op.Node != s.c.Name {
			s.failf("the read ran at %s", op.Node)
		}
	}}.takeAll(t)
}
