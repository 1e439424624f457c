package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
)

// SlipsFrom is the first of the seeds in which an operator's slips would retire sound disks. In half of them, replicas also lose their checksums.
const SlipsFrom = 8 * TwoDisksFrom

var slips = map[string]Fault{"unmount": (*Nemesis).unmount, "remove several": (*Nemesis).removeSeveral, "lose checksums": (*Nemesis).cutPowerAndChecksums}

func (p Plan) withSlips(*rand.Rand) Plan {
	p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool { return name == "upgrade" || name == "drain" }), "unmount", "unmount", "remove several")
	if p.Players%2 == 0 { // damage on top of that could leave two replicas that differ, and no third
		p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool { return name == "damage" }), "lose checksums")
	}
	return p
}

func (n *Nemesis) allowSlips() {
	n.Kit = maps.Clone(Faults)
	maps.Copy(n.Kit, slips)
}

func Removal(m *Machine, loseGroups bool) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) { at.RemoveDead(m.Name, loseGroups, done) }
}

// StartUnmounted starts a machine on an empty folder, and gives what starts it on its own disk again.
func (m *Machine) StartUnmounted() (mount func()) {
	m.Crash()
	own, wentBack := m.Disk, m.WentBack
	m.Disk, m.WentBack = NewDisk(), false
	m.mayLoseDisk()
	m.Start()
	return func() {
		joined := m.Process != nil && Ask(m.Process, (*node.Node).JoinedDisk) != 0
		if m.Crash(); !joined { // or its own disk would give way to the one that has taken its name
			m.Disk, m.WentBack = own, wentBack
		}
		m.Start()
	}
}

// mayLoseDisk is for a disk that the cluster may retire from now on.
func (m *Machine) mayLoseDisk() {
	m.OldDisk = true
	m.Stats["disks lost"]++
	m.Records = append(m.Records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(m.Now), End: history.Time(time.Hour)}})
}

// several gives a machine and one or two more, of which the gate must keep enough.
func (n *Nemesis) several(m *Machine) []*Machine {
	others := slices.DeleteFunc(slices.Clone(n.Machines), func(other *Machine) bool { return other == m })
	n.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(others[:1+n.Rand.IntN(2)], m)
}

func (n *Nemesis) unmount(m *Machine) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged = m
	var mounts []func()
	for _, m := range n.several(m) {
		mounts = append(mounts, m.StartUnmounted())
	}
	return func() {
		for _, mount := range mounts {
			mount()
		}
	}
}

// removeSeveral asks for plain removals of edges that are cut off.
func (n *Nemesis) removeSeveral(m *Machine) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged, n.removed = m, slices.DeleteFunc(n.several(m), func(m *Machine) bool { return m.Kind != member.Edge })
	for _, m := range n.removed {
		m.mayLoseDisk()
		n.Anywhere("remove "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	}
	return n.cutOff(func(from, to *Machine) bool {
		return slices.Contains(n.removed, from) || slices.Contains(n.removed, to)
	})
}

// takeBack reinstates those, once no removal can still be under way.
func (n *Nemesis) takeBack() {
	if len(n.removed) > 0 {
		n.Pass(3 * call.DefaultTimeout)
	}
	for _, m := range n.removed {
		n.Demand("reinstating "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Active, done) })
	}
}
