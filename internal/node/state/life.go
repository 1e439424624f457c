package state

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// lifeKey holds the time from which a group's life span counts. No archive has it.
const lifeKey = holdKey + "l"

// LifeBegan gives that time, if the group has been written under a life span.
func LifeBegan(keys Keys) (at int64, known bool) {
	value, known := keys.Get(lifeKey)
	at, _ = binary.Varint(value)
	return at, known
}

// BeginsLife reports whether a life span may count from this draft. The platform's own writes don't show that a group is in use.
func (d *Draft) BeginsLife() bool {
	return d.applied && d.Cause.Method != function.MigrateMethod || d.Cause.Method == ImportMethod || d.Cause.Method == PatchMethod
}

// BeginLife has the group's life span count from now, which is zero if the time is not known.
func (d *Draft) BeginLife(now int64) { d.set(lifeKey, binary.AppendVarint(nil, now)) }

// HasWork reports whether anything would be lost with a group besides its keys and its repeating timers, or whether a backup, a restore or an import is at it.
func HasWork(h *Header, keys Keys, now int64) bool {
	_, found := keys.Get(importKey)
	if found || h.Failing || HasMessages(keys) || MessagesHeld(keys, now) {
		return true
	}
	keys.Scan(timerKeys, after(timerKeys), func(_, value []byte) bool {
		var t Timer
		wire.MustDecode(slices.Clone(value), &t)
		found = t.Every == 0
		return !found
	})
	return found
}
