package store

import (
	"encoding/binary"
	"fmt"
)

type op byte

const (
	opSet op = iota + 1
	opDelete
	opDeleteRange // the value is the end of the range
)

// changes are writes as the log keeps them: an op, then a key and a value, each after its length.
type changes []byte

func (c changes) add(op op, key, value []byte) changes {
	return appendField(appendField(append(c, byte(op)), key), value)
}

// emptied gives the buffer to be used again, unless it has grown large.
func (c changes) emptied() changes {
	if cap(c) > keptBufferBytes {
		return nil
	}
	return c[:0]
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

// applyTo replays them.
func (c changes) applyTo(l *layer) error {
	return c.each(func(op op, key, value []byte) {
		if l.apply(op, key, value); op == opDelete {
			l.freed += freedBy(key)
		}
	})
}

func (c changes) each(apply func(op op, key, value []byte)) error {
	for len(c) > 0 {
		op := op(c[0])
		key, rest, keyOK := cutField(c[1:])
		value, rest, valueOK := cutField(rest)
		if !keyOK || !valueOK || isReserved(key) || op < opSet || op > opDeleteRange || op == opDeleteRange && string(key) >= string(value) {
			return fmt.Errorf("%w: a record of its log makes no sense", ErrDamaged)
		}
		apply(op, key, value)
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
