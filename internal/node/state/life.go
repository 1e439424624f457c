package state

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// Life is what a group's end is worked out from.
type Life struct {
	Began   int64  // zero until the owner knows the time
	Written uint64 // the function's version at the last draft that CountsAsWrite. It is zero if that was before version.Third
}

// LifeOf gives a group's, if it has been written under a life span.
func LifeOf(keys Keys) (life Life, found bool) {
	value, found := keys.Get(lifeKey)
	began, size := binary.Varint(value)
	written, _ := binary.Uvarint(value[max(size, 0):])
	return Life{began, written}, found
}

// SetLife stores it.
func (d *Draft) SetLife(life Life) {
	value := binary.AppendVarint(nil, life.Began)
	if life.Written != 0 {
		value = binary.AppendUvarint(value, life.Written)
	}
	d.set(lifeKey, value)
}

// SpareUnknownLife begins no life in a restore that lacks the group's code, whose life span may have been any. The state will count as written by some version.
func (a *Archive) SpareUnknownLife(countsAs uint64, versions []function.Deployment) {
	a.Lasting = a.Lasting || a.Exact && (countsAs == 0 || countsAs != a.WriterAmong(versions))
}

// importLife has a life begin afresh with an archive's last part, unless the archive's group had none, or was never written.
func (d *Draft) importLife(part *Archive) {
	d.revived = !part.Lasting && (part.WriterVersion != 0 || part.From != "" || len(part.Keys) > 0)
	d.wasMortal = part.Mortal
	if _, found := d.Get(lifeKey); found {
		d.delete(lifeKey)
	}
}

// Revived reports whether the draft is an import that may begin a life, and whether its archive says that the group had one.
func (d *Draft) Revived() (revived, wasMortal bool) { return d.revived, d.revived && d.wasMortal }

// NeverWritten holds although a deploy has raised the version of a group that is watched.
func (h *Header) NeverWritten() bool {
	return h.Version == 0 || h.Unwritten || h.FunctionVersion == 0 && h.Bytes == 0
}

// CountsAsWrite reports whether a life span begins, or a shorter one applies, with this draft. The platform's own writes don't show that a group is in use.
func (d *Draft) CountsAsWrite() bool {
	return d.applied && d.Cause.Method != function.MigrateMethod || d.ByOperator()
}

// ByOperator reports whether the draft is an import or a patch, which no version of the function has run.
func (d *Draft) ByOperator() bool {
	return d.revived || d.Cause.Method == PatchMethod
}

// HasWork reports whether anything would be lost with a group besides its keys and its repeating timers, or whether a backup, a restore or an import is at it.
func HasWork(h *Header, keys Keys, now int64) bool {
	return HasMessages(keys) || HasWorkBesidesMessages(h, keys, now)
}

// HasWorkBesidesMessages leaves out those that are on their way.
func HasWorkBesidesMessages(h *Header, keys Keys, now int64) bool {
	_, found := keys.Get(importKey)
	if found || h.Failing || MessagesHeld(keys, now) {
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
