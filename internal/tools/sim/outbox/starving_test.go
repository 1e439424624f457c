package outbox

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// playTakes is for a story that is too dear to be played as often as the others.
func playTakes(t *testing.T, count uint64, tale stage.Story) {
	t.Parallel()
	for seed := uint64(1); seed <= count; seed++ {
		if failure := tale.Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestMessagesToAGroupThatIsOutHoldUpNoOthers(t *testing.T) {
	playTakes(t, 1, stage.Story{Kind: stage.Posting, Play: func(s *stage.Stage) {
		sound, out := s.AddReceiver(), call.Group{Function: "post", Name: "out"}
		s.Write(out, "disarm", sim.Argument{Key: "none"})
		s.Await(sim.ProgressWithin, func() string {
			s.Voter(&sim.TrackedGroup{Group: out}, s.C, s.D, s.B)
			s.Pass(300 * ms)
			if info, _ := s.Inspect(s.C, &sim.TrackedGroup{Group: out}); info.Owner != s.C.Name || len(info.Replicas) != 3 || info.Replicas[1] != s.D.Name {
				return "the receiver doesn't move"
			}
			return ""
		})
		s.Demand("move", stage.Moving(sound.Group, s.A))
		s.Isolate(s.C, s.D)
		s.Pass(2 * time.Second)
		for i := range 2000 {
			sender := call.Group{Function: "post", Name: "s" + strconv.Itoa(i)}
			s.Send(s.Owner, call.Request{Group: sender, Method: "send", Argument: sim.Encode(sim.Argument{Key: out.Name}), ID: s.TimedID(0)}, func(call.Reply) {})
			s.Pass(ms)
		}
		s.Pass(2 * time.Second)
		for n := range int64(5) {
			s.Mail(sound, sim.Argument{})
			s.Pass(300 * ms)
			if got := countAt(s, s.A, sound.Group, "got/"+s.G.Name); got != n+1 {
				s.Failf("a sound group has got %d of %d messages", got, n+1)
			}
		}
	}})
}

func countAt(s *stage.Stage, entry *sim.Machine, g call.Group, key string) int64 {
	var result struct{ Counts map[string]int64 }
	_ = json.Unmarshal(s.CallAt(entry, call.Request{Group: g, Method: "audit", Argument: []byte("{}")}).Result, &result)
	return result.Counts[key]
}
