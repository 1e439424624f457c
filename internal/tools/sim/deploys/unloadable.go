package deploys

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func mustOutliveFullDisks(s *stage.Stage, limit time.Duration, full ...*sim.Machine) {
	s.DeployBesideFullDisks(full...)
	s.Stranger().Must(s.Put(), s.C, limit)
	s.MustAnswerWithin(time.Second, s.Owner, s.Put())
	if failures := stage.Status(s.Owner).Unloadable; len(failures) != 1 || failures[0].Function != "kv" {
		s.Failf("its status gives %v", failures)
	}
	for _, m := range full {
		m.CantLoad = false
	}
	s.Await(time.Minute, func() string {
		if len(stage.Status(s.Owner).Unloadable) > 0 {
			return "it doesn't load the function once there is room"
		}
		return ""
	})
}

var _ = Stories.Tell(

	stage.Story{Name: "the owner can't load a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) { mustOutliveFullDisks(s, 2*time.Second, s.Owner) }},
	stage.Story{Name: "the owner of a causal group can't load a deploy", Kind: stage.Causal, Play: func(s *stage.Stage) { mustOutliveFullDisks(s, 2*time.Second, s.Owner) }},
	stage.Story{Name: "neither the owner nor its successor can load a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) { mustOutliveFullDisks(s, 6*time.Second, s.Owner, s.A) }},
	stage.Story{Name: "a voter's disk hangs, and its status says so", Kind: stage.Strict, Play: func(s *stage.Stage) {
		free := s.Once(s.B.StallDisk())
		s.Do(s.Owner, s.Put())
		s.Pass(3 * time.Second)
		if status := stage.Status(s.B); !status.DiskHung || status.SyncMicros < time.Second.Microseconds() {
			s.Failf("hung: %v, with syncs of %d µs", status.DiskHung, status.SyncMicros)
		}
		free()
		if s.Pass(time.Second); stage.Status(s.B).DiskHung {
			s.Failf("it still says so")
		}
	}},
)
