package copies

import (
	"bytes"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/turn"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestCausalWritesCostTwoSyncsAndAShareOfACommit(t *testing.T) {
	t.Parallel()
	const writes = 100
	stage.AtTwoSites(t, func(s *stage.Stage) {
		entry := sim.Pick(s.Rand, s.C, s.Owner)
		s.UseCopy(entry)
		before := s.Syncs()
		for range writes {
			s.Stranger().Must(s.Put(), entry, time.Second)
		}
		if spent := s.Syncs() - before; spent > writes*5/2 {
			s.Failf("%d writes at %s took %d syncs", writes, entry.Name, spent)
		}
	})
}

func TestAnApproachFetchesWhatItsTokenNames(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		player, next := s.NewClient(s.C), s.D.Process
		player.Must(s.Put(), s.C, time.Second)
		next.Post(func() { next.Node.Approach(s.G.Group, player.Tokens[s.G], call.Caller{}) })
		s.Pass(3 * turn.Tick)
		if op := player.Must(s.Dump(), s.D, time.Second); op.Node != s.D.Name {
			s.Failf("the first call at the next site ran at %s", op.Node)
		}
	})
}

func TestAForwardedCallBringsItsSiteUpToDate(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		player := s.NewClient(s.C)
		player.Must(s.Put(), s.C, time.Second)
		if op := player.Must(s.Put(), s.D, time.Second); time.Duration(op.End-op.Start) > 3*turn.Tick {
			s.Failf("a call whose token names another site's write took %v", time.Duration(op.End-op.Start))
		}
		s.Pass(turn.Tick)
		if op := player.Must(s.Dump(), s.D, time.Second); op.Node != s.D.Name {
			s.Failf("the second call at the next site ran at %s", op.Node)
		}
	})
}

func TestAWatchHurriesTheSites(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		watcher, watch, told := s.NewClient(s.D), s.Dump(), false
		s.As(watcher, s.D, s.Dump())
		watch.Watch = true
		watcher.Attempt(watch, s.D, time.Second, func(reply call.Reply) { told = reply.Err == nil })
		s.Pass(5 * time.Second) // a renewal
		s.Begin(s.C, s.Put())
		if !s.Within(2*turn.Tick, func() bool { return told }) {
			s.Failf("the watcher waits for a write that is kept for later")
		}
	})
}

func TestAnExportHasTheWritesThatSitesKeptForLater(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		write := s.Put()
		write.Arg.Value = new("kept for later")
		s.Stranger().Must(write, s.C, time.Second)
		var archive []byte
		s.Demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(s.G.Group, func(exported []byte, err *call.Error) {
				archive = exported
				done(err)
			})
		})
		if !bytes.Contains(archive, []byte(*write.Arg.Value)) {
			s.Failf("the archive lacks the write")
		}
	})
}

func TestFarGroupsThatAreSeldomReadGetABoundedNumberOfCopies(t *testing.T) {
	t.Parallel()
	const groups, most = 200, 128
	s := stage.Story{Kind: stage.Bounded, Play: func(s *stage.Stage) {
		far, reader := s.ByName["r1"], s.Stranger()
		for range groups {
			g := s.AddGroup("score", call.Bounded)
			reader.Must(reader.Invent(g, true), s.Owner, time.Second)
			reader.Must(reader.Invent(g, false), far, time.Second)
		}
		if copies := stage.Status(far).Copies; copies != most {
			s.Failf("%d of %d far groups have a copy", copies, groups)
		}
		s.MustServeLocally(s.Groups[len(s.Groups)-1], far) // frequent reads earn one all the same
	}}
	for seed := uint64(1); seed <= 4; seed++ {
		if failure := s.Take(seed); failure != "" {
			t.Errorf("with up to %d lanes: %s", sim.LanesOf(seed), failure)
		}
	}
}

func TestALateProofDoesNotReplaceANewerOne(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Bounded, Play: func(s *stage.Stage) {
		deliver := delayRenewal(s)
		speak := s.Drop(s.C, stage.Anyone, wire.Call)
		s.Pass(700 * ms)
		speak()
		s.Do(s.C, s.Dump()) // its proof has run out, so it asks for another
		s.Pass(20 * ms)
		s.Drop(s.C, stage.Anyone, wire.Call)
		deliver()
		s.Pass(time.Second)
		if op := s.Stranger().Must(s.Dump(), s.C, 20*ms); op.Node != s.C.Name {
			s.Failf("the read ran at %s", op.Node)
		}
	}}.TakeAll(t)
}
