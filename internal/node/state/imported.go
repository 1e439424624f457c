package state

import (
	"encoding/binary"

	"tagalong/internal/node/mutant"
)

// A plain import raises no barrier, so it keeps the records of the requests that it undoes: they stop late copies of those calls.
// From version.Third the group stores where its last import lies among its versions. That tells those records from the rest, and fences off a late import.

// LastImport is above every version that the group had before its last import, and no later one is below it. It is zero if none is known.
func LastImport(keys Keys) uint64 {
	value, _ := keys.Get(importedKey)
	version, _ := binary.Uvarint(value)
	return version
}

// NoteImport comes before the last part of an Import.
func (d *Draft) NoteImport() { d.set(importedKey, binary.AppendUvarint(nil, d.Header.Version+1)) }

// Overtaken reports whether the group has had an import that the archive's sender hadn't seen.
func (a *Archive) Overtaken(keys Keys) bool {
	return a.Conditional && LastImport(keys) > a.Seen
}

// undoneBy reports whether an import, as LastImport gives it, has taken back a request's effects. Only nodes repeat the IDs that they mint.
func (r *Record) undoneBy(lastImport uint64, id RequestID) bool {
	return r.before(lastImport) && !id.Minted()
}

func (r *Record) before(lastImport uint64) bool { return r.Version != 0 && r.Version < lastImport }

// undoneRecord is undoneBy for any stored key. No archive has such a record, which would pass for one that stands.
func undoneRecord(lastImport uint64, key, value []byte) bool {
	if lastImport == 0 || string(key) < namedKeys {
		return false
	}
	record, _ := decodeRecord(value)
	return record.undoneBy(lastImport, RequestID(key))
}

// DropUndone lets a kept write run, if an import has both brought it back and undone its earlier run.
func (d *Draft) DropUndone(w *Write) {
	if id, record := d.recordOf(w); record != nil && record.before(LastImport(d)) && !mutant.On("a retry believes an undone record") {
		d.Header.Requests.Count--
		d.delete(string(id))
	}
}
