package sandbox

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tagalong/internal/function"
	"tagalong/samples"
)

func TestLanesThatRunOneModuleAtOnceGetTheirOwnOutcomes(t *testing.T) {
	t.Parallel()
	const lanes, calls = 4, 100
	r := newRig(t, Config{})
	hash := r.load(samples.Module())
	var all sync.WaitGroup
	var answered atomic.Int64
	for lane := range lanes {
		var invocations []*function.Invocation
		for n := range calls {
			inv := r.invocation(hash, "inventory.grant", fmt.Sprintf(`{"item":"lamp","n":%d}`, lane*calls+n))
			inv.State, invocations = new(state), append(invocations, inv)
		}
		all.Go(func() {
			for n, inv := range invocations {
				check := func(o function.Outcome) {
					if answered.Add(1); string(o.Result) != fmt.Sprintf(`{"count":%d}`, lane*calls+n) {
						t.Errorf("call %d of lane %d gave %s, %v", n, lane, o.Result, o.Err)
					}
				}
				if outcome, finished := r.Try(inv); finished {
					check(outcome)
				} else {
					r.Run(inv, check)
				}
			}
		})
	}
	all.Wait()
	r.until(func() bool { return answered.Load() == lanes*calls })
}
