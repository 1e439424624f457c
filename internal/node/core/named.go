package core

import (
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
)

// Named visits the stored voters of a group and of those whose names go on from its with a slash, until visit returns false.
// Visit must not use the table.
func (t *Table) Named(stem state.Group, visit func(state.Group) bool) {
	if _, voting := t.Disk.Get(keyspace.Voter.Key(string(stem))); voting && !visit(stem) {
		return
	}
	const afterSlash = string('/' + 1)
	t.Disk.Scan(keyspace.Voter.Key(string(stem)+"/"), keyspace.Voter.Key(string(stem)+afterSlash), func(key, _ []byte) bool {
		return visit(state.Group(key[1:]))
	})
}
