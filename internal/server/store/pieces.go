package store

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble never splits a value, and a compaction or a scan holds one block of every table that it merges.
// Values of megabytes would so take hundreds, which no budget counts. They go in as pieces instead.
//
// The first piece is under the value's own key. Its whole length and its other pieces are under reserved keys.

const pieceBytes = 128 << 10

// These follow the mark's keys.
var lengthKeys, pieceKeys, endOfPieces = []byte{0, 'v'}, []byte{0, 'w'}, []byte{0, 'x'}

func lengthKey(key []byte) []byte { return slices.Concat(lengthKeys, key) }

func pieceKey(key []byte, offset int) []byte {
	digest := sha256.Sum256(key)
	return binary.BigEndian.AppendUint32(slices.Concat(pieceKeys, digest[:]), uint32(offset))
}

func pieceAt(value []byte, offset int) []byte {
	return value[offset:min(offset+pieceBytes, len(value))]
}

func (e *engine) lengthIn(stored []byte) int {
	if len(stored) != 4 {
		e.stop(fmt.Errorf("%w: a value's length is %x", ErrDamaged, stored))
	}
	return int(binary.BigEndian.Uint32(stored))
}

// pourPieces writes the reserved keys of a layer's large values, and deletes those of the values that it replaces.
func (p *pouring) pourPieces(l moment) {
	changes, stored := map[string][]byte{}, p.stored.iter
	stored.SetBounds(lengthKeys, pieceKeys)
	for stored.First(); stored.Valid(); stored.Next() {
		key := stored.Key()[len(lengthKeys):]
		_, written := l.get(key)
		if _, gone := l.gapAt(key); !written && !gone {
			continue
		}
		changes[string(stored.Key())] = nil
		for offset, length := pieceBytes, p.stored.lengthIn(p.stored.valueAt(stored)); offset < length; offset += pieceBytes {
			changes[string(pieceKey(key, offset))] = nil
		}
	}
	p.stored.check(stored.Error())
	for at := range l.large {
		key := l.keyAt(at)
		value, _ := l.get(key)
		if len(value) > pieceBytes {
			changes[string(lengthKey(key))] = binary.BigEndian.AppendUint32(nil, uint32(len(value)))
		}
		for offset := pieceBytes; offset < len(value); offset += pieceBytes {
			changes[string(pieceKey(key, offset))] = pieceAt(value, offset)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		p.write([]byte(key), changes[key])
	}
}

// whole gives the value that begins with a full piece.
func (v *view) whole(key, first []byte) []byte {
	rest, err := v.iter.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{}})
	v.check(err)
	defer func() { v.check(rest.Close()) }()
	if !rest.SeekPrefixGE(lengthKey(key)) {
		v.check(rest.Error())
		return first
	}
	length := v.lengthIn(v.valueAt(rest))
	value := append(make([]byte, 0, length), first...)
	for len(value) < length {
		if !rest.SeekPrefixGE(pieceKey(key, len(value))) || len(v.valueAt(rest)) != min(pieceBytes, length-len(value)) {
			v.check(rest.Error())
			v.stop(fmt.Errorf("%w: a value of %d bytes ends at %d", ErrDamaged, length, len(value)))
		}
		value = append(value, v.valueAt(rest)...)
	}
	return value
}
