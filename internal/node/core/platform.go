package core

import (
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Only regionals hold the platform's own groups. An edge that speaks of one has been stolen, and could otherwise write the root as its owner.

func (t *Table) hears(from member.ID, group state.Group) bool {
	return !group.System() || t.Links.IsRegional(from) || mutant.On("an edge speaks for a platform's group")
}

type aboutGroup interface{ group() state.Group }

func (a *address) group() state.Group  { return a.Group }
func (r *release) group() state.Group  { return r.Group }
func (r *released) group() state.Group { return r.Group }
func (f *finding) group() state.Group  { return f.Group }

// heard keeps from a handler the messages that the table doesn't hear.
func heard[M aboutGroup](t *Table, handle func(frames.Sender, M)) func(frames.Sender, M) {
	return func(from frames.Sender, m M) {
		if t.hears(from.ID, m.group()) {
			handle(from, m)
		}
	}
}
