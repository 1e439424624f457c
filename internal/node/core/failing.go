package core

import (
	"maps"
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// failingVoters names the voters that keep something failed. It is only in memory, so it is right whichever release last used the disk.
// The Search that follows each start fills it.
type failingVoters struct {
	names map[state.Group]bool
	whole bool
}

func (f *failingVoters) note(group state.Group, failing bool) {
	if failing {
		f.names[group] = true
	} else {
		delete(f.names, group)
	}
}

// Failing names, in order, the voters that keep something failed, and perhaps a few that no longer do. Soon after a start it may not know yet.
func (t *Table) Failing() (names []state.Group, known bool) {
	return slices.Sorted(maps.Keys(t.failing.names)), t.failing.whole || mutant.On("failing voters are known before any search")
}
