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
	maxArrearsBytes  = 8 << 20 // more are taken at once
	keptUpdateBytes  = 1 << 10 // beside its changes
)

type arrears struct {
	of    map[state.Group][]func()
	queue []state.Group // oldest first. While there are any, a chore is under way
	bytes int
}

// putsOff reports whether it has kept an update for later. If not, the group's earlier ones have been taken.
func (t *Table) putsOff(from frames.Sender, u *update) bool {
	a := &t.arrears
	if a.bytes == 0 && t.Health.Steady(t.Self) {
		return false
	}
	group, size := u.Group, sizeOf(u.Steps)
	if u.Piece != nil {
		size += state.Size(u.Piece.Changes)
	}
	if canWait := u.Lazy && !u.Bare || size >= heavyUpdateBytes; !canWait || a.bytes >= t.Part(maxArrearsBytes) || t.Health.Steady(t.Self) {
		t.takeArrears(group)
		return false
	}
	if a.of[group] == nil {
		if len(a.queue) == 0 {
			t.AddChore("", t.takeOldestArrears)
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

func (t *Table) takeOldestArrears() (more bool) {
	t.takeArrears(turn.Shift(&t.arrears.queue))
	return len(t.arrears.queue) > 0
}

func (t *Table) takeArrears(group state.Group) {
	updates := t.arrears.of[group]
	delete(t.arrears.of, group)
	for _, take := range updates {
		take()
	}
}
