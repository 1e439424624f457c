package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

// cutEdges cuts all edges off from the regionals.
func (s *stage) cutEdges() (lift func()) { return s.isolate(s.owner, s.a, s.c, s.d) }

// lowerBoundBesideReads lowers the bound while the copy at c is in use, and then holds that copy to it.
func (s *stage) lowerBoundBesideReads(hide func()) {
	const lower = 200 * ms
	g := aside{s, named("kv", "aside")}
	s.mustWork(s.deployBound(4 * time.Second))
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Bounded, done) })
	g.settle()
	g.add(s.owner)
	read := invoking(g.Group, "count", `{"key":"n"}`, "")
	reading := true
	var readOn func()
	readOn = func() {
		if reading {
			s.send(s.c, read, func(call.Reply) {})
			s.after(300*ms, readOn)
		}
	}
	readOn()
	s.pass(2 * time.Second)
	hide()
	s.await(2*time.Minute, func() string {
		if err := s.deployBoundAt(s.b, lower, functions["kv"].manifest().Level); err != nil {
			s.pass(5 * time.Second)
			return err.Detail
		}
		return ""
	})
	for count := 2; count < 12; count++ {
		g.add(s.owner)
		s.pass(lower + 20*ms)
		if reply := s.callAt(s.c, read); reply.Err == nil && !strings.Contains(string(reply.Result), fmt.Sprintf(`"count":%d,`, count)) {
			s.failf("a read gives %s, though the count had been %d for longer than the bound", reply.Result, count)
		}
	}
	reading = false
}

// closeInCut shuts players out while the group's two edges are cut off, and gives a player's call.
func (s *stage) closeInCut() (call.Request, func()) {
	s.openTo(function.AnyPlayer)
	back := s.isolate(s.owner, s.a)
	s.pass(3 * time.Second)
	s.deployAs("kv", "kv", function.NoPlayers)
	req := invoking(s.g.Group, "dump", `{}`, "")
	req.Caller = playerNumber(1)
	return req, back
}

var _ = deploysStories.tell(
	story{"a bound is lowered while a copy, its owner and their quorum are cut off", bounded, func(s *stage) {
		s.lowerBoundBesideReads(func() { s.cutEdges() })
	}, nil},

	story{"a bound is lowered while one copy hears from its owner, but not of the catalog", bounded, func(s *stage) {
		s.lowerBoundBesideReads(func() { s.drop(s.c, anyone, wire.Pull) })
	}, nil},

	story{"a copy has its proofs and its lease renewed, but gets no update", bounded, func(s *stage) {
		s.useCopy(s.c)
		s.drop(anyone, s.c, wire.Update)
		s.stranger().must(s.put(), s.owner, progressWithin)
		s.pass(call.DefaultBound + time.Second)
		s.do(s.c, s.dump())
	}, []string{"proof without its state"}},

	story{"edges are cut off for over a day from a deploy that shuts players out", strict, func(s *stage) {
		req, back := s.closeInCut()
		s.sleep(25 * time.Hour)
		s.pass(10 * time.Second)
		if err := s.callAt(s.a, req).Err; err == nil || err.Code != call.NoQuorum {
			s.failf("a player's call gives %v", err)
		}
		back()
		s.pass(3 * time.Second)
		if err := s.callAt(s.a, req).Err; err == nil || err.Code != call.Forbidden {
			s.failf("after the cut, a player's call gives %v", err)
		}
	}, nil},

	story{"edges are cut off for over a day, in which a server's token may have ended", strict, func(s *stage) {
		req, back := s.closeInCut()
		req.Caller = call.Caller{Kind: call.Admin}
		s.mustWork(s.callAt(s.a, req).Err)
		s.sleep(25 * time.Hour)
		s.pass(10 * time.Second)
		if err := s.callAt(s.a, req).Err; err == nil || err.Code != call.NoQuorum {
			s.failf("a server's call gives %v", err)
		}
		back()
		s.pass(3 * time.Second)
		s.mustWork(s.callAt(s.a, req).Err)
	}, nil},

	story{"the regionals and an edge are out for two days", strict, func(s *stage) {
		s.openTo(function.AnyPlayer)
		req := invoking(s.g.Group, "dump", `{}`, "")
		req.Caller = playerNumber(1)
		s.isolate(s.owner, s.a, s.c)
		for range 4 {
			s.sleep(13 * time.Hour)
			s.pass(10 * time.Second)
			s.mustWork(s.callAt(s.a, req).Err)
		}
	}, nil},
)

func TestAMethodThatADeployClosesIsClosedInACut(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "closed-method-stays-open-in-cut", func(s *stage) error {
		req, _ := s.closeInCut()
		if s.callAt(s.a, req).Err == nil {
			return errors.New("a player's call is served")
		}
		return nil
	})
}
