package core

import (
	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// notes are short lists that few groups have at a time, so all are kept in memory as well as on disk.
type notes[T any, P wire.Pointer[T]] struct {
	of    map[state.Group][]T
	space keyspace.Space
}

type noteList[T any, P wire.Pointer[T]] []T

func (l *noteList[T, P]) Code(c *wire.Coder) { wire.Slice[T, P](c, (*[]T)(l)) }

func (n *notes[T, P]) open(disk env.Disk, space keyspace.Space) {
	n.of, n.space = map[state.Group][]T{}, space
	disk.Scan(space.Start(), space.End(), func(key, value []byte) bool {
		var stored noteList[T, P]
		wire.MustDecode(value, &stored)
		n.of[state.Group(key[1:])] = stored
		return true
	})
}

func (n *notes[T, P]) set(disk env.Disk, group state.Group, list noteList[T, P]) {
	if key := n.space.Key(string(group)); len(list) == 0 {
		delete(n.of, group)
		disk.Delete(key)
	} else {
		n.of[group] = list
		disk.Set(key, wire.Encode(&list))
	}
}
