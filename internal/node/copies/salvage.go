package copies

import (
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A node whose disk no longer counts may hold writes that no other has. It can't speak for that disk any more, and another box
// may have its name. So its host takes the writes to some other node, which pushes them as a buddy would.

// Salvage gives the uncommitted writes on this disk, as they are stored, and each stream's in order.
func (k *Keeper) Salvage() (records [][]byte) {
	for _, sp := range k.activeLogs {
		for _, w := range sp.after(sp.committed) {
			records = append(records, wire.Encode(&storedWrite{streamID: sp.streamID, Write: w.Write}))
		}
	}
	return records
}

// HandIn brings another node's Salvage to its groups. Done is told which of the records have been merged or kept, or are of no use.
func (k *Keeper) HandIn(records [][]byte, done func(taken []bool)) {
	taken, writes, open := make([]bool, len(records)), make([]storedWrite, len(records)), 1
	for i, record := range records {
		if wire.Decode(record, &writes[i]) != nil || writes[i].Group.System() {
			done(taken)
			return
		}
	}
	finish := func() {
		if open--; open == 0 {
			done(taken)
		}
	}
	for first := 0; first < len(writes); {
		id, batch := writes[first].streamID, []state.Write{}
		for _, w := range writes[first:] {
			if w.streamID != id {
				break
			}
			batch = append(batch, w.Write)
		}
		told := taken[first:]
		first, open = first+len(batch), open+1
		c := &route.Call{Group: id.Group, Op: route.Push, Argument: wire.Encode(&Push{Stream: id.Stream, Nonce: id.Nonce, Writes: batch})}
		k.router.Send(c, route.Options{Timeout: pushTimeout(len(c.Argument))}, func(a *route.Answer) {
			var result Pushed
			answered := a.Err == nil && wire.Decode(a.Result, &result) == nil
			for i := range batch {
				told[i] = a.Deleted || answered && batch[i].Position <= result.Position
			}
			finish()
		})
	}
	finish()
}
