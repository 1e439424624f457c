package core

import (
	"tagalong/internal/node/frames"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A node that is back is sent all that it missed, by every owner at once, while other calls may already need its vote.
// So it takes those updates as chores. To the protocol each is a message that took longer to arrive. See journal/decisions/overload/crowd-in-an-outage.md.

const (
	heavyUpdateBytes = 4 << 10
	maxPutOffBytes   = 8 << 20 // more are taken at once
	keptUpdateBytes  = 1 << 10 // beside its changes
)

type updateChores struct {
	of    map[state.Group][]func()
	queue []state.Group // oldest first. While there are any, a chore is under way
	bytes int
}

// putsOff reports whether it has kept an update for later. If not, the group's earlier ones have been taken.
func (t *Table) putsOff(from frames.Sender, u *update) bool {
	a := &t.updateChores
	if a.bytes == 0 && !t.Health.Settling() {
		return false
	}
	group, size := u.Group, sizeOf(u.Steps)
	if u.Piece != nil {
		size += state.Size(u.Piece.Changes)
	}
	if canWait := u.Lazy && !u.Bare || size >= heavyUpdateBytes; !canWait || a.bytes >= t.Part(maxPutOffBytes) || !t.Health.Settling() {
		t.TakePutOff(group)
		return false
	}
	if a.of[group] == nil {
		if len(a.queue) == 0 {
			t.AddChore("", t.takeOldestPutOff)
		}
		a.queue = append(a.queue, group)
	}
	take := t.keepUpdate(from, u, t.takeUpdate)
	a.bytes += keptUpdateBytes + size
	a.of[group] = append(a.of[group], func() {
		a.bytes -= keptUpdateBytes + size
		take()
	})
	return true
}

func (t *Table) takeOldestPutOff() (more bool) {
	t.TakePutOff(turn.Shift(&t.updateChores.queue))
	return len(t.updateChores.queue) > 0
}

// TakePutOff takes the updates of a group that is needed now.
func (t *Table) TakePutOff(group state.Group) {
	if t.updateChores.bytes == 0 {
		return
	}
	updates := t.updateChores.of[group]
	delete(t.updateChores.of, group)
	for _, take := range updates {
		take()
	}
}
