package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

func (s *stage) deployBound(bound time.Duration) *call.Error {
	manifest := functions["kv"].manifest()
	manifest.Bound = bound
	return s.command(s.owner, func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: "bound " + bound.String(), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
}

var _ = tell(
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

	story{"a bound is lowered with every node in reach, and a short one beside an outage", bounded, func(s *stage) {
		s.mustWork(s.deployBound(time.Hour))
		s.mustWork(s.deployBound(call.DefaultBound))
		s.isolate(s.c)
		s.mustWork(s.deployBound(time.Second))
	}, nil},
)
