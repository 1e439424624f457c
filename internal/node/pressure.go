package node

import "time"

func (n *Node) feelPressure(now time.Duration) {
	m, seats := n.mesh, n.table.Store.Seats
	strain, pressed := n.planner.Feel(m.Host.Backlog()+n.intake.Wait(), m.Stalled(), now)
	if pressed = pressed || seats > n.config.seats(); m.Regional {
		pressed = m.SlowSync() > 0
	}
	if pressed != m.Pressed {
		m.Log.Info("pressure has changed", "shedding", pressed, "strain", strain, "seats", seats)
	}
	m.OwnStrain, m.Pressed, n.router.Overloaded = strain, pressed, n.intake.Overloaded()
}
