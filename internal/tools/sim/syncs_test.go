package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
)

func TestWritesShareSyncsWhileTheyWaitForAFartherVoter(t *testing.T) {
	t.Parallel()
	const groups, writes = 20, 400
	w := newWorld(calm(smallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage{world: w}, w.byName["e3"]
	failure := w.try(func() {
		w.found()
		s.pass(6 * time.Second)
		for range groups {
			s.g = w.addGroup("kv", call.Strict)
			s.stranger().must(s.put(), entry, progressWithin)
		}
		s.pass(6 * time.Second)
		before, answered, waited := s.syncs(), 0, time.Duration(0)
		for i := range writes {
			s.g = w.groups[len(w.groups)-1-i%groups]
			began := w.now
			s.stranger().attempt(s.put(), entry, time.Second, func(reply call.Reply) {
				if reply.Err == nil {
					answered, waited = answered+1, waited+w.now-began
				}
			})
			s.pass(2 * ms)
		}
		s.pass(20 * ms)
		// Unshared, a write takes three syncs, and as long.
		if spent := s.syncs() - before; answered != writes || spent > writes*5/2 || waited/writes > 6600*time.Microsecond {
			w.failf("%d writes were answered, after %v on average, with %d syncs", answered, waited/writes, spent)
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
