package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// deployBesideFullDisks deploys a module that some nodes can't load, the owner among them.
func (s *stage) deployBesideFullDisks(full ...*machine) {
	for _, m := range full {
		m.cantLoad = true
	}
	code := function.Code{Module: "a new module", Export: "kv"}
	s.demand("the deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", code, functions["kv"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
}

func (s *stage) mustOutliveFullDisks(limit time.Duration, full ...*machine) {
	s.deployBesideFullDisks(full...)
	s.stranger().must(s.put(), s.c, limit)
	s.mustAnswerWithin(time.Second, s.owner, s.put())
	if failures := s.owner.status().Unloadable; len(failures) != 1 || failures[0].Function != "kv" {
		s.failf("its status gives %v", failures)
	}
	for _, m := range full {
		m.cantLoad = false
	}
	s.await(time.Minute, func() string {
		if len(s.owner.status().Unloadable) > 0 {
			return "it doesn't load the function once there is room"
		}
		return ""
	})
}

var _ = deploysStories.tell(

	story{"the owner can't load a deploy", strict, func(s *stage) { s.mustOutliveFullDisks(2*time.Second, s.owner) }, nil},
	story{"the owner of a causal group can't load a deploy", causal, func(s *stage) { s.mustOutliveFullDisks(2*time.Second, s.owner) }, nil},
	story{"neither the owner nor its successor can load a deploy", strict, func(s *stage) { s.mustOutliveFullDisks(6*time.Second, s.owner, s.a) }, nil},
	story{"a voter's disk hangs, and its status says so", strict, func(s *stage) {
		free := s.once(s.b.stallDisk())
		s.do(s.owner, s.put())
		s.pass(3 * time.Second)
		if status := s.b.status(); !status.DiskHung || status.SyncMicros < time.Second.Microseconds() {
			s.failf("hung: %v, with syncs of %d µs", status.DiskHung, status.SyncMicros)
		}
		free()
		if s.pass(time.Second); s.b.status().DiskHung {
			s.failf("it still says so")
		}
	}, nil},
)
