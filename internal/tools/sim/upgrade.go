package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// releases are the one that founds the cluster, and the next. A plan with upgrades ends at this release, and any other begins with it.
func (p *plan) releases() (old, next version.Range) {
	old, next = version.Supported(), version.Supported()
	if slices.Contains(p.faults, "upgrade") {
		old.Latest = old.Oldest
	} else {
		next.Latest++
	}
	return old, next
}

// format is zero for an empty disk.
func (d *disk) format() version.Cluster {
	identity, _ := d.Get(keyspace.Identity.Start())
	format, _ := binary.Uvarint(identity)
	return version.Cluster(format)
}

// install restarts a machine that is running another release.
func (m *machine) install(release version.Range) {
	if running := m.process != nil; m.Versions != release {
		m.tracef(m.Name, "GETS THE RELEASE of version %v", release)
		m.crash()
		if m.Versions = release; running {
			m.start()
		}
	}
}

// noteVersion lasts for a turn, since a lane takes its messages after their frames have come.
func (p *process) noteVersion(peer string, v version.Cluster) {
	if p.hearing == nil {
		p.hearing = map[string]version.Cluster{}
	}
	if earlier, ok := p.hearing[peer]; !ok || v < earlier {
		p.hearing[peer] = v
	}
}

// checkVersion demands that a disk which the old release would open holds nothing of the next.
func (p *process) checkVersion(of version.Cluster, heard wire.Kind) {
	if of <= p.Versions.Oldest {
		return
	}
	if format := p.format(); format > p.Versions.Latest || format < of && heard != wire.Pull && heard != wire.Changes {
		p.failf("%s has a disk of format %d, and a release of version %v, but takes a message of version %d", p.Name, format, p.Versions, of)
	}
}

// upgrade gives most machines the next release, takes one back to the old, or finishes without those that are behind.
func (n *nemesis) upgrade(m *machine) func() {
	old, next := n.releases()
	switch n.rand.IntN(4) {
	case 0:
		if m.disk.format() <= old.Latest {
			m.install(old)
		}
	case 1:
		n.finishUpgrade()
	default:
		for _, m := range n.machines {
			if n.chance(0.8) {
				n.after(n.upTo(300*time.Millisecond), func() { m.install(next) })
			}
		}
		n.after(between(n.rand, 400*time.Millisecond, 2*time.Second), n.finishUpgrade)
	}
	return nil
}

// pursueUpgrade plays an operator who gives every machine the next release, and tries to finish for as long as the faults last.
func (n *nemesis) pursueUpgrade() {
	if _, next := n.releases(); n.now < n.until && n.stats["upgrades finished"] == 0 {
		for _, m := range n.machines {
			n.after(n.upTo(min(300*time.Millisecond, n.until-n.now)), func() { m.install(next) })
		}
		n.after(400*time.Millisecond, func() {
			n.finishUpgrade()
			n.pursueUpgrade()
		})
	}
}

func (n *nemesis) finishUpgrade() {
	_, next := n.releases()
	var behind []string
	for _, m := range n.machines {
		if m.Versions != next {
			behind = append(behind, m.Name)
		}
	}
	if n.now < n.until {
		n.anywhere(fmt.Sprint("finish the upgrade without ", behind), func(at *node.Node, done func(*call.Error)) {
			at.RaiseVersion(next.Latest, behind, func(err *call.Error) {
				if done(err); err == nil {
					n.stats["upgrades finished"]++
				}
			})
		})
	}
}
