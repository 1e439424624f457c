package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// view reads layers over Pebble. Pebble changes only by taking in a layer that the view already has,
// so one iterator serves for many reads, and none pays for making one.
type view struct {
	*engine
	layers   []moment // newest first; two at most
	iter     *pebble.Iterator
	reads    int
	iterBorn time.Time
	ceilings ceilings // nil in a snapshot
	seeks    *seeks   // the same
}

// An iterator is replaced this soon, so as to gain from flushes and compactions and let go of their inputs.
const (
	readsPerIter = 4096
	iterLife     = time.Second
)

func (e *engine) newView(layers ...moment) view {
	return view{engine: e, layers: layers, iter: e.newIter()}
}

func (e *engine) newIter() *pebble.Iterator {
	iter, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	e.check(err)
	return iter
}

func (v *view) closeIter() { v.check(v.iter.Close()) }

func (v *view) openIter() { v.iter, v.reads, v.iterBorn = v.newIter(), 0, time.Now() }

// refresh is not for a snapshot.
func (v *view) refresh() (replaced bool) {
	if replaced = v.reads > readsPerIter || time.Since(v.iterBorn) > iterLife; replaced {
		v.closeIter()
		v.openIter()
	}
	return replaced
}

// Pebble holds the mark below all of the node's keys.
var lowestKey = []byte{1}

func isReserved(key []byte) bool { return len(key) == 0 || key[0] == 0 }

// afterMark keeps a range clear of the mark.
func afterMark(from []byte) []byte {
	if isReserved(from) {
		return lowestKey
	}
	return from
}

// Get reads one key.
func (v *view) Get(key []byte) ([]byte, bool) {
	for _, l := range v.layers {
		if value, ok := l.get(key); ok {
			return value, value != nil
		}
		if _, gone := l.gapAt(key); gone {
			return nil, false
		}
	}
	if v.aboveStored(key) {
		return nil, false
	}
	v.reads++
	v.iter.SetBounds(nil, nil)
	defer v.seeks.note(time.Now())
	if isReserved(key) || !v.iter.SeekPrefixGE(key) {
		v.check(v.iter.Error())
		return nil, false
	}
	return v.storedValue(), true
}

func (v *view) storedValue() []byte {
	value := v.valueAt(v.iter)
	if len(value) == pieceBytes {
		return v.whole(v.iter.Key(), value)
	}
	return value
}

func (e *engine) valueAt(iter *pebble.Iterator) []byte {
	value, err := iter.ValueAndErr()
	e.check(err)
	return value
}

// Scan visits from <= key < to in order, until visit returns false.
func (v *view) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if from = afterMark(from); string(from) >= string(to) {
		return
	}
	var both [2]cursor
	cursors := both[:len(v.layers)]
	for i, l := range v.layers {
		cursors[i].start(l, from, to)
	}
	v.reads++
	v.iter.SetBounds(from, to)
	began := time.Now()
	stored := v.skipGaps(cursors, v.iter.First())
	v.seeks.note(began)
	for {
		// The lowest key comes next, from the newest source that has it.
		key, source := to, -1
		for i := range cursors {
			if c := &cursors[i]; c.key != nil && string(c.key) < string(key) {
				key, source = c.key, i
			}
		}
		if stored && string(v.iter.Key()) < string(key) {
			if !visit(v.iter.Key(), v.storedValue()) {
				return
			}
			stored = v.skipGaps(cursors, v.iter.Next())
			continue
		}
		if source < 0 {
			return
		}
		_, gone := gapAt(cursors[:source], key)
		if value := cursors[source].value; value != nil && !gone && !visit(key, value) {
			return
		}
		for i := range cursors {
			if string(cursors[i].key) == string(key) {
				cursors[i].next()
			}
		}
		if stored && string(v.iter.Key()) == string(key) {
			stored = v.skipGaps(cursors, v.iter.Next())
		}
	}
}

// skipGaps moves Pebble's iterator past what the layers have deleted by range, and reports whether it is at a key.
func (v *view) skipGaps(cursors []cursor, valid bool) bool {
	for valid {
		to, gone := gapAt(cursors, v.iter.Key())
		if !gone {
			return true
		}
		valid = v.iter.SeekGE(to)
	}
	v.check(v.iter.Error())
	return false
}
