package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
)

// After false alarms a node is so patient that a call has time for only one repeat. A short timeout stands in for that here.
func TestRepeatThroughOwnVoterIsAnswered(t *testing.T) {
	t.Parallel()
	s := story{kind: groupKind{"kv", call.Strict}, play: func(s *stage) {
		s.do(s.b, s.put())
		s.do(s.owner, s.put()) // the last caller is told of a move
		s.drop(s.a, s.b)
		s.drop(s.b, s.a)
		s.pass(3 * time.Second)
		s.voter(s.g, s.a, s.owner, s.b) // b doesn't hear of its new owner
		s.pass(time.Second)
		reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.put(), s.b, 500*ms, then) })
		if reply.Err != nil {
			s.failf("a call at a voter that its owner can't reach gets %v", reply.Err)
		}
	}}
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := s.take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}
