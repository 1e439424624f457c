package outbox

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestTimerRepeatsAfterClocksStepAheadDuringItsRun(t *testing.T) {
	t.Parallel()
	tale := stage.Story{Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: sim.Argument{Key: "alarm", N: 2, Lat: 500}})
		s.SlowCalls, s.SlowTime = 1, 16*time.Second
		before := s.Stats["slow calls"]
		s.Within(2*time.Second, func() bool { return s.Stats["slow calls"] > before })
		s.SlowCalls = 0
		s.Jump(3 * time.Hour)
		s.Await(sim.ProgressWithin, s.Post.Asleep)
		s.Jump(0)
	}}
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		if failure := tale.Take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}

func TestLargeTimersThatFallDueTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	t.Run("short runs", func(t *testing.T) { stage.PlayOnce(t, stage.Posting, largeTimersDueTogether(8*time.Second)) })
	t.Run("long runs", func(t *testing.T) { stage.PlayOnce(t, stage.Posting, largeTimersDueTogether(80*time.Second)) })
}

// The first timers run for between an eighth of slowTime and all of it.
func largeTimersDueTogether(slowTime time.Duration) func(*stage.Stage) {
	const large = 30
	return func(s *stage.Stage) {
		s.Shrink(s.Owner)
		due := s.Now + 2*time.Minute
		arm := func(size int, at time.Duration) {
			s.G = s.AddGroup("post", call.Strict)
			s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "lease", Arg: sim.Argument{Key: "first", Lat: 1}})
			s.SettleOn(s.Owner, s.A, s.B)
			arg := sim.Argument{Key: "alarm", N: 1, Lat: (at - s.Now).Milliseconds(), Value: new(strings.Repeat("x", size))}
			s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: arg})
		}
		for range large {
			arm(500_000, due)
		}
		arm(10, due+500*ms)
		s.Pass(due - 100*ms - s.Now)
		s.SlowCalls, s.SlowTime = 1, slowTime
		before := s.Stats["slow calls"]
		s.Pass(400 * ms)
		begun := s.Stats["slow calls"] - before
		if begun == 0 || begun > 9 {
			s.Failf("%d of %d timers of 500 kB run at once, at a node with 4 MiB for them", begun, large)
		}
		if s.Pass(400 * ms); s.Stats["slow calls"]-before != begun+1 {
			s.Failf("a small timer waits for the large ones")
		}
		s.SlowCalls, s.SlowTime = 0, 40*ms
		if s.Pass(7 * time.Second); int64(len(s.Post.Ran)) < large-begun {
			s.Failf("only %d timers have run, so the others' groups are still held up", len(s.Post.Ran))
		}
		s.Pass(slowTime)
		s.Await(sim.ProgressWithin, s.Post.Asleep)
	}
}
