package sim

import (
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// A hooked ladder is on the first rung, and gets there by a hook that is safe to repeat. A bare one has dropped that.
func init() {
	hooked, bare := ladderAt(1), ladderAt(1)
	delete(bare.methods, "$1")
	delete(hooked.methods, "$1")
	hooked.methods[function.MigrateMethod] = method{true, func(c *invocation) object {
		c.add(rungKey(1), c.count(rungKey(0)))
		c.emit(function.Effect{Op: function.Delete, Key: rungKey(0)})
		return object{}
	}}
	bare.methods["peek"] = method{false, func(*invocation) object { return object{} }}
	functions["hooked ladder"], functions["bare ladder"] = hooked, bare
}

// ladderAt makes a group on no rung, with a count of 1 and some copies.
func (s *stage) ladderAt(level call.Level, copies ...*machine) aside {
	s.climb(0, "first")
	g := aside{s, named(ladderFunction, "ann")}
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	g.add(s.owner)
	g.settle(copies...)
	return g
}

func (s *stage) climb(rung int, module string) {
	s.mustWork(s.command(s.b, ladderRelease{rung, module}.deploy))
}

// deployUnchecked ships a ladder with no list, as a restore may, and as earlier releases let anyone.
func (s *stage) deployUnchecked(export string) {
	next := function.Deployment{Name: ladderFunction, Code: function.Code{Module: fmt.Sprint(s.unique()), Export: export}, Manifest: functions[export].manifest()}
	s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
		at.RaiseBarrier(service.RestoreStep{Restore: next.Code.Module, Step: 1, After: at.Barrier()}, func(barrier uint64, err *call.Error) {
			next.Barrier = barrier
			done(err)
		})
	}))
	s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
		at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
}

func (g aside) mustBeRefused(entry *machine, cause string) {
	if reply := g.callAt(entry, invoking(g.Group, "count", `{}`, "")); reply.Err == nil || !strings.Contains(reply.Err.Detail, cause) {
		g.failf("a read at %s gives %s, %v", entry.Name, reply.Result, reply.Err)
	}
}

var _ = deploysStories.tell(
	story{"a group is called only beyond a cut while steps are deployed", causal, func(s *stage) {
		g := s.ladderAt(call.Causal, s.c)
		beyond := pick(s.rand, []*machine{s.c}, []*machine{s.owner, s.a})
		back := s.isolate(beyond...)
		for rung := 1; rung <= 2; rung++ {
			s.climb(rung, "sound")
			g.mustRun(beyond[0], "count", `{}`, 1, beyond[0])
		}
		back()
		g.mustCount(1)
		g.mustRun(s.c, "count", `{}`, 3, nil)
	}, []string{"one step counts as all"}},

	story{"a bad step is emptied while a group's site is cut off", causal, func(s *stage) {
		g := s.ladderAt(call.Causal, s.c)
		back := s.isolate(s.c)
		if s.climb(2, brokenLadder); s.chance(0.5) {
			g.mustBeRefused(s.owner, `migration "2" failed`)
		}
		s.callAt(s.c, invoking(g.Group, "touch", `{}`, ""))
		s.climb(2, "mended")
		back()
		g.mustCount(1)
		g.mustRun(s.c, "count", `{}`, 3, nil)
	}, nil},

	story{"a site hears of a step, and is cut off before its group is called", causal, func(s *stage) {
		g := s.ladderAt(call.Causal, s.c)
		s.climb(0, "second")
		s.climb(1, "sound")
		s.isolate(s.c)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "count", `{}`, 2, s.c)
	}, nil},

	story{"a copy is read as soon as a step is deployed", strict, func(s *stage) {
		g := s.ladderAt(pick(s.rand, call.Bounded, call.Causal), s.c)
		s.climb(1, "sound")
		g.mustRun(s.c, "count", `{}`, 2, nil)
	}, []string{"a copy answers from a state that lacks a step"}},

	story{"a migrated group falls to a voter that has missed the deploy", strict, func(s *stage) {
		g := s.ladderAt(call.Strict)
		hear := s.drop(anyone, s.a, wire.Changes)
		s.climb(1, "sound")
		g.add(s.owner)
		s.a.campaign(&group{Group: g.Group})
		s.pass(100 * ms)
		if reply := s.callAt(s.a, invoking(g.Group, "count", `{}`, "")); reply.Err == nil && reply.FunctionVersion != 2 {
			s.failf("version %d has answered", reply.FunctionVersion)
		}
		hear()
		g.mustCount(2)
	}, nil},

	story{"a restore takes a step off the list, and misses a group that has had it", strict, func(s *stage) {
		g := s.ladderAt(call.Strict)
		s.climb(1, "sound")
		g.mustCount(1)
		s.deployUnchecked(ladderExport(0))
		g.mustBeRefused(s.owner, `has had the migrations ["1"]`)
		s.climb(2, "sound")
		g.mustCount(1)
	}, []string{"code runs on a state with other steps"}},

	story{"a group with an unsent message is replaced by one that was never written", strict, func(s *stage) {
		g, empty := s.ladderAt(call.Strict), aside{s, named(ladderFunction, "empty")}
		s.demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(g.Group, 10*time.Second, done) })
		s.expect(s.owner.Name, invoking(g.Group, "stir", `{"key":"bob"}`, ""), `{"count":2}`)
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(empty.Group, call.Strict, done) })
		s.pass(time.Second)
		archive := empty.export()
		s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		s.climb(1, "sound")
		g.add(s.owner)
		s.climb(2, "sound")
		g.mustCount(1)
	}, []string{"an emptied group is migrated"}},

	story{"a group that names a writer, though no call has written it, is exported and imported before a step", strict, func(s *stage) {
		s.climb(0, "first")
		g := aside{s, named(ladderFunction, "empty")}
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Strict, done) })
		s.demand("move", moving(g.Group, s.owner))
		s.owner.amend(g.Group, func(h *state.Header) { h.Unwritten, h.FunctionVersion = true, 1 }) // as an earlier release's stream left it
		s.pass(time.Second)
		archive := g.export()
		s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		s.climb(1, "sound")
		g.add(s.owner)
		g.mustCount(1)
	}, []string{"an import makes a group old"}},

	story{"a deploy with a step shuts players out of a shared watch, at a site that is then cut off", causal, func(s *stage) {
		deploy := func(rung int, access function.Access) {
			export := ladderExport(rung)
			manifest := functions[export].manifest()
			manifest.Methods["count"], manifest.Migrations = function.Method{Access: access}, []string{"1"}[:rung]
			s.mustWork(s.command(s.b, func(at *node.Node, done func(*call.Error)) {
				at.Deploy(ladderFunction, function.Code{Module: "shared", Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		g := s.ladderAt(call.Causal, s.c)
		deploy(0, function.AnyPlayer)
		s.pass(2 * time.Second)
		watch := invoking(g.Group, "count", `{}`, "")
		seen := s.callAt(s.c, watch)
		watch.After, watch.Session = seen.Version, seen.Session
		watch.Watch, watch.Timeout = true, 20*time.Second
		replies := make([]call.Reply, 4)
		for i, caller := range []call.Caller{{}, {}, playerNumber(1), playerNumber(2)} {
			watch.Caller = caller
			s.send(s.c, watch, func(reply call.Reply) { replies[i] = reply })
			s.pass(ms)
		}
		s.pass(100 * ms)
		s.drop(anyone, s.c, wire.Update, wire.Answer, wire.Offer)
		deploy(1, function.NoPlayers)
		s.pass(200 * ms)
		s.isolate(s.c)
		s.pass(21 * time.Second)
		for i, reply := range replies {
			if answered := reply.Result != nil; answered != (i < 2) {
				s.failf("watcher %d got %+v", i, reply)
			}
		}
	}, []string{"old code shares an answer that new code bars"}},

	story{"a hook runs and is dropped before a site's copy shows it", causal, func(s *stage) {
		g := s.ladderAt(call.Causal, s.c)
		s.drop(anyone, s.c, wire.Update)
		s.deployUnchecked("hooked ladder")
		g.mustRun(s.owner, "count", `{}`, 2, nil)
		s.deployUnchecked("bare ladder")
		s.callAt(s.c, invoking(g.Group, "count", `{}`, ""))
	}, []string{"copy overlooks a dropped hook"}},

	story{"a group that has gone without a dropped hook is served by its site", causal, func(s *stage) {
		g := s.ladderAt(call.Causal, s.c)
		s.deployUnchecked("hooked ladder")
		s.deployUnchecked("bare ladder")
		s.await(10*time.Second, func() string {
			if reply := s.callAt(s.c, invoking(g.Group, "peek", `{}`, "")); reply.Node != s.c.Name {
				return "its owner answers"
			}
			return ""
		})
		s.isolate(s.c)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "peek", `{}`, 3, s.c)
	}, nil},

	story{"a group owes a dropped hook at an owner that hasn't loaded it, or can't", strict, func(s *stage) {
		g := s.ladderAt(call.Strict)
		archive := g.export()
		s.deployUnchecked("hooked ladder")
		s.deployUnchecked("bare ladder")
		archive.Answered, archive.Owed = true, state.Hooks{2}
		s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		s.restart(s.owner)
		s.pass(3 * time.Second)
		g.settle()
		s.owner.cantLoad = s.chance(0.5)
		s.expect(s.b.Name, invoking(g.Group, "count", `{}`, ""), `{"count":1}`)
		s.owner.cantLoad = false
	}, nil},
)
