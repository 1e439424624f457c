package consensus

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// After false alarms a node is so patient that a call has time for only one repeat. A short timeout stands in for that here.
func TestRepeatThroughOwnVoterIsAnswered(t *testing.T) {
	t.Parallel()
	s := stage.Story{Kind: sim.GroupKind{Function: "kv", Level: call.Strict}, Play: func(s *stage.Stage) {
		s.Do(s.B, s.Put())
		s.Do(s.Owner, s.Put()) // the last caller is told of a move
		s.Drop(s.A, s.B)
		s.Drop(s.B, s.A)
		s.Pass(3 * time.Second)
		s.Voter(s.G, s.A, s.Owner, s.B) // b doesn't hear of its new owner
		s.Pass(time.Second)
		reply := sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Attempt(s.Put(), s.B, 500*ms, then) })
		if reply.Err != nil {
			s.Failf("a call at a voter that its owner can't reach gets %v", reply.Err)
		}
	}}
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		if failure := s.Take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}
