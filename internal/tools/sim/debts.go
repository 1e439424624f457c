package sim

import (
	"fmt"

	"tagalong/internal/member"
)

// awaitDebts demands that every replica catches up with no call. It reads the disks, since status doesn't know of those that lag.
// An owner that has crashed since a write may not have noted who lacked it.
func (w *World) awaitDebts() {
	for _, g := range w.Groups {
		w.Await(RepairWithin, func() string {
			for _, m := range w.Machines {
				if behind := w.leftBehindBy(m, g); behind != nil {
					return fmt.Sprintf("%s has left %s behind in %s", m.Name, behind.Name, g.Group)
				}
			}
			return ""
		})
	}
}

func (w *World) leftBehindBy(owner *Machine, g *TrackedGroup) *Machine {
	own := owner.Disk.VoterOf(g.Group)
	if own == nil || owner.Process == nil || own.OwnedRun != owner.Process.Node.ThisRun() {
		return nil
	}
	var behind *Machine
	for _, replica := range own.Header.Config.Replicas() {
		for _, m := range w.Machines {
			if member.IDOf(m.Name) != replica.Node || m.OldDisk || m.Spoilt || m.badDisks&(1<<(m.index%64)) != 0 || m == w.Nemesis.Drained {
				continue
			}
			switch voter := m.Disk.VoterOf(g.Group); {
			case voter != nil && own.Promised.Less(voter.Promised): // the owner has been deposed
				return nil
			case voter == nil || voter.ID == replica && voter.Header.Position.Less(own.Header.Position):
				behind = m
			}
		}
	}
	return behind
}
