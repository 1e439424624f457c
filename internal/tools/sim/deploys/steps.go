package deploys

import (
	"fmt"
	"strings"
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

// ladderAt makes a group on no rung, with a count of 1 and some copies.
func ladderAt(s *stage.Stage, level call.Level, copies ...*sim.Machine) stage.Aside {
	climb(s, 0, "first")
	g := stage.Aside{Stage: s, Group: stage.Named(sim.LadderFunction, "ann")}
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	g.Add(s.Owner)
	g.Settle(copies...)
	return g
}

func climb(s *stage.Stage, rung int, module string) {
	s.MustWork(s.Command(s.B, sim.LadderRelease{Rung: rung, Module: module}.Deploy))
}

// deployUnchecked ships a ladder with no list, as a restore may, and as earlier releases let anyone.
func deployUnchecked(s *stage.Stage, export string) {
	restoreCode(s, function.Code{Module: fmt.Sprint(s.Unique()), Export: export})
}

// restoreCode gives the barrier of a restore that has deployed some code.
func restoreCode(s *stage.Stage, code function.Code) uint64 {
	next := function.Deployment{Name: sim.LadderFunction, Code: code, Manifest: sim.Functions[code.Export].Manifest()}
	name := fmt.Sprint(s.Unique())
	s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
		at.RaiseBarrier(service.RestoreStep{Restore: name, Step: 1, After: at.Barrier()}, func(barrier uint64, err *call.Error) {
			next.Barrier = barrier
			done(err)
		})
	}))
	s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
		at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
	}))
	return next.Barrier
}

func mustBeRefused(g stage.Aside, entry *sim.Machine, cause string) {
	if reply := g.CallAt(entry, stage.Invoking(g.Group, "count", `{}`, "")); reply.Err == nil || !strings.Contains(reply.Err.Detail, cause) {
		g.Failf("a read at %s gives %s, %v", entry.Name, reply.Result, reply.Err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a group is called only beyond a cut while steps are deployed", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Causal, s.C)
		beyond := sim.Pick(s.Rand, []*sim.Machine{s.C}, []*sim.Machine{s.Owner, s.A})
		back := s.Isolate(beyond...)
		for rung := 1; rung <= 2; rung++ {
			climb(s, rung, "sound")
			g.MustRun(beyond[0], "count", `{}`, 1, beyond[0])
		}
		back()
		g.MustCount(1)
		g.MustRun(s.C, "count", `{}`, 3, nil)
	}, Catches: []string{"one step counts as all"}},

	stage.Story{Name: "a bad step is emptied while a group's site is cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Causal, s.C)
		back := s.Isolate(s.C)
		if climb(s, 2, sim.BrokenLadder); s.Chance(0.5) {
			mustBeRefused(g, s.Owner, `migration "2" failed`)
		}
		s.CallAt(s.C, stage.Invoking(g.Group, "touch", `{}`, ""))
		climb(s, 2, "mended")
		back()
		g.MustCount(1)
		g.MustRun(s.C, "count", `{}`, 3, nil)
	}},

	stage.Story{Name: "a site hears of a step, and is cut off before its group is called", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Causal, s.C)
		climb(s, 0, "second")
		climb(s, 1, "sound")
		s.Isolate(s.C)
		s.Pass(6 * time.Second)
		g.MustRun(s.C, "count", `{}`, 2, s.C)
	}},

	stage.Story{Name: "a copy is read as soon as a step is deployed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := ladderAt(s, sim.Pick(s.Rand, call.Bounded, call.Causal), s.C)
		climb(s, 1, "sound")
		g.MustRun(s.C, "count", `{}`, 2, nil)
	}, Catches: []string{"a copy answers from a state that lacks a step"}},

	stage.Story{Name: "a migrated group falls to a voter that has missed the deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Strict)
		hear := s.Drop(stage.Anyone, s.A, wire.Changes)
		climb(s, 1, "sound")
		g.Add(s.Owner)
		s.A.Campaign(&sim.TrackedGroup{Group: g.Group})
		s.Pass(100 * ms)
		if reply := s.CallAt(s.A, stage.Invoking(g.Group, "count", `{}`, "")); reply.Err == nil && reply.FunctionVersion != 2 {
			s.Failf("version %d has answered", reply.FunctionVersion)
		}
		hear()
		g.MustCount(2)
	}},

	stage.Story{Name: "a restore takes a step off the list, and misses a group that has had it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Strict)
		climb(s, 1, "sound")
		g.MustCount(1)
		deployUnchecked(s, sim.LadderExport(0))
		mustBeRefused(g, s.Owner, `has had the migrations ["1"]`)
		climb(s, 2, "sound")
		g.MustCount(1)
	}, Catches: []string{"code runs on a state with other steps"}},

	stage.Story{Name: "a restore goes back before a hook, and misses a group that has had it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g, hooked := ladderAt(s, call.Strict), function.Code{Module: "hooked", Export: "hooked ladder"}
		restoreCode(s, hooked)
		g.MustCount(1)
		restoreCode(s, function.Code{Module: "first", Export: sim.LadderExport(0)})
		mustBeRefused(g, s.Owner, "has had the hook of version 2")
		restoreCode(s, hooked)
		g.MustCount(1)
	}, Catches: []string{"code runs on a state with a later hook"}},

	stage.Story{Name: "a restore brings back a group that was ahead of its code", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Strict)
		climb(s, 1, "sound")
		g.MustCount(1)
		barrier := restoreCode(s, function.Code{Module: "first", Export: sim.LadderExport(0)})
		s.Pass(time.Second)
		archive := g.Export()
		s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.Under(barrier).Import(g.Group, archive.Bytes(), done) }))
		mustBeRefused(g, s.Owner, `has had the migrations ["1"]`)
		climb(s, 1, "sound")
		g.MustCount(1)
	}, Catches: []string{"a restore refuses a group that is ahead of its code"}},

	stage.Story{Name: "a group with an unsent message is replaced by one that was never written", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g, empty := ladderAt(s, call.Strict), stage.Aside{Stage: s, Group: stage.Named(sim.LadderFunction, "empty")}
		s.Demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(g.Group, 10*time.Second, done) })
		s.Expect(s.Owner.Name, stage.Invoking(g.Group, "stir", `{"key":"bob"}`, ""), `{"count":2}`)
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(empty.Group, call.Strict, done) })
		s.Pass(time.Second)
		archive := empty.Export()
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		climb(s, 1, "sound")
		g.Add(s.Owner)
		climb(s, 2, "sound")
		g.MustCount(1)
	}, Catches: []string{"an emptied group is migrated"}},

	stage.Story{Name: "a group that names a writer, though no call has written it, is exported and imported before a step", Kind: stage.Strict, Play: func(s *stage.Stage) {
		climb(s, 0, "first")
		g := stage.Aside{Stage: s, Group: stage.Named(sim.LadderFunction, "empty")}
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Strict, done) })
		s.Demand("move", stage.Moving(g.Group, s.Owner))
		stage.Amend(s.Owner, g.Group, func(h *state.Header) { h.Unwritten, h.FunctionVersion = true, 1 }) // as an earlier release's stream left it
		s.Pass(time.Second)
		archive := g.Export()
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		climb(s, 1, "sound")
		g.Add(s.Owner)
		g.MustCount(1)
	}, Catches: []string{"an import makes a group old"}},

	stage.Story{Name: "a deploy with a step shuts players out of a shared watch, at a site that is then cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		deploy := func(rung int, access function.Access) {
			export := sim.LadderExport(rung)
			manifest := sim.Functions[export].Manifest()
			manifest.Methods["count"], manifest.Migrations = function.Method{Access: access}, []string{"1"}[:rung]
			s.MustWork(s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
				at.Deploy(sim.LadderFunction, function.Code{Module: "shared", Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		g := ladderAt(s, call.Causal, s.C)
		deploy(0, function.AnyPlayer)
		s.Pass(2 * time.Second)
		watch := stage.Invoking(g.Group, "count", `{}`, "")
		seen := s.CallAt(s.C, watch)
		watch.After, watch.Session = seen.Version, seen.Session
		watch.Watch, watch.Timeout = true, 20*time.Second
		replies := make([]call.Reply, 4)
		for i, caller := range []call.Caller{{}, {}, stage.PlayerNumber(1), stage.PlayerNumber(2)} {
			watch.Caller = caller
			s.Send(s.C, watch, func(reply call.Reply) { replies[i] = reply })
			s.Pass(ms)
		}
		s.Pass(100 * ms)
		s.Drop(stage.Anyone, s.C, wire.Update, wire.Answer, wire.Offer)
		deploy(1, function.NoPlayers)
		s.Pass(200 * ms)
		s.Isolate(s.C)
		s.Pass(21 * time.Second)
		for i, reply := range replies {
			if answered := reply.Result != nil; answered != (i < 2) {
				s.Failf("watcher %d got %+v", i, reply)
			}
		}
	}, Catches: []string{"old code shares an answer that new code bars"}},

	stage.Story{Name: "a hook runs and is dropped before a site's copy shows it", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Causal, s.C)
		s.Drop(stage.Anyone, s.C, wire.Update)
		deployUnchecked(s, "hooked ladder")
		g.MustRun(s.Owner, "count", `{}`, 2, nil)
		deployUnchecked(s, "bare ladder")
		s.CallAt(s.C, stage.Invoking(g.Group, "count", `{}`, ""))
	}, Catches: []string{"copy overlooks a dropped hook"}},

	stage.Story{Name: "a group that has gone without a dropped hook is served by its site", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Causal, s.C)
		deployUnchecked(s, "hooked ladder")
		deployUnchecked(s, "bare ladder")
		s.Await(10*time.Second, func() string {
			if reply := s.CallAt(s.C, stage.Invoking(g.Group, "peek", `{}`, "")); reply.Node != s.C.Name {
				return "its owner answers"
			}
			return ""
		})
		s.Isolate(s.C)
		s.Pass(6 * time.Second)
		g.MustRun(s.C, "peek", `{}`, 3, s.C)
	}},

	stage.Story{Name: "a group owes a dropped hook at an owner that hasn't loaded it, or can't", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := ladderAt(s, call.Strict)
		archive := g.Export()
		deployUnchecked(s, "hooked ladder")
		deployUnchecked(s, "bare ladder")
		archive.Answered, archive.Owed = true, state.Hooks{2}
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		s.Restart(s.Owner)
		s.Pass(3 * time.Second)
		g.Settle()
		s.Owner.CantLoad = s.Chance(0.5)
		s.Expect(s.B.Name, stage.Invoking(g.Group, "count", `{}`, ""), `{"count":1}`)
		s.Owner.CantLoad = false
	}},
)
