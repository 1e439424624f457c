package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Releases are the one that founds the cluster, and the next. A plan with upgrades ends at this release, and any other begins with it.
func (p *Plan) Releases() (old, next version.Range) {
	old, next = version.Supported(), version.Supported()
	if slices.Contains(p.Faults, "upgrade") {
		old.Latest = old.Oldest
	} else {
		next.Latest++
	}
	return old, next
}

// withPursuedUpgrade has an operator finish an upgrade. Other seeds draw the fault by itself, which seldom gets that far, so their releases stay mixed.
func (p Plan) withPursuedUpgrade(*rand.Rand) Plan {
	p.pursued = true
	if !slices.Contains(p.Faults, "upgrade") {
		p.Faults = append(p.Faults, "upgrade")
	}
	return p
}

// Format is zero for an empty disk.
func (d *Disk) Format() version.Cluster {
	identity, _ := d.Get(keyspace.Identity.Start())
	format, _ := binary.Uvarint(identity)
	return version.Cluster(format)
}

// Install restarts a machine that is running another release.
func (m *Machine) Install(release version.Range) {
	if running := m.Process != nil; m.Versions != release {
		m.Tracef(m.Name, "GETS THE RELEASE of version %v", release)
		m.Crash()
		if m.Versions = release; running {
			m.Start()
		}
	}
}

// checkVersion demands that a disk which the old release would open holds nothing of the next.
func (p *Process) checkVersion(of version.Cluster, heard wire.Kind) {
	if of <= p.Versions.Oldest {
		return
	}
	if format := p.Format(); format > p.Versions.Latest || format < of && heard != wire.Pull && heard != wire.Changes {
		p.Failf("%s has a disk of format %d, and a release of version %v, but takes a message of version %d", p.Name, format, p.Versions, of)
	}
}

// upgrade gives most machines the next release, takes one back to the old, or finishes without those that are behind.
func (n *Nemesis) upgrade(m *Machine) func() {
	old, next := n.Releases()
	switch n.Rand.IntN(4) {
	case 0:
		if m.Disk.Format() <= old.Latest {
			m.Install(old)
		}
	case 1:
		n.finishUpgrade()
	default:
		for _, m := range n.Machines {
			if n.Chance(0.8) {
				n.After(n.UpTo(300*time.Millisecond), func() { m.Install(next) })
			}
		}
		n.After(Between(n.Rand, 400*time.Millisecond, 2*time.Second), n.finishUpgrade)
	}
	return nil
}

// pursueUpgrade plays an operator who gives every machine the next release, and tries to finish for as long as the faults last.
func (n *Nemesis) pursueUpgrade() {
	if _, next := n.Releases(); n.Now < n.Until && n.Stats["upgrades finished"] == 0 {
		for _, m := range n.Machines {
			n.After(n.UpTo(min(300*time.Millisecond, n.Until-n.Now)), func() { m.Install(next) })
		}
		n.After(400*time.Millisecond, func() {
			n.finishUpgrade()
			n.pursueUpgrade()
		})
	}
}

func (n *Nemesis) finishUpgrade() {
	_, next := n.Releases()
	var behind []string
	for _, m := range n.Machines {
		if m.Versions != next {
			behind = append(behind, m.Name)
		}
	}
	if n.Now < n.Until {
		n.Anywhere(fmt.Sprint("finish the upgrade without ", behind), func(at *node.Node, done func(*call.Error)) {
			at.RaiseVersion(next.Latest, behind, func(err *call.Error) {
				if done(err); err == nil {
					n.Stats["upgrades finished"]++
				}
			})
		})
	}
}
