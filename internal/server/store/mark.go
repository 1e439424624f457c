package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes damage in its manifest, or in its last log, for the end that a power cut leaves. It then opens without
// a word, and may even have lost early layers while it keeps later ones. So each layer goes in with a mark, which says how
// many layers there have been, and adds one to a tally, which counts only those that Pebble still has.

// These keys are below all of the node's.
var placeKey, progressKey, tallyKey = []byte{0}, []byte{0, 'p'}, []byte{0, 't'}

// mark is a point between two layers.
type mark struct {
	// The place in the log: which file the next records start, and the hash before them.
	file int
	hash uint64
	progress
	blank bool // the run keeps the rest of its log so (ragged.go)
}

// progress is zero in a store of a format that lacked it.
type progress struct {
	Secret uint64 // tells the labels of this store's records from any other bytes
	Record uint64 // the number of the next
	Layers uint64
}

func (m mark) writeTo(w pebbleWriter) error {
	count := w.Merge
	if m.Layers == 1 {
		count = w.Set
	}
	return errors.Join(
		w.Set(placeKey, binary.LittleEndian.AppendUint64([]byte{byte(m.file)}, m.hash)),
		w.Set(progressKey, m.storedProgress()),
		count(tallyKey, binary.LittleEndian.AppendUint64(nil, 1)),
	)
}

// storedProgress has a last byte if the log is blank. An earlier release, which doesn't keep it so, ignores that and writes none.
func (m mark) storedProgress() []byte {
	value, _ := binary.Append(nil, binary.LittleEndian, m.progress) // its size is fixed
	if m.blank {
		value = append(value, 1)
	}
	return value
}

// readMark gives the last mark, once it has seen that Pebble holds every layer before it.
func (e *engine) readMark(version int) (m mark, err error) {
	place := e.reserved(placeKey)
	if len(place) != 9 || place[0] > 1 {
		return m, fmt.Errorf("%w: its place in the log is lost", ErrDamaged)
	}
	m.file, m.hash = int(place[0]), binary.LittleEndian.Uint64(place[1:])
	if version < firstCountedFormat {
		return m, nil
	}
	var kept tally
	stored := e.reserved(progressKey)
	m.blank = len(stored) > binary.Size(m.progress)
	if _, err := binary.Decode(stored, binary.LittleEndian, &m.progress); err != nil || kept.MergeNewer(e.reserved(tallyKey)) != nil {
		return m, fmt.Errorf("%w: its count of what it has flushed is lost", ErrDamaged)
	}
	if uint64(kept) != m.Layers {
		return m, fmt.Errorf("%w: it holds %d of the %d batches that it has flushed", ErrDamaged, kept, m.Layers)
	}
	return m, nil
}

func (e *engine) reserved(key []byte) []byte {
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	e.check(err)
	defer func() { e.check(closer.Close()) }()
	return bytes.Clone(value)
}

// adder sums what is merged into a key. It has the name of Pebble's own merger, which earlier stores record and never used.
var adder = &pebble.Merger{Name: pebble.DefaultMerger.Name, Merge: func(_, value []byte) (pebble.ValueMerger, error) {
	sum := new(tally)
	return sum, sum.MergeNewer(value)
}}

type tally uint64

func (t *tally) MergeNewer(value []byte) error {
	if len(value) != 8 {
		return fmt.Errorf("%w: a tally is %x", ErrDamaged, value)
	}
	*t += tally(binary.LittleEndian.Uint64(value))
	return nil
}

func (t *tally) MergeOlder(value []byte) error { return t.MergeNewer(value) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return binary.LittleEndian.AppendUint64(nil, uint64(*t)), nil, nil
}
