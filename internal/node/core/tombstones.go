package core

import (
	"bytes"
	"encoding/binary"

	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
)

const tombstonesPerTick = 512

// bury keeps a group's birth voters, up to those of a generation, from ever coming into being here.
func (t *Table) bury(group state.Group, generation state.Generation) {
	if t.buried(group, generation) {
		return
	}
	var value []byte
	if generation > 0 {
		value = binary.AppendUvarint(nil, uint64(generation))
	}
	t.setTombstone(group, value)
}

// buryRoot keeps the config that has released this disk's voter. The root has no directory, so this is what tells an old disk that it has moved on.
// The number follows the generation, which is all that earlier releases read.
func (t *Table) buryRoot(config uint64) {
	t.setTombstone(directory.Root, binary.AppendUvarint([]byte{0}, max(config, t.LeftRootAt())))
}

// LeftRootAt gives the last config of the root that has released a voter on this disk, if any. That config has committed.
func (t *Table) LeftRootAt() (config uint64) {
	if value, _ := t.Disk.Get(keyspace.Tombstone.Key(string(directory.Root))); len(value) > 1 {
		config, _ = binary.Uvarint(value[1:])
	}
	return config
}

// HasLeftRoot reports whether this disk has had a voter of the root, and given it up.
func (t *Table) HasLeftRoot() bool { return t.buried(directory.Root, 0) }

func (t *Table) setTombstone(group state.Group, value []byte) {
	key := keyspace.Tombstone.Key(string(group))
	if old, found := t.Disk.Get(key); found {
		t.Store.Records -= state.Hash(key, old)
	}
	t.Disk.Set(key, value)
	t.Store.Records += state.Hash(key, value)
}

func (t *Table) buried(group state.Group, generation state.Generation) bool {
	value, found := t.Disk.Get(keyspace.Tombstone.Key(string(group)))
	last, _ := binary.Uvarint(value)
	return found && uint64(generation) <= last
}

// clearing is a pass over the tombstones, which follows each rise of the horizon.
type clearing struct {
	horizon minted.Horizon
	from    []byte // nil between passes
}

// ClearTombstones deletes a slice of those of spent names. An empty birth voter of such a name asks the directory before it votes,
// if it is of the first generation.
func (t *Table) ClearTombstones(horizon minted.Horizon, names interface{ Spent(state.Group) bool }) {
	c := &t.clearing
	if c.from == nil && c.horizon == horizon {
		return
	}
	if c.from == nil {
		*c = clearing{horizon, keyspace.Tombstone.Start()}
	}
	var keys [][]byte
	most := t.Part(tombstonesPerTick)
	t.Disk.Scan(c.from, keyspace.Tombstone.End(), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) <= most
	})
	if c.from = nil; len(keys) > most {
		keys, c.from = keys[:most], keys[most]
	}
	for _, key := range keys {
		if group := state.Group(key[1:]); names.Spent(group) && !t.buried(group, 1) {
			t.Disk.Delete(key)
			t.Store.Records -= state.Hash(key, nil)
		}
	}
}
