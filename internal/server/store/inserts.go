package store

import "slices"

// inserts are writes on their way into the newest layer. Each misses the processor's caches three times there, and the misses
// of many overlap if they go in together. Few reads get past the store's own cache, so they can wait for one that does.
type inserts struct {
	list  []insert
	bytes []byte
}

type insert struct {
	op         op
	key, value []byte
}

const maxInserts, maxInsertBytes = 64, 1 << 10

// add applies a change at once if it is large, or is of a range.
func (in *inserts) add(l *layer, op op, key, value []byte) {
	if op == opDeleteRange || len(key)+len(value) > maxInsertBytes {
		in.applyTo(l)
		l.apply(op, key, value)
		return
	}
	if in.list = append(in.list, insert{op, in.keep(key), in.keep(value)}); len(in.list) == maxInserts {
		in.applyTo(l)
	}
}

func (in *inserts) keep(b []byte) []byte {
	in.bytes = append(in.bytes, b...)
	return slices.Clip(in.bytes[len(in.bytes)-len(b):])
}

func (in *inserts) applyTo(l *layer) {
	l.mu.Lock()
	l.warm(in.list)
	for _, w := range in.list {
		l.put(w.op, w.key, w.value)
	}
	l.endWriting()
	in.list, in.bytes = in.list[:0], in.bytes[:0]
}

// warm reads what some writes will touch, a step at a time, in loops whose loads don't depend on each other.
func (l *layer) warm(writes []insert) {
	var hashes [maxInserts]uint32
	var found [maxInserts]indexed
	var values [maxInserts]address
	for i := range writes {
		hashes[i] = l.hash(writes[i].key)
	}
	for i := range writes {
		found[i] = l.index[int(hashes[i])&(len(l.index)-1)]
		l.warmed += l.families.places[l.families.firstChoice(familyOf(writes[i].key))].value.keys
	}
	for i := range writes {
		if found[i].key != nowhere && found[i].hash == hashes[i] {
			values[i] = l.cell(found[i].key).link(latest)
		}
	}
	for i := range writes {
		if values[i] != nowhere {
			l.warmed += l.cell(values[i]).get(room)
		}
	}
}
