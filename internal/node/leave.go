package node

import (
	"time"

	"tagalong/internal/node/lane"
)

// A step of a clean stop lasts until it is done, within bounds. One client that can't go elsewhere mustn't keep the node for long.
type step struct {
	least, most time.Duration
	begin       func()
	done        func() bool
}

// Leave begins a clean stop. The function that it returns says, in later turns, whether the time has come to Stop.
func (n *Node) Leave() (ready func() bool) {
	const ms = time.Millisecond
	m, handing := n.mesh, 0
	m.Arrive()
	quiet := func() bool {
		return n.count(func(l *lane.Lane) int { return l.Router.InFlight() }) == 0 && m.Guard.RollCalled()
	}
	handOver := func(l *lane.Lane) int {
		return l.Groups.Moves.HandOver(func() { l.Outside(func() { handing-- }) })
	}
	steps := []step{
		// Other voters take its shared groups.
		{250 * ms, 500 * ms, func() { handing = n.count(handOver) }, func() bool { return handing == 0 }},
		// Its clients go, each once it has a connection to its next entry.
		{250 * ms, 250 * ms, func() { m.Health.Unready = true }, quiet},
		{100 * ms, 400 * ms, n.sendClientsAway, quiet},
	}
	if m.Health.Resting() {
		steps = steps[2:]
	}
	m.Guard.CallRoll()
	steps[0].begin()
	began := m.Now()
	return func() bool {
		m.Arrive()
		s, waited := steps[0], m.Now()-began
		over := waited >= s.most || waited >= s.least && s.done()
		if over && len(steps) > 1 {
			steps, began, over = steps[1:], m.Now(), false
			steps[0].begin()
		}
		return over
	}
}

// Stop tells the peers that the node has gone, so that the rest of its groups are taken over with their next calls.
// Done is called once the disk holds what spares the next run the word of absent peers.
func (n *Node) Stop(done func()) {
	n.Deliver()
	n.mesh.Stop(done)
}

func (n *Node) sendClientsAway() {
	n.mesh.Health.Unready = true
	n.mesh.Host.Health(n.config.Self.Name, false)
}
