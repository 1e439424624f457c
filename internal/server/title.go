package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tagalong/internal/member"
)

// Only one box may run under a name. A newcomer gives way if the box that holds the name answers. If that box is out of
// reach the newcomer takes the name, and the other gives way as soon as it hears of that.

// tenure is what a process knows, over all its lives, of its own hold on its name. Turns own it.
type tenure struct {
	held    bool   // the root has counted this process
	claimed uint32 // the highest incarnation that can be this process's
	retired bool   // the cluster no longer counts a store that it had
}

// Hold and Claim make a life its node's env.Title.

func (l *life) Hold(incarnation uint32) {
	l.tenure.held, l.tenure.claimed = true, max(l.tenure.claimed, incarnation)
}

func (l *life) Claim(holder member.Member, granted func()) {
	t := l.tenure
	// Whoever has the name got it after this process did. To take it back would begin a fight without end.
	displaced := t.held && holder.Incarnation > t.claimed && holder.DiskID != 0
	go func() {
		switch {
		case !displaced && !l.isContested(holder):
			l.loop.Do(func() {
				l.tenure.claimed = max(l.tenure.claimed, holder.Incarnation+1)
				granted()
			})
		case t.held || t.retired:
			l.stop(l.folder.giveWay(holder))
		default:
			l.stop(nameInUse(holder))
		}
	}()
}

// isContested asks even at this box's own address: a host's name may lead to another box with the same flags.
func (l *life) isContested(holder member.Member) bool {
	return holder.Name == l.cfg.Self.Name && l.network.HasNamesakeAt(holder.Address)
}

// checkTitle comes before the first turn, so that a copy of a running node's folder disturbs nothing.
func (l *life) checkTitle() error {
	for _, holder := range l.node.Members() {
		if l.isContested(holder) {
			return nameInUse(holder)
		}
	}
	return nil
}

func nameInUse(holder member.Member) error {
	return fmt.Errorf("a node named %q is already running at %s: stop that one first, or give this one another name and an empty folder", holder.Name, holder.Address)
}

// giveWay leaves a note that keeps the node from starting. Restarted by a supervisor, it would otherwise take the name
// back, and retire its successor's disk, the first time that its successor was down for a moment.
func (f *folder) giveWay(holder member.Member) error {
	note := fmt.Sprintf("another box, at %s, has taken the name %q: to take it back, stop that box and delete %s", holder.Address, holder.Name, f.displaced())
	return errors.Join(errors.New(note), writePrivate(f.displaced(), []byte(note)))
}

func (f *folder) checkNotDisplaced() error {
	note, err := os.ReadFile(f.displaced())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fmt.Errorf("this node has been replaced, as %s says: %.500s", f.displaced(), note), err)
}
