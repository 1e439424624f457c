package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestTimerRepeatsAfterClocksStepAheadDuringItsRun(t *testing.T) {
	t.Parallel()
	tale := story{kind: posting, play: func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 2, Lat: 500}})
		s.slowCalls, s.slowTime = 1, 16*time.Second
		before := s.stats["slow calls"]
		s.within(2*time.Second, func() bool { return s.stats["slow calls"] > before })
		s.slowCalls = 0
		s.jump(3 * time.Hour)
		s.await(progressWithin, s.post.asleep)
		s.jump(0)
	}}
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := tale.take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}

func TestLargeTimersThatFallDueTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	t.Run("short runs", func(t *testing.T) { playOnce(t, posting, largeTimersDueTogether(8*time.Second)) })
	t.Run("long runs", func(t *testing.T) { playOnce(t, posting, largeTimersDueTogether(80*time.Second)) })
}

// The first timers run for between an eighth of slowTime and all of it.
func largeTimersDueTogether(slowTime time.Duration) func(*stage) {
	const large = 30
	return func(s *stage) {
		s.shrink(s.owner)
		due := s.now + 2*time.Minute
		arm := func(size int, at time.Duration) {
			s.g = s.addGroup("post", call.Strict)
			s.do(s.owner, &request{group: s.g, id: s.newID(), method: "lease", arg: argument{Key: "first", Lat: 1}})
			s.settleOn(s.owner, s.a, s.b)
			arg := argument{Key: "alarm", N: 1, Lat: (at - s.now).Milliseconds(), Value: new(strings.Repeat("x", size))}
			s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: arg})
		}
		for range large {
			arm(500_000, due)
		}
		arm(10, due+500*ms)
		s.pass(due - 100*ms - s.now)
		s.slowCalls, s.slowTime = 1, slowTime
		before := s.stats["slow calls"]
		s.pass(400 * ms)
		begun := s.stats["slow calls"] - before
		if begun == 0 || begun > 9 {
			s.failf("%d of %d timers of 500 kB run at once, at a node with 4 MiB for them", begun, large)
		}
		if s.pass(400 * ms); s.stats["slow calls"]-before != begun+1 {
			s.failf("a small timer waits for the large ones")
		}
		s.slowCalls, s.slowTime = 0, 40*ms
		if s.pass(7 * time.Second); int64(len(s.post.ran)) < large-begun {
			s.failf("only %d timers have run, so the others' groups are still held up", len(s.post.ran))
		}
		s.pass(slowTime)
		s.await(progressWithin, s.post.asleep)
	}
}
