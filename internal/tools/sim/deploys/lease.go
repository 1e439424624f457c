package deploys

import (
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// lowerBoundBesideReads lowers the bound while the copy at c is in use, and then holds that copy to it.
func lowerBoundBesideReads(s *stage.Stage, hide func()) {
	const lower = 200 * ms
	g := stage.Aside{Stage: s, Group: stage.Named("kv", "aside")}
	s.MustWork(s.DeployBound(4 * time.Second))
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Bounded, done) })
	g.Settle()
	g.Add(s.Owner)
	read := stage.Invoking(g.Group, "count", `{"key":"n"}`, "")
	reading := true
	var readOn func()
	readOn = func() {
		if reading {
			s.Send(s.C, read, func(call.Reply) {})
			s.After(300*ms, readOn)
		}
	}
	readOn()
	s.Pass(2 * time.Second)
	hide()
	s.Await(2*time.Minute, func() string {
		if err := s.DeployBoundAt(s.B, lower, sim.Functions["kv"].Manifest().Level); err != nil {
			s.Pass(5 * time.Second)
			return err.Detail
		}
		return ""
	})
	for count := 2; count < 12; count++ {
		g.Add(s.Owner)
		s.Pass(lower + 20*ms)
		if reply := s.CallAt(s.C, read); reply.Err == nil && !strings.Contains(string(reply.Result), fmt.Sprintf(`"count":%d,`, count)) {
			s.Failf("a read gives %s, though the count had been %d for longer than the bound", reply.Result, count)
		}
	}
	reading = false
}

// closeInCut shuts players out while the group's two edges are cut off, and gives a player's call.
func closeInCut(s *stage.Stage) (call.Request, func()) {
	s.OpenTo(function.AnyPlayer)
	back := s.Isolate(s.Owner, s.A)
	s.Pass(3 * time.Second)
	s.DeployAs("kv", "kv", function.NoPlayers)
	req := stage.Invoking(s.G.Group, "dump", `{}`, "")
	req.Caller = stage.PlayerNumber(1)
	return req, back
}

var _ = Stories.Tell(
	stage.Story{Name: "a bound is lowered while a copy, its owner and their quorum are cut off", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		lowerBoundBesideReads(s, func() { s.CutEdges() })
	}},

	stage.Story{Name: "a bound is lowered while one copy hears from its owner, but not of the catalog", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		lowerBoundBesideReads(s, func() { s.Drop(s.C, stage.Anyone, wire.Pull) })
	}},

	stage.Story{Name: "a copy has its proofs and its lease renewed, but gets no update", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		s.Drop(stage.Anyone, s.C, wire.Update)
		s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
		s.Pass(call.DefaultBound + time.Second)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"proof without its state"}},

	stage.Story{Name: "edges are cut off for over a day from a deploy that shuts players out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		req, back := closeInCut(s)
		s.Sleep(25 * time.Hour)
		s.Pass(10 * time.Second)
		if err := s.CallAt(s.A, req).Err; err == nil || err.Code != call.NoQuorum {
			s.Failf("a player's call gives %v", err)
		}
		back()
		s.Pass(3 * time.Second)
		if err := s.CallAt(s.A, req).Err; err == nil || err.Code != call.Forbidden {
			s.Failf("after the cut, a player's call gives %v", err)
		}
	}},

	stage.Story{Name: "edges are cut off for over a day, in which a server's token may have ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		req, back := closeInCut(s)
		req.Caller = call.Caller{Kind: call.Admin}
		s.MustWork(s.CallAt(s.A, req).Err)
		s.Sleep(25 * time.Hour)
		s.Pass(10 * time.Second)
		if err := s.CallAt(s.A, req).Err; err == nil || err.Code != call.NoQuorum {
			s.Failf("a server's call gives %v", err)
		}
		back()
		s.Pass(3 * time.Second)
		s.MustWork(s.CallAt(s.A, req).Err)
	}},

	stage.Story{Name: "the regionals and an edge are out for two days", Kind: stage.Causal, Play: func(s *stage.Stage) { // a strict group would need a regional
		s.OpenTo(function.AnyPlayer)
		req := stage.Invoking(s.G.Group, "dump", `{}`, "")
		req.Caller = stage.PlayerNumber(1)
		s.Isolate(s.Owner, s.A, s.C)
		for range 4 {
			s.Sleep(13 * time.Hour)
			s.Pass(10 * time.Second)
			s.MustWork(s.CallAt(s.A, req).Err)
		}
	}},
)
