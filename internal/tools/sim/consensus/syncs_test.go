package consensus

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestWritesShareSyncsWhileTheyWaitForAFartherVoter(t *testing.T) {
	t.Parallel()
	const groups, writes = 20, 400
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage.Stage{World: w}, w.ByName["e3"]
	failure := w.Try(func() {
		w.Found()
		s.Pass(6 * time.Second)
		for range groups {
			s.G = w.AddGroup("kv", call.Strict)
			s.Stranger().Must(s.Put(), entry, sim.ProgressWithin)
		}
		s.Pass(6 * time.Second)
		before, answered, waited := s.Syncs(), 0, time.Duration(0)
		for i := range writes {
			s.G = w.Groups[len(w.Groups)-1-i%groups]
			began := w.Now
			s.Stranger().Attempt(s.Put(), entry, time.Second, func(reply call.Reply) {
				if reply.Err == nil {
					answered, waited = answered+1, waited+w.Now-began
				}
			})
			s.Pass(2 * ms)
		}
		s.Pass(20 * ms)
		// Unshared, a write takes three syncs, and as long.
		if spent := s.Syncs() - before; answered != writes || spent > writes*5/2 || waited/writes > 6600*time.Microsecond {
			w.Failf("%d writes were answered, after %v on average, with %d syncs", answered, waited/writes, spent)
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
