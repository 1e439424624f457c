package leftover

import (
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// A node whose disk no longer counts may hold writes that no other has. It can't speak for that disk any more, and another box
// may have its name. So its host takes the writes to some other node, which pushes them.

// Salvage gives the writes on this disk, as they are stored, and each stream's in order.
func (all *Logs) Salvage() (records [][]byte) {
	all.Disk.Scan(keyspace.Effect.Start(), keyspace.Effect.End(), func(_, value []byte) bool {
		records = append(records, slices.Clone(value))
		return true
	})
	return records
}

// HandIn brings another node's Salvage to its groups. Done is told which of the records have been merged or kept, or are of no use.
func (all *Logs) HandIn(stored [][]byte, done func(taken []bool)) {
	taken, records, open := make([]bool, len(stored)), make([]record, len(stored)), 1
	for i := range stored {
		if wire.Decode(stored[i], &records[i]) != nil || records[i].Group.System() {
			done(taken)
			return
		}
	}
	finish := func() {
		if open--; open == 0 {
			done(taken)
		}
	}
	for next := 0; next < len(records); {
		id, told := records[next].streamID, taken[next:]
		p := &Push{Stream: id.Stream, Nonce: id.Nonce}
		for ; next < len(records) && records[next].streamID == id; next++ {
			p.Writes = append(p.Writes, records[next].Write)
		}
		open++
		all.send(id.Group, p, func(through uint64, _ bool) {
			for i, w := range p.Writes {
				told[i] = w.Position <= through
			}
			finish()
		})
	}
	finish()
}
