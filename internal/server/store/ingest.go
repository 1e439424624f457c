package store

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/env"
)

// Slots are numbered in order, so what a node takes in bulk lies past all the slots that it has: births, a restore, the copies of a repair.
// In a table of its own it overlaps nothing, so Pebble puts it straight in its last level. With the rest, it would be rewritten at each.

// ingestFiles are a layer on its way into Pebble.
var ingestFiles = [...]string{"LAYER", "LAYER-1", "LAYER-2"}

// dropIngestFiles removes those that a crash has left. One that stays only takes room, until the next of its name replaces it.
func (e *engine) dropIngestFiles() {
	for _, name := range ingestFiles {
		_ = e.files.Remove(e.files.PathJoin(e.dir, name))
	}
}

var firstSlotKey, endOfSlots = []byte{env.SlotSpace}, []byte{env.SlotSpace + 1}

// endTablesWithSlots keeps a compaction from making a table that spans the place of future slots.
func endTablesWithSlots(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if string(first) < string(endOfSlots) {
		end = endOfSlots
	}
	return pebble.SpanPolicy{}, end, nil
}

// ingest is commit for a large layer without wide gaps, as tables. A batch would be a second copy in memory, which Pebble keeps long after.
func (e *engine) ingest(l *layer, from mark) error {
	t := &tables{engine: e, cuts: e.cutsOf(l)}
	if err := t.begin(); err != nil {
		return err
	}
	if err := errors.Join(e.pour(l, from, t), t.last.Close()); err != nil {
		return err
	}
	return e.db.Ingest(context.Background(), t.paths)
}

// cutsOf gives the bounds of the keys past Pebble's slots, if they are enough of a layer to be worth a table.
func (e *engine) cutsOf(l *layer) [][]byte {
	stored, start := e.newView(), firstSlotKey
	defer stored.closeIter()
	if stored.iter.SetBounds(firstSlotKey, endOfSlots); stored.iter.Last() {
		start = slices.Concat(stored.iter.Key(), []byte{0})
	}
	if e.check(stored.iter.Error()); l.bytesBetween(start, endOfSlots) < l.bytes/4 {
		return nil
	}
	return [][]byte{start, endOfSlots}
}

func (l *layer) bytesBetween(from, to []byte) (bytes int) {
	var c cursor
	for c.start(l.live(), from, to); c.key != nil; c.next() {
		bytes += len(c.key) + len(c.value) + keyOverheadBytes + 2*cellHeaderBytes
	}
	return bytes
}

// tables is a pebbleWriter that begins a new table at each cut.
type tables struct {
	*engine
	cuts  [][]byte // that are yet to be reached
	paths []string
	last  *sstable.Writer
	gone  []byte // the end of the last deleted range, before which the next table can't begin
}

func (t *tables) begin() error {
	path := t.files.PathJoin(t.dir, ingestFiles[len(t.paths)])
	file, err := t.files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	paced := vfs.NewSyncingFile(gather(file), vfs.SyncingFileOptions{BytesPerSync: t.options.BytesPerSync})
	t.last = sstable.NewWriter(objstorageprovider.NewFileWritable(paced), t.options.MakeWriterOptions(0, t.db.TableFormat()))
	t.paths = append(t.paths, path)
	return nil
}

// tableOf takes keys in order.
func (t *tables) tableOf(key []byte) *sstable.Writer {
	if len(t.cuts) > 0 && string(key) >= string(t.cuts[0]) && string(key) >= string(t.gone) {
		t.cuts = t.cuts[1:]
		t.check(t.last.Close())
		t.check(t.begin())
	}
	return t.last
}

func (t *tables) Set(key, value []byte) error   { return t.tableOf(key).Set(key, value) }
func (t *tables) Merge(key, value []byte) error { return t.tableOf(key).Merge(key, value) }
func (t *tables) Delete(key []byte) error       { return t.tableOf(key).Delete(key) }

func (t *tables) DeleteRange(from, to []byte) error {
	table := t.tableOf(from)
	t.gone = to
	return table.DeleteRange(from, to)
}
