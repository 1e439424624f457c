package deploys

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestClientsHearOfAMissedPulseBeforeItsVerdict(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell := l.Standby(l.Edges[0])
		var suspected, found time.Duration
		l.Standby(cell).OnSuspect = func(string, bool) { suspected = l.Now }
		l.Standby(cell).OnHealth = func(string, bool) { found = l.Now }
		cell.OnSuspect = func(peer string, _ bool) { l.Failf("the edge that is cut off accuses %s", peer) }
		defer l.Offer(l.Edges, 500, func(*sim.Machine, time.Duration) {})()
		l.Pass(500 * ms)
		(&stage.Stage{World: l.World}).Isolate(cell)
		if l.Pass(200 * ms); suspected == 0 || found-suspected < 3*ms {
			l.Failf("the standby suspects at %v, and has a verdict at %v", suspected, found)
		}
	})
}

func TestAFalseSuspicionIsWithdrawnAndNotSoonRepeated(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell, s := l.Edges[0], &stage.Stage{World: l.World}
		var told []bool
		l.Standby(cell).OnSuspect = func(_ string, silent bool) { told = append(told, silent) }
		defer l.Offer([]*sim.Machine{cell}, 500, func(*sim.Machine, time.Duration) {})()
		for range 3 {
			l.Pass(500 * ms)
			l.After(25*ms, s.Isolate(cell))
		}
		if l.Pass(500 * ms); !slices.Equal(told, []bool{true, false}) {
			l.Failf("clients are told that the edge is silent: %v", told)
		}
	})
}
