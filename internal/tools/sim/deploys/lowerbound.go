package deploys

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// readWithinTheLongBound cuts a copy off for longer than the default bound, and reads it.
func readWithinTheLongBound(s *stage.Stage) error {
	s.UseCopy(s.C)
	s.Isolate(s.C)
	s.Pass(2 * call.DefaultBound)
	return stage.Refused("a read within the function's bound", s.CallAt(s.C, stage.Invoking(s.G.Group, "dump", `{}`, "")))
}

var _ = Stories.Tell(
	stage.Story{Name: "a deploy that lowers a bound is refused, and never repeated", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(20 * time.Second))
		back := s.Isolate(s.D)
		mustName(s, s.DeployBound(call.DefaultBound), s.D)
		back()
		s.Sleep(11 * time.Minute)
		s.Pass(5 * time.Second)
		if err := readWithinTheLongBound(s); err != nil {
			s.Failf("%v", err)
		}
	}},

	stage.Story{Name: "a deploy that lowers a bound is refused for its level", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(20 * time.Second))
		if err := s.DeployBoundAt(s.Owner, call.DefaultBound, call.Causal); err == nil || err.Code != call.Conflict {
			s.Failf("the deploy gives %v", err)
		}
		if err := readWithinTheLongBound(s); err != nil {
			s.Failf("%v", err)
		}
	}},

	stage.Story{Name: "a bound is lowered through a node that hasn't heard it raised", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Drop(stage.Anyone, s.D, wire.Changes)
		s.MustWork(s.DeployBound(20 * time.Second))
		s.UseCopy(s.C)
		s.Isolate(s.C)
		if s.DeployBoundAt(s.D, 3*time.Second, sim.Functions["kv"].Manifest().Level) == nil {
			s.Failf("the bound is lowered, and the cut-off copy keeps the old one")
		}
	}},

	stage.Story{Name: "a restore deploys a long bound, a short one and a long one, beside an outage", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Isolate(s.D)
		raise := func(step int) (barrier uint64) {
			s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
				at.RaiseBarrier(service.RestoreStep{Restore: "r", Step: step, After: at.Barrier()}, func(raised uint64, err *call.Error) { barrier = raised; done(err) })
			}))
			return barrier
		}
		next := function.Deployment{Name: "kv", Manifest: sim.Functions["kv"].Manifest(), Barrier: raise(1)}
		for _, next.Manifest.Bound = range []time.Duration{time.Hour, time.Minute, time.Second, 20 * time.Second} {
			next.Code = function.Code{Module: "bound " + next.Manifest.Bound.String(), Export: "kv"}
			s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
				at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		raise(2)
		if err := readWithinTheLongBound(s); err != nil {
			s.Failf("%v", err)
		}
		if s.DeployBound(call.DefaultBound) == nil {
			s.Failf("the restored bound is lowered, and the cut-off copy keeps it")
		}
	}, Catches: []string{"a restore raises a bound at once"}},

	stage.Story{Name: "a bound is lowered while a copy is cut off", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(20 * time.Second))
		s.UseCopy(s.C)
		s.Isolate(s.C)
		err := s.DeployBound(call.DefaultBound)
		if err != nil {
			mustName(s, err, s.C)
			s.Pass(20 * time.Second)
			s.MustWork(s.DeployBound(call.DefaultBound))
		}
		s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
		s.Pass(call.DefaultBound)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"a bound is lowered unannounced"}},

	stage.Story{Name: "a bound is lowered beside two edges that are out, after the wait that its notice names", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Isolate(s.C, s.D)
		err := s.Command(s.B, func(at *node.Node, done func(*call.Error)) { at.PrepareBound("kv", time.Second, done) })
		mustName(s, err, s.C)
		s.Pass(err.RetryAfter)
		s.MustWork(s.DeployBound(time.Second))
	}},

	stage.Story{Name: "a bound is lowered just as a cut-off owner and its quorum return, without their copy", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(20 * time.Second))
		s.UseCopy(s.C)
		back := s.CutEdges()
		level := sim.Functions["kv"].Manifest().Level
		mustName(s, s.DeployBoundAt(s.B, call.DefaultBound, level), s.C)
		for range 25 {
			s.Do(s.C, s.Dump())
			s.Pass(time.Second)
		}
		s.Isolate(s.C)
		back()
		s.Pass(time.Second)
		mustName(s, s.DeployBoundAt(s.B, call.DefaultBound, level), s.C)
	}},

	stage.Story{Name: "a bound is lowered with every node in reach, and a short one beside an outage", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.MustWork(s.DeployBound(time.Hour))
		s.MustWork(s.DeployBound(call.DefaultBound))
		s.Isolate(s.C)
		s.MustWork(s.DeployBound(time.Second))
	}},
)
