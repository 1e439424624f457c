package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/service"
)

// Only one box may run under a name, and to take the name retires the holder's disk. So a folder lists the disks whose place it may take:
// its own, and the one that it first replaced. The list is in its credentials, since it must outlast a store that is damaged or set aside.
// Any other holder came later, and the folder gives way to that whether or not it answers. A newcomer gives way only to one that does.

const (
	anyDisk   = 0 // in the list: an operator has told the folder to take the name back
	disksKept = 16
)

// Hold and Claim make a life its node's env.Title.

func (l *life) Hold() {
	had, own := l.keys.get(), l.node.JoinedDisk()
	if l.counted = true; slices.Contains(had.Disks, own) && !slices.Contains(had.Disks, anyDisk) && had.Birth == l.folder.birth {
		return
	}
	disks := slices.DeleteFunc(slices.Clone(had.Disks), func(disk uint64) bool { return disk == anyDisk || disk == own })
	l.keys.change(func(c *credentials) { c.Disks, c.Birth = append(disks, own), l.folder.birth })
	if err := l.keys.save(); err != nil {
		l.stop(err)
	}
}

func (l *life) Claim(holder member.Member, disk uint64, granted func()) {
	go func() {
		if err := l.claim(holder, disk); err != nil {
			l.stop(err)
		} else {
			l.Do(func(service.Node) { granted() })
		}
	}()
}

func (l *life) claim(holder member.Member, disk uint64) error {
	own := l.keys.get().Disks
	switch {
	case holder.DiskID != 0 && len(own) > 0 && !slices.Contains(own, holder.DiskID) && !slices.Contains(own, anyDisk) && !l.restoredOver(holder):
		return l.giveWay(fmt.Sprintf("another box, at %s, has taken the name %q", holder.Address, holder.Name))
	case l.isContested(holder):
		return l.giveWayToRunning(holder)
	case holder.Name == "": // the catalog may have yet to come, and the root then takes no notice
		return nil
	case holder.DiskID == 0:
		return l.keys.addDisks(disk)
	}
	return l.keys.addDisks(holder.DiskID, disk)
}

// restoredOver reports whether an operator has put a copy of this folder in the holder's place. A box that merely boots has its own files.
func (l *life) restoredOver(holder member.Member) bool {
	birth := l.keys.get().Birth
	return birth != 0 && birth != l.folder.birth && holder.Address == l.cfg.Self.Address
}

// isContested asks even at this box's own address: a host's name may lead to another box with the same flags.
func (l *life) isContested(holder member.Member) bool {
	return holder.Name == l.cfg.Self.Name && l.network.HasNamesakeAt(holder.Address)
}

// openTitle comes before the first turn, so that a copy of a running node's folder disturbs nothing.
func (l *life) openTitle() error {
	for _, holder := range l.node.Members() {
		if l.isContested(holder) {
			return l.giveWayToRunning(holder)
		}
	}
	if disk := l.node.JoinedDisk(); disk != 0 { // which an earlier release, or credentials that were deleted, didn't list
		return l.keys.addDisks(disk)
	}
	return nil
}

func (k *keyring) addDisks(more ...uint64) error {
	disks := slices.Clone(k.get().Disks)
	for _, disk := range more {
		if !slices.Contains(disks, disk) {
			disks = append(disks, disk)
		}
	}
	disks = disks[max(len(disks)-disksKept, 0):]
	if k.change(func(c *credentials) { c.Disks = disks }); slices.Equal(k.saved.Load().Disks, disks) {
		return nil
	}
	return k.save()
}

func (l *life) giveWayToRunning(holder member.Member) error {
	return l.giveWay(fmt.Sprintf("a node named %q is already running at %s", holder.Name, holder.Address))
}

// giveWay leaves a note that keeps the node from starting. Restarted by a supervisor, it might otherwise take the name,
// and retire the holder's disk, the first time that the holder was down for a moment. To delete the note is to ask for just that.
func (l *life) giveWay(why string) error {
	note := fmt.Sprintf("%s: to take the name, which retires that box's disk, stop that box and delete %s", why, l.folder.displaced())
	err := writePrivate(l.folder.displaced(), []byte(note))
	if err == nil {
		err = l.keys.addDisks(anyDisk)
	}
	return errors.Join(errors.New(note), err)
}

func (f *folder) checkNotDisplaced() error {
	note, err := os.ReadFile(f.displaced())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fmt.Errorf("this node has been replaced, as %s says: %.500s", f.displaced(), note), err)
}
