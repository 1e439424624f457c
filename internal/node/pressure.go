package node

import "time"

func (n *Node) feelPressure(now time.Duration) {
	m, seats := n.mesh, n.table.Store.Seats
	wait := m.Host.Backlog() + n.intake.Wait()
	if n.planner.Follows() && !m.Regional { // or its clients' calls would only come back by a longer way
		m.ConsiderDiverting(wait, n.intake.Overloaded())
	}
	strain, pressed := n.planner.Feel(wait, m.Stalled(), now)
	// A load passes, but the groups that were born without a seat here would lack their standby for good.
	if pressed = pressed && !m.Loading() || seats > n.config.seats(); m.Regional {
		pressed = m.SlowSync() > 0
	}
	if pressed != m.Pressed {
		m.Log.Info("pressure has changed", "shedding", pressed, "strain", strain, "seats", seats)
	}
	m.OwnStrain, m.Pressed, n.router.Overloaded = max(strain, m.RecentWait()), pressed, n.intake.Overloaded()
}
