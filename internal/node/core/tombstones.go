package core

import (
	"bytes"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
)

const tombstonesPerTick = 512

// clearing is a pass over the tombstones, which follows each rise of the horizon.
type clearing struct {
	horizon minted.Horizon
	from    []byte // nil between passes
}

// ClearTombstones deletes a slice of those of spent names. An empty birth voter of such a name asks the directory before it votes.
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
		if names.Spent(state.Group(key[1:])) {
			t.Disk.Delete(key)
			t.Store.Records -= state.Hash(key, nil)
		}
	}
}
