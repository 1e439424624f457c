package node

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/mutant"
)

// generationSetting counts the jumps of the time that have been accepted, in decimal.
const generationSetting = "time-generation"

// Time implements service.Node.
func (n *Node) Time() time.Time { return n.mesh.Time.Now() }

// AwaitsTime implements service.Node.
func (n *Node) AwaitsTime() bool { return n.mesh.Time.Awaited() }

// SureOfTime implements service.Node.
func (n *Node) SureOfTime() bool { return n.mesh.Time.Known() }

// TimeByClocks implements service.Node. Callers count on from it, so it mustn't be from before a pause in this turn.
func (n *Node) TimeByClocks() (likely, latest time.Time) {
	n.mesh.Arrive()
	return n.mesh.Time.ByClocks()
}

// Lag implements service.Node.
func (n *Node) Lag() time.Duration { return n.mesh.Time.Lag() }

// lastingDoubt is for the node's status.
func (n *Node) lastingDoubt() string {
	if doubt := n.mesh.Time.Doubt(); doubt == clustertime.NeedsOperator || !n.AwaitsTime() {
		return string(doubt)
	}
	return ""
}

func (n *Node) isDraining(id member.ID) bool {
	m := n.catalog.Member(id)
	return m != nil && m.Standing == member.Draining
}

func (n *Node) onCorroboration() {
	n.tellLanes(func(l *lane.Lane) { l.Invoker.ReviewHeld() })
}

// AwaitsOperator implements service.Node.
func (n *Node) AwaitsOperator() bool {
	return n.mesh.Health.Regional && n.mesh.Time.Doubt() == clustertime.NeedsOperator
}

// AcceptClocks implements service.Node.
func (n *Node) AcceptClocks(done func(*call.Error)) {
	// After a power cut the root may lack a quorum. A regional's word spreads a generation too, and the floors keep it.
	if n.AwaitsOperator() && !mutant.On("only the root can end the wait for an operator") {
		n.mesh.Time.BeginGeneration(n.mesh.Time.Generation() + 1)
		done(nil)
		return
	}
	n.catalog.Refresh(func(err *call.Error) {
		if err != nil {
			done(err)
			return
		}
		n.learnGeneration()
		n.catalog.SetSetting(generationSetting, strconv.AppendUint(nil, n.mesh.Time.Generation()+1, 10), done)
	})
}

func (n *Node) learnGeneration() {
	if setting := n.catalog.Setting(generationSetting); setting != nil {
		generation, _ := strconv.ParseUint(string(setting), 10, 64)
		n.mesh.Time.BeginGeneration(generation)
	}
}

func (n *Node) tickTime() {
	n.learnGeneration()
	jumped := n.mesh.Time.ClocksHaveJumped()
	if jumped && !n.clocksJumped {
		n.mesh.Log.Warn("most regionals' clocks have left the cluster's time, which goes on without them; see `tagalong time`", "cluster_time", n.Time())
	}
	if n.clocksJumped = jumped; jumped && n.config.AcceptsJumps && !n.acceptingClocks {
		n.acceptingClocks = true
		n.AcceptClocks(func(*call.Error) { n.acceptingClocks = false })
	}
}
