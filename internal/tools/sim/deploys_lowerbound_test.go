package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func (s *stage) deployBound(bound time.Duration) *call.Error {
	return s.deployBoundAt(s.owner, bound, functions["kv"].manifest().Level)
}

func (s *stage) deployBoundAt(m *machine, bound time.Duration, level call.Level) *call.Error {
	manifest := functions["kv"].manifest()
	manifest.Bound, manifest.Level = bound, level
	return s.command(m, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: "bound " + bound.String(), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
}

// readWithinTheLongBound cuts a copy off for longer than the default bound, and reads it.
func (s *stage) readWithinTheLongBound() error {
	s.useCopy(s.c)
	s.isolate(s.c)
	s.pass(2 * call.DefaultBound)
	return refused("a read within the function's bound", s.callAt(s.c, invoking(s.g.Group, "dump", `{}`, "")))
}

func TestADeployThatIsRefusedInAnOutageLowersNoBound(t *testing.T) {
	t.Parallel()
	showsAt(t, bounded, "refused-deploy-lowers-bound", func(s *stage) error {
		s.mustWork(s.deployBound(20 * time.Second))
		s.isolate(s.d)
		s.mustName(s.deployBound(call.DefaultBound), s.d)
		return s.readWithinTheLongBound()
	})
}

var _ = deploysStories.tell(
	story{"a deploy that lowers a bound is refused, and never repeated", bounded, func(s *stage) {
		s.mustWork(s.deployBound(20 * time.Second))
		back := s.isolate(s.d)
		s.mustName(s.deployBound(call.DefaultBound), s.d)
		back()
		s.sleep(11 * time.Minute)
		s.pass(5 * time.Second)
		if err := s.readWithinTheLongBound(); err != nil {
			s.failf("%v", err)
		}
	}, nil},

	story{"a deploy that lowers a bound is refused for its level", bounded, func(s *stage) {
		s.mustWork(s.deployBound(20 * time.Second))
		if err := s.deployBoundAt(s.owner, call.DefaultBound, call.Causal); err == nil || err.Code != call.Conflict {
			s.failf("the deploy gives %v", err)
		}
		if err := s.readWithinTheLongBound(); err != nil {
			s.failf("%v", err)
		}
	}, nil},

	story{"a bound is lowered through a node that hasn't heard it raised", bounded, func(s *stage) {
		s.drop(anyone, s.d, wire.Changes)
		s.mustWork(s.deployBound(20 * time.Second))
		s.useCopy(s.c)
		s.isolate(s.c)
		if s.deployBoundAt(s.d, 3*time.Second, functions["kv"].manifest().Level) == nil {
			s.failf("the bound is lowered, and the cut-off copy keeps the old one")
		}
	}, nil},

	story{"a restore deploys a long bound, a short one and a long one, beside an outage", bounded, func(s *stage) {
		s.isolate(s.d)
		raise := func(step int) (barrier uint64) {
			s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
				at.RaiseBarrier(service.RestoreStep{Restore: "r", Step: step, After: at.Barrier()}, func(raised uint64, err *call.Error) { barrier = raised; done(err) })
			}))
			return barrier
		}
		next := function.Deployment{Name: "kv", Manifest: functions["kv"].manifest(), Barrier: raise(1)}
		for _, next.Manifest.Bound = range []time.Duration{time.Hour, time.Minute, time.Second, 20 * time.Second} {
			next.Code = function.Code{Module: "bound " + next.Manifest.Bound.String(), Export: "kv"}
			s.mustWork(s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
				at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		raise(2)
		if err := s.readWithinTheLongBound(); err != nil {
			s.failf("%v", err)
		}
		if s.deployBound(call.DefaultBound) == nil {
			s.failf("the restored bound is lowered, and the cut-off copy keeps it")
		}
	}, []string{"a restore raises a bound at once"}},

	story{"a bound is lowered while a copy is cut off", bounded, func(s *stage) {
		s.mustWork(s.deployBound(20 * time.Second))
		s.useCopy(s.c)
		s.isolate(s.c)
		err := s.deployBound(call.DefaultBound)
		if err != nil {
			s.mustName(err, s.c)
			s.pass(20 * time.Second)
			s.mustWork(s.deployBound(call.DefaultBound))
		}
		s.stranger().must(s.put(), s.owner, progressWithin)
		s.pass(call.DefaultBound)
		s.do(s.c, s.dump())
	}, []string{"a bound is lowered unannounced"}},

	story{"a bound is lowered beside two edges that are out, after the wait that its notice names", bounded, func(s *stage) {
		s.isolate(s.c, s.d)
		err := s.command(s.b, func(at *node.Node, done func(*call.Error)) { at.PrepareBound("kv", time.Second, done) })
		s.mustName(err, s.c)
		s.pass(err.RetryAfter)
		s.mustWork(s.deployBound(time.Second))
	}, nil},

	story{"a bound is lowered just as a cut-off owner and its quorum return, without their copy", bounded, func(s *stage) {
		s.mustWork(s.deployBound(20 * time.Second))
		s.useCopy(s.c)
		back := s.cutEdges()
		level := functions["kv"].manifest().Level
		s.mustName(s.deployBoundAt(s.b, call.DefaultBound, level), s.c)
		for range 25 {
			s.do(s.c, s.dump())
			s.pass(time.Second)
		}
		s.isolate(s.c)
		back()
		s.pass(time.Second)
		s.mustName(s.deployBoundAt(s.b, call.DefaultBound, level), s.c)
	}, nil},

	story{"a bound is lowered with every node in reach, and a short one beside an outage", bounded, func(s *stage) {
		s.mustWork(s.deployBound(time.Hour))
		s.mustWork(s.deployBound(call.DefaultBound))
		s.isolate(s.c)
		s.mustWork(s.deployBound(time.Second))
	}, nil},
)
