package sim

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
)

// SlipsFrom is the first of the seeds in which an operator's slips would retire sound disks. In half of them, replicas also lose their checksums.
const SlipsFrom = 8 * TwoDisksFrom

var slips = map[string]fault{"unmount": (*nemesis).unmount, "remove several": (*nemesis).removeSeveral, "lose checksums": (*nemesis).cutPowerAndChecksums}

func (p plan) withSlips() plan {
	p.faults = append(slices.DeleteFunc(p.faults, func(name string) bool { return name == "upgrade" || name == "drain" }), "unmount", "unmount", "remove several")
	if p.players%2 == 0 { // damage on top of that could leave two replicas that differ, and no third
		p.faults = append(slices.DeleteFunc(p.faults, func(name string) bool { return name == "damage" }), "lose checksums")
	}
	return p
}

func (n *nemesis) allowSlips() {
	n.kit = maps.Clone(faults)
	maps.Copy(n.kit, slips)
}

func removal(m *machine, loseGroups bool) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) { at.RemoveDead(m.Name, loseGroups, done) }
}

// startUnmounted starts a machine on an empty folder, and gives what starts it on its own disk again.
func (m *machine) startUnmounted() (mount func()) {
	m.crash()
	own, wentBack := m.disk, m.wentBack
	m.disk, m.wentBack = newDisk(), false
	m.mayLoseDisk()
	m.start()
	return func() {
		joined := m.process != nil && ask(m.process, (*node.Node).JoinedDisk) != 0
		if m.crash(); !joined { // or its own disk would give way to the one that has taken its name
			m.disk, m.wentBack = own, wentBack
		}
		m.start()
	}
}

// mayLoseDisk is for a disk that the cluster may retire from now on.
func (m *machine) mayLoseDisk() {
	m.oldDisk = true
	m.stats["disks lost"]++
	m.records = append(m.records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(m.now), End: history.Time(time.Hour)}})
}

// several gives a machine and one or two more, of which the gate must keep enough.
func (n *nemesis) several(m *machine) []*machine {
	others := slices.DeleteFunc(slices.Clone(n.machines), func(other *machine) bool { return other == m })
	n.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append(others[:1+n.rand.IntN(2)], m)
}

func (n *nemesis) unmount(m *machine) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged = m
	var mounts []func()
	for _, m := range n.several(m) {
		mounts = append(mounts, m.startUnmounted())
	}
	return func() {
		for _, mount := range mounts {
			mount()
		}
	}
}

// removeSeveral asks for plain removals of edges that are cut off.
func (n *nemesis) removeSeveral(m *machine) func() {
	if n.damaged != nil {
		return nil
	}
	n.damaged, n.removed = m, slices.DeleteFunc(n.several(m), func(m *machine) bool { return m.Kind != member.Edge })
	for _, m := range n.removed {
		m.mayLoseDisk()
		n.anywhere("remove "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	}
	return n.cutOff(func(from, to *machine) bool {
		return slices.Contains(n.removed, from) || slices.Contains(n.removed, to)
	})
}

// takeBack reinstates those, once no removal can still be under way.
func (n *nemesis) takeBack() {
	if len(n.removed) > 0 {
		n.pass(3 * call.DefaultTimeout)
	}
	for _, m := range n.removed {
		n.demand("reinstating "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Active, done) })
	}
}
