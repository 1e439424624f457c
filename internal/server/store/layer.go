package store

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
)

// layer holds recent changes. It hides the older layer, and Pebble, wherever it has a key or a gap.
//
// Most keys are written and not read again while they are here, so a write keeps no order: it finds its key by hash,
// and a new key joins the chain of its family. order.go sorts a family when it is scanned.
type layer struct {
	mu sync.Mutex // snapshots and detached lanes are on other goroutines
	arena
	index    []indexed // open addressing, at most half full
	seed     maphash.Seed
	keys     int
	families byFamily[chain]
	sorted   map[family]*run
	gaps     gaps
	large    map[address]struct{} // the keys that have had a value of several pieces
	sealed   address              // a snapshot may see the values below this, so they aren't rewritten in place
	bytes    int
	freed    uint64 // about how much of the disk its deletions leave unused, once Pebble has them
	warmed   uint32 // keeps the compiler from dropping the loads of warm

	shownBytes atomic.Int64
	gapped     atomic.Bool
}

type indexed struct {
	hash uint32
	key  address
}

// What a layer takes besides its arena.
const (
	keyOverheadBytes    = 32
	familyOverheadBytes = 64
)

// newTable writes its memory at once. A search would first read each new page and then write it: two faults, the second of which interrupts the process's other threads.
func newTable[T any](places int) []T {
	table := make([]T, places)
	clear(table)
	return table
}

func newLayer() *layer { return newLayerFor(0, 0) }

// newLayerFor has room for so many keys and families, since to grow its index holds up a turn.
func newLayerFor(keys, families int) *layer {
	l := &layer{
		index: newTable[indexed](1 << max(bits.Len(uint(2*keys)), 10)), seed: maphash.MakeSeed(),
		sorted: map[family]*run{}, gaps: gaps{narrow: map[family]gap{}},
		large: map[address]struct{}{},
	}
	l.families.makeRoom(families)
	return l
}

func (l *layer) apply(op op, key, value []byte) {
	if op == opDeleteRange {
		l.deleteRange(key, value)
		return
	}
	l.mu.Lock()
	l.put(op, key, value)
	l.endWriting()
}

// endWriting releases the lock.
func (l *layer) endWriting() {
	l.shownBytes.Store(int64(l.bytes))
	l.mu.Unlock()
}

// size needs no lock.
func (l *layer) size() int { return int(l.shownBytes.Load()) }

// put needs the lock. To take that for each write would make it wait for the last one's cache misses.
func (l *layer) put(op op, key, value []byte) {
	place, hash := l.find(key)
	at := place.key
	if at == nowhere {
		at = l.addKey(key)
		if *place = (indexed{hash, at}); 2*l.keys > len(l.index) {
			l.growIndex()
		}
	}
	if len(value) > pieceBytes {
		l.large[at] = struct{}{}
	}
	v := l.valueCell(at, len(value))
	if v.fill(value); op == opDelete {
		v.set(length, deleted)
	}
}

func (l *layer) hash(key []byte) uint32 { return uint32(maphash.Bytes(l.seed, key)) }

// find gives the key's place in the index, or the free one that it would take.
func (l *layer) find(key []byte) (place *indexed, hash uint32) {
	hash = l.hash(key)
	for i := int(hash); ; i++ {
		place = &l.index[i&(len(l.index)-1)]
		if place.key == nowhere || place.hash == hash && bytes.Equal(l.keyAt(place.key), key) {
			return place, hash
		}
	}
}

func (l *layer) keysOf(f family) uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c := l.families.get(f); c != nil {
		return c.keys
	}
	return 0
}

func (l *layer) growIndex() {
	grown := newTable[indexed](2 * len(l.index))
	for _, entry := range l.index {
		if entry.key == nowhere {
			continue
		}
		i := int(entry.hash) & (len(grown) - 1)
		for grown[i].key != nowhere {
			i = (i + 1) & (len(grown) - 1)
		}
		grown[i] = entry
	}
	l.index = grown
}

func (l *layer) newCell(size int) (address, cell) {
	at, used := l.allocate(cellHeaderBytes + size)
	l.bytes += used
	return at, l.cell(at)
}

func (l *layer) addKey(key []byte) address {
	at, k := l.newCell(len(key))
	k.fill(key)
	l.keys++
	l.bytes += keyOverheadBytes
	l.join(familyOf(key), at)
	return at
}

// valueCell gives a cell for the key's next value: that of its last, if it can.
func (l *layer) valueCell(key address, size int) cell {
	old := l.cell(key).link(latest)
	if old != nowhere && old >= l.sealed && size <= int(l.cell(old).get(room)) {
		return l.cell(old)
	}
	size += min(size/32, 16) // records grow a little as their numbers do
	at, v := l.newCell(size)
	v.set(previous, uint32(old))
	v.set(room, uint32(size))
	if key < l.sealed {
		l.cell(key).sharedLatest().Store(uint32(at))
	} else {
		l.cell(key).set(latest, uint32(at))
	}
	return v
}

// moment is a layer as it was at some time, or as it is.
type moment struct {
	*layer
	end     address
	lastGap int
}

func (l *layer) live() moment { return moment{l, math.MaxUint32, math.MaxInt} }

func (m moment) isLive() bool { return m.end == math.MaxUint32 }

// seal gives the layer as it is now, for good, in constant time.
func (l *layer) seal() moment {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sealed = l.end()
	return moment{l, l.sealed, l.gaps.count}
}

// get gives a nil value for a deletion.
func (m moment) get(key []byte) (value []byte, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if place, _ := m.find(key); place.key != nowhere {
		return m.valueOf(place.key)
	}
	return nil, false
}

func (m moment) valueOf(key address) (value []byte, ok bool) {
	at := m.cell(key).link(latest)
	for at != nowhere && at >= m.end {
		at = m.cell(at).link(previous)
	}
	if at == nowhere {
		return nil, false
	}
	return m.cell(at).bytes(), true
}
