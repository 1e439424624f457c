package copies

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// guessCausal has c take the stage's group for a causal one, by a token, and restart before any answer has put that right.
func guessCausal(s *stage.Stage) {
	req := stage.Invoking(s.G.Group, "dump", `{}`, "")
	req.Session, req.NoStandby = s.AsideAt().CallWith("", s.Owner, "count", stage.CountN, "").Session, true
	large := s.Put()
	large.Arg.Value = new(strings.Repeat("x", 64<<10)) // so that no frame has both the snapshot and an answer
	s.Do(s.Owner, large)
	lift := s.Drop(stage.Anyone, s.C, wire.Answer, wire.Offer)
	s.Start(s.C, req)
	s.Pass(700 * ms)
	s.C.CrashKeeping(len(s.C.Disk.TurnEnds))
	s.C.Start()
	lift()
	readOwnWritesAt(s, s.C)
}

func readOwnWritesAt(s *stage.Stage, entry *sim.Machine) {
	s.Pass(2 * time.Second)
	for range 3 {
		s.Do(s.Owner, s.Put())
		s.Stranger().Must(s.Dump(), entry, sim.FailOverWithin)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "an entry guesses that a strict group is causal, and restarts", Kind: stage.Strict, Play: guessCausal, Catches: []string{"a copy keeps the level that was guessed"}},
	stage.Story{Name: "an entry guesses that a bounded group is causal, and restarts", Kind: stage.Bounded, Play: guessCausal},

	stage.Story{Name: "a saved causal write is repeated at a deposed owner, whose state would refuse it", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.Demand("deploy", func(at *node.Node, done func(*call.Error)) { // with no local writes
			at.Deploy("kv", function.Code{Module: "purse", Export: "purse kv"}, sim.Functions["purse kv"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		})
		g := s.AsideCalledAt(s.A)
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare)
		spend := stage.Invoking(g.Group, "spend", `{"key":"n","n":2}`, "spend")
		g.DeposeQuietly(func() {
			g.Add(s.A)
			s.Expect(s.A.Name, spend, `{"count":0}`)
		})
		s.Pass(10 * time.Second)
		s.MustWork(s.CallAt(s.Owner, spend).Err)
	}, Catches: []string{"a causal owner refuses a write unconfirmed"}},

	stage.Story{Name: "a causal group is read at an owner that was deposed long ago", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideCalledAt(s.A)
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare)
		g.DeposeQuietly(func() { g.Add(s.A) })
		s.Pass(10 * time.Second)
		s.Expect(s.Owner.Name, stage.Invoking(g.Group, "count", stage.CountN, ""), `{"count":2}`)
	}, Catches: []string{"a causal owner reads unconfirmed"}},

	stage.Story{Name: "a read is held at an owner that was deposed long ago", Kind: stage.Strict, Play: func(s *stage.Stage) {
		seen := s.Version()
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare) // or the next owner would pay its debt
		stage.Aside{Stage: s, Group: s.G.Group}.DeposeQuietly(func() { s.MustWriteAt(s.A, sim.FailOverWithin) })
		s.Pass(10 * time.Second)
		reply := s.WatchAs(call.Caller{}, s.Owner, "dump", seen, "")
		if s.Pass(2 * time.Second); reply.Version <= seen {
			s.Failf("the read has got %+v, though its version has passed", reply)
		}
	}, Catches: []string{"an owner holds reads unconfirmed"}},

	stage.Story{Name: "an entry passes on the news of a delete that its site has missed", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Drop(stage.Anyone, s.C, wire.Update, wire.Hint)
		s.MustWork(g.Delete())
		s.MustGet(call.NotFound, g.CallWith("", s.C, "add", stage.SpendOne, ""))
		s.MustGet(call.NotFound, g.CallWith("", s.C, "count", stage.CountN, ""))
	}, Catches: []string{"a copy outlasts its node's word of a delete"}},

	stage.Story{Name: "a write is repeated at a cut-off site after its group's delete", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.MustWork(g.CallWith("", s.C, "add", stage.SpendOne, "add").Err)
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.MustWork(g.Delete())
		s.Pass(3 * time.Second)
		if reply := g.CallWith("", s.C, "add", stage.SpendOne, "add"); reply.Err == nil {
			s.Failf("the repeat gives %s", reply.Result)
		}
	}},
)
