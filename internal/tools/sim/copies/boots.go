package copies

import (
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// demandLagWithin is for a cluster in which no time has most regionals' clocks, so that no node can state its lag.
// The time may have lost the stop, and no more.
func demandLagWithin(s *stage.Stage, stop time.Duration) {
	for _, m := range s.Machines {
		if !sim.Ask(m.Process, (*node.Node).SureOfTime) || m.TimeAhead() > time.Second || -m.TimeAhead() > stop+time.Second {
			s.Failf("%s goes by a time that is %v ahead, after a stop of %v, or doubts it: %q", m.Name, m.TimeAhead(), stop, stage.Status(m).TimeDoubt)
		}
	}
}
