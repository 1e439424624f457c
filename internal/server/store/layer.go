package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"
)

// layer holds recent changes, in order of key. It hides the older layer, and Pebble, wherever it has a key or a gap.
type layer struct {
	keys  btree.Map[string, []byte] // a nil value is a deletion
	gaps  []gap                     // older than any key in them
	bytes int
}

type gap struct{ from, to string }

const (
	entryOverheadBytes = 72
	// gapBytes overstates a gap, to keep their number small: each read looks at all of them.
	gapBytes = 64 << 10
)

func (l *layer) apply(op op, key, value []byte) {
	if op == opDeleteRange {
		l.deleteRange(gap{string(key), string(value)})
		return
	}
	entry := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	if value = entry[len(key):len(entry):len(entry)]; op == opDelete {
		value = nil
	}
	if old, replaced := l.keys.Set(asString(entry[:len(key)]), value); replaced {
		l.bytes += len(value) - len(old)
	} else {
		l.bytes += len(entry) + entryOverheadBytes
	}
}

func (l *layer) deleteRange(g gap) {
	var doomed []string
	l.keys.Ascend(g.from, func(key string, value []byte) bool {
		if key < g.to {
			doomed = append(doomed, key)
			l.bytes -= len(key) + len(value) + entryOverheadBytes
		}
		return key < g.to
	})
	for _, key := range doomed {
		l.keys.Delete(key)
	}
	l.gaps = append(l.gaps, g)
	l.bytes += gapBytes
}

// gapAt gives the end of a gap, in any of the layers, that the key is in.
func gapAt(layers []*layer, key string) (to string, found bool) {
	for _, l := range layers {
		for _, g := range l.gaps {
			if g.from <= key && key < g.to {
				return g.to, true
			}
		}
	}
	return "", false
}

// copy takes constant time, as the two share their nodes until one writes.
func (l *layer) copy() *layer { return &layer{keys: *l.keys.Copy(), gaps: slices.Clip(l.gaps)} }

// asString and asBytes convert without copying, for bytes that don't change while the result is in use.

func asString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func asBytes(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }

type op byte

const (
	opSet op = iota + 1
	opDelete
	opDeleteRange // the value is the end of the range
)

// changes are writes as the log keeps them: an op, then a key and a value, each after its length.
type changes []byte

func (c changes) add(op op, key, value []byte) changes {
	c = append(binary.AppendUvarint(append(c, byte(op)), uint64(len(key))), key...)
	return append(binary.AppendUvarint(c, uint64(len(value))), value...)
}

func (c changes) applyTo(l *layer) error {
	for len(c) > 0 {
		op := op(c[0])
		key, rest, keyOK := cutField(c[1:])
		value, rest, valueOK := cutField(rest)
		if !keyOK || !valueOK || isReserved(key) || op < opSet || op > opDeleteRange {
			return fmt.Errorf("%w: a record of its log makes no sense", ErrDamaged)
		}
		l.apply(op, key, value)
		c = rest
	}
	return nil
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(b)
	if n <= 0 || length > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:length], b[n:][length:], true
}
