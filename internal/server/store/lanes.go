package store

import (
	"bytes"

	"tagalong/internal/env"
)

// A Lane is one lane's way to a Store, with a cache of its own. So a read of a warm group takes no lock.
// Between Fork and Join lanes may be used at once. They then gather their writes, and take turns at the layers, the log and Pebble.
type Lane struct {
	*Store
	cache  cache
	putOff changes
}

// putOffBytes is a dozen calls' writes, which keep other lanes waiting for a few microseconds.
const putOffBytes = 4 << 10

// Lanes divides the cache among so many. Only they may then use the slots and the lists of work.
func (s *Store) Lanes(n int) (lanes []*Lane) {
	for range n {
		l := &Lane{Store: s}
		l.cache, lanes = newCache(belowLane{l}, s.cache.budget/n), append(lanes, l)
	}
	s.cache = newCache(current{s}, 0)
	return lanes
}

// Fork comes before lanes are used at once, and Join after each has been flushed.
func (s *Store) Fork() { s.forked = true }

// Join ends a Fork.
func (s *Store) Join() { s.forked = false }

// Flush ends a lane's part in a fork.
func (l *Lane) Flush() {
	if len(l.putOff) > 0 {
		l.lock()
		l.mu.Unlock()
	}
}

// lock also makes the writes that have been put off.
func (l *Lane) lock() {
	l.mu.Lock()
	_ = l.putOff.each(func(op op, key, value []byte) { l.record(op, key, value) }) // they were never on a disk
	if l.putOff = l.putOff[:0]; cap(l.putOff) > keptBufferBytes {
		l.putOff = nil
	}
}

// Get is that of Store.
func (l *Lane) Get(key []byte) ([]byte, bool) { return l.cache.Get(key) }

// Scan is that of Store.
func (l *Lane) Scan(from, to []byte, visit func(key, value []byte) bool) {
	l.cache.Scan(from, to, visit)
}

// Set is that of Store.
func (l *Lane) Set(key, value []byte) { l.change(opSet, key, value) }

// Delete is that of Store.
func (l *Lane) Delete(key []byte) { l.change(opDelete, key, nil) }

// DeleteRange is that of Store.
func (l *Lane) DeleteRange(from, to []byte) {
	if from = afterMark(from); string(from) < string(to) {
		l.change(opDeleteRange, from, to)
	}
}

func (l *Lane) change(op op, key, value []byte) {
	if !l.forked {
		l.cache.apply(op, key, l.record(op, key, value))
		return
	}
	l.putOff = l.putOff.add(op, key, value)
	if l.cache.apply(op, key, l.putOff[len(l.putOff)-len(value):]); len(l.putOff) >= putOffBytes {
		l.Flush()
	}
}

// Snapshot is that of Store. It may lack what other lanes have written in this fork.
func (l *Lane) Snapshot() env.Snapshot {
	l.lock()
	defer l.mu.Unlock()
	return l.Store.Snapshot()
}

// belowLane reads a store below a lane's cache.
type belowLane struct{ *Lane }

func (l belowLane) Get(key []byte) ([]byte, bool) {
	if !l.forked {
		return l.upToDate().Get(key)
	}
	l.lock()
	defer l.mu.Unlock()
	value, ok := l.upToDate().Get(key)
	return bytes.Clone(value), ok // the next lane's read may reuse it
}

func (l belowLane) Scan(from, to []byte, visit func(key, value []byte) bool) {
	l.lock()
	defer l.mu.Unlock()
	l.upToDate().Scan(from, to, visit)
}
