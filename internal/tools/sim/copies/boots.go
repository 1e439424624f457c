package copies

import (
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// demandNoLead is demandLag for a cluster in which no time has most regionals' clocks.
func demandNoLead(s *stage.Stage, machines []*sim.Machine) {
	s.AwaitOneTime(machines)
	for _, m := range machines {
		if !sim.Ask(m.Process, (*node.Node).SureOfTime) || m.TimeAhead() > time.Second {
			s.Failf("%s goes by a time that is %v ahead, or doubts it: %q", m.Name, m.TimeAhead(), stage.Status(m).TimeDoubt)
		}
	}
}
