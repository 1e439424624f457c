package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// fewKeys is how many keys of a gap are deleted one by one, since Pebble's range deletions slow down all later reads.
const fewKeys = 512

// pebbleWriter is a batch or a table. A table takes keys in order, and ranges in order and apart.
type pebbleWriter interface {
	Set(key, value []byte) error
	Merge(key, value []byte) error
	Delete(key []byte) error
	DeleteRange(from, to []byte) error
}

type batchWriter struct{ batch *pebble.Batch }

func (b batchWriter) Set(key, value []byte) error       { return b.batch.Set(key, value, nil) }
func (b batchWriter) Merge(key, value []byte) error     { return b.batch.Merge(key, value, nil) }
func (b batchWriter) Delete(key []byte) error           { return b.batch.Delete(key, nil) }
func (b batchWriter) DeleteRange(from, to []byte) error { return b.batch.DeleteRange(from, to, nil) }

// commit puts a layer in Pebble, and with it the mark from which the log holds what came later.
func (e *engine) commit(l *layer, from mark) error {
	if len(l.gaps.wide) == 0 && uint64(l.bytes) > e.options.MemTableSize/2 {
		return e.ingest(l, from)
	}
	batch := e.db.NewBatchWithSize(l.bytes - l.keys*(keyOverheadBytes+cellHeaderBytes) + 128)
	if err := e.pour(l, from, batchWriter{batch}); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return batch.Close()
}

// pour writes a layer in order, with a deletion of each key in Pebble that its gaps hide.
func (e *engine) pour(l *layer, from mark, to pebbleWriter) error {
	p := pouring{to: to, stored: e.newView(), gaps: l.gaps.narrowInOrder(), err: from.writeTo(to)}
	defer p.stored.closeIter()
	for _, g := range l.gaps.wide {
		p.note(to.DeleteRange(g.from, g.to))
	}
	p.pourPieces(l.live())
	for key, value := range l.all {
		if p.deleteBefore(key); p.err != nil {
			break
		}
		p.write(key, pieceAt(value, 0))
	}
	p.deleteBefore(nil)
	l.freed += p.freed
	return p.err
}

type pouring struct {
	to     pebbleWriter
	stored view
	gaps   []gap    // that have yet to be looked into
	hidden [][]byte // by the last that has been, and not yet deleted
	freed  uint64
	err    error // the first
}

func (p *pouring) note(err error) { p.err = cmp.Or(p.err, err) }

// write takes nil for a deletion.
func (p *pouring) write(key, value []byte) {
	if value == nil {
		p.note(p.to.Delete(key))
	} else {
		p.note(p.to.Set(key, value))
	}
}

// deleteBefore deletes the hidden keys that come before one of the layer's own, or all that are left if it is given nil.
func (p *pouring) deleteBefore(key []byte) {
	reached := func(other []byte) bool { return key == nil || string(other) <= string(key) }
	for {
		for ; len(p.hidden) > 0 && reached(p.hidden[0]); p.hidden = p.hidden[1:] {
			if !bytes.Equal(p.hidden[0], key) {
				p.note(p.to.Delete(p.hidden[0]))
			}
		}
		if len(p.gaps) == 0 || !reached(p.gaps[0].from) {
			return
		}
		p.lookInto(p.gaps[0])
		p.gaps = p.gaps[1:]
	}
}

func (p *pouring) lookInto(g gap) {
	var freed uint64
	p.stored.Scan(g.from, g.to, func(key, value []byte) bool {
		freed += uint64(2*len(key) + len(value)) // its tombstone takes room too
		p.hidden = append(p.hidden, bytes.Clone(key))
		return len(p.hidden) <= fewKeys
	})
	if len(p.hidden) > fewKeys {
		p.hidden = nil
		p.note(p.to.DeleteRange(g.from, g.to))
		inTables, err := p.stored.db.EstimateDiskUsage(g.from, g.to)
		p.note(err)
		freed = max(freed, inTables)
	}
	p.freed += freed
}
