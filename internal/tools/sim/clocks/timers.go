package clocks

import (
	"strconv"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell([]stage.Story{
	{Name: "IDs from the past and the future meet the horizon", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, slow := s.Add(0), s.Add(-time.Hour)
		s.Do(s.Owner, first)
		if s.Chance(0.5) {
			s.Do(s.Owner, s.Add(time.Hour))
		}
		s.Sleep(9*time.Minute + 45*time.Second)
		if s.Chance(0.5) {
			s.Do(s.Owner, slow)
			defer s.Do(s.Owner, slow)
		}
		s.Sleep(20 * time.Second)
		for _, r := range []*sim.Request{s.Add(0), s.Add(0), first} {
			s.Do(s.Owner, r)
		}
	}, Catches: []string{"forget a young record", "forget an ID from the future", "forgotten ID runs again"}},

	{Name: "a call with no ID enters where the clocks are hours slow", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Add(0))
		s.Sleep(11 * time.Minute)
		s.Do(s.Owner, s.Add(0))
		s.Jump(-3 * time.Hour)
		s.Pass(5 * time.Second)
		r := s.Add(0)
		r.ID = ""
		s.Stranger().Must(r, s.C, sim.FailOverWithin)
	}},

	{Name: "an ID is minted and forgotten while the clocks are hours fast", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Jump(3 * time.Hour)
		s.Pass(5 * time.Second)
		for range 2 {
			r := s.Add(0)
			r.ID = ""
			s.Do(s.Owner, r)
			s.Sleep(11 * time.Minute)
		}
		s.Do(s.Owner, s.Add(0))
	}},

	{Name: "a timer comes due among slow writes that never let up", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: sim.Argument{Key: "alarm", N: 1, Lat: 500}})
		s.SlowCalls, s.SlowTime = 1, 400*ms
		for range 50 {
			s.Begin(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "lease", Arg: sim.Argument{Key: "k", Lat: 1}})
			s.Pass(50 * ms)
		}
		if s.SlowCalls = 0; s.Post.Asleep() != "" {
			s.Failf("the timer is two seconds late")
		}
	}},

	{Name: "many slow timers come due together", Kind: stage.Posting, Play: func(s *stage.Stage) {
		for i := range 10 {
			s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: sim.Argument{Key: strconv.Itoa(i), N: 1, Lat: 1000}})
		}
		s.SlowCalls, s.SlowTime = 1, 20*ms
		s.Pass(3 * time.Second)
		if s.SlowCalls = 0; s.Post.Asleep() != "" {
			s.Failf("a timer is two seconds late")
		}
	}},

	{Name: "a timer comes due across an eviction, a move, a deploy or the owner's death", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: sim.Argument{Key: "alarm", N: 1, Lat: 1000}})
		s.Pass(s.UpTo(time.Second))
		sim.Pick(s.Rand,
			func() {
				s.MemoryBytes = 1
				s.Restart(s.Owner)
			},
			func() { s.Voter(s.G, s.C, s.D, s.ByName["r1"]) },
			func() { s.Demand("deploy", sim.Deployment("post", 1)) },
			func() { s.Owner.Crash() },
		)()
		s.Await(sim.ProgressWithin, s.Post.Asleep)
	}, Catches: []string{"only the owner wakes"}},
}...)
