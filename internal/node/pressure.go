package node

import (
	"time"

	"tagalong/internal/node/intake"
)

func (n *Node) feelPressure(now time.Duration) {
	m, voters := n.mesh, n.census().Voters
	wait, overloaded := time.Duration(0), false
	queues := make([]*intake.Queue, 0, 4)
	for _, l := range n.lanes {
		queues = append(queues, l.Intake)
	}
	intake.Agree(queues)
	for _, l := range n.lanes {
		if m.Health.Upset() && !l.Intake.Overloaded() {
			l.Intake.TolerateGrowth()
		}
		l.Intake.AskForIdleCores(n.hasIdleCores)
		wait, overloaded = max(wait, l.Intake.Wait()), overloaded || l.Intake.Overloaded()
	}
	wait += m.Host.Backlog()
	if n.planner.Follows() && !m.Health.Regional { // or its clients' calls would only come back by a longer way
		m.Health.ConsiderDiverting(wait, overloaded)
	}
	if m.KnowsSyncTime() {
		n.planner.NoteSync(m.SyncTime)
	}
	strain, pressed := n.planner.Feel(wait, m.Stalled(), now)
	// A load passes, but the groups that were born without a voter here would lack their standby for good.
	if pressed = pressed && !m.Health.Loading() || voters > n.config.voters() || n.shortOfSpace(); m.Health.Regional {
		pressed, strain = m.SlowSync() > 0 || n.planner.Behind(now), max(strain, wait) // owners spare a swamped voter, and a second later it would be far behind
	}
	if pressed != m.Links.Pressed {
		m.Log.Info("pressure has changed", "shedding", pressed, "strain", strain, "voters", voters)
	}
	m.Links.OwnStrain, m.Links.Pressed = max(strain, m.Health.RecentWait()), pressed
	m.Links.Short = !m.Health.Regional && n.shortOfSpace()
	for _, l := range n.lanes {
		l.Router.Overloaded, l.Groups.Wait = overloaded, wait
	}
}

func (n *Node) hasIdleCores() bool {
	host, measures := n.mesh.Host.(interface{ HasIdleCores() bool })
	return measures && host.HasIdleCores()
}

func (n *Node) shortOfSpace() bool {
	host, measures := n.mesh.Host.(interface{ ShortOfSpace() bool })
	return measures && host.ShortOfSpace()
}
