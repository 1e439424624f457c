package store

import (
	"slices"

	"tagalong/internal/env"
)

// A Lane is one lane's way to a Store, with a cache of its own. It is used on the Store's goroutine, or else is detached for one turn.
//
// A detached lane's writes go straight into the newest layer, but into the log only when it is attached again, and so whole.
// No layer retires meanwhile, or Pebble would have a part of a turn.
type Lane struct {
	store *Store
	cache cache
	via   *access // the store's, or own
	own   access
	stale bool // own's view
}

var _ env.Prefetcher = (*Lane)(nil)

// Lanes divides the cache among so many. Only they may then use the slots and the lists of work.
func (s *Store) Lanes(n int) []*Lane {
	for range n {
		l := &Lane{store: s, via: &s.access, own: access{view: view{engine: s.engine, ceilings: ceilings{}, seeks: s.seeks}}}
		l.cache, s.lanes = newCache(current{&l.via}, s.cache.budget/n), append(s.lanes, l)
	}
	s.cache.budget = 0
	s.cache.evict()
	return s.lanes
}

// Detach lets one other goroutine use the lane. It must read only its own keys, and those that nobody writes meanwhile, though a scan may pass others.
func (l *Lane) Detach() {
	l.store.flush()
	l.via, l.own.layers = &l.own, l.store.layers
}

// Flush may end a detached turn, to do on its goroutine what Attach would have to.
func (l *Lane) Flush() {
	if l.own.flush(); l.own.iter != nil {
		l.own.refresh()
	}
}

// Attach follows the turn, on the Store's goroutine, and adds its writes to the log's next record.
func (l *Lane) Attach() {
	s, own := l.store, &l.own
	own.flush()
	s.unlogged, s.written, s.erased = append(s.unlogged, own.unlogged...), s.written+own.written, s.erased+own.erased
	own.unlogged, own.written, own.erased, own.layers = own.unlogged.emptied(), 0, 0, nil
	if l.via = &s.access; l.stale {
		l.dropView()
	}
}

func (l *Lane) detached() bool { return l.via == &l.own }

// dropView waits for the end of a detached turn. The iterator suits only the layers that it was made beside, and keeps Pebble's old tables.
func (l *Lane) dropView() {
	if l.stale = l.detached(); !l.stale && l.own.iter != nil {
		l.own.closeIter()
		l.own.iter = nil
		clear(l.own.ceilings)
	}
}

func (s *Store) dropLanesViews() {
	for _, l := range s.lanes {
		l.dropView()
	}
}

// NeedsLanes reports whether a layer is due to retire, for which the next EndTurn must find no lane detached.
func (s *Store) NeedsLanes() bool {
	due, _ := s.retirementDue()
	return due && !s.writing || s.Swamped()
}

func (s *Store) hasLanes() bool { return !slices.ContainsFunc(s.lanes, (*Lane).detached) }

// Get is that of Store.
func (l *Lane) Get(key []byte) ([]byte, bool) { return l.cache.Get(key) }

// Scan is that of Store.
func (l *Lane) Scan(from, to []byte, visit func(key, value []byte) bool) {
	l.cache.Scan(from, to, visit)
}

// Set is that of Store.
func (l *Lane) Set(key, value []byte) { l.via.change(&l.cache, opSet, key, value) }

// Delete is that of Store.
func (l *Lane) Delete(key []byte) { l.via.change(&l.cache, opDelete, key, nil) }

// DeleteRange is that of Store.
func (l *Lane) DeleteRange(from, to []byte) { l.via.deleteRange(&l.cache, from, to) }

// Snapshot is that of Store. It may have any part of other lanes' detached turns.
func (l *Lane) Snapshot() env.Snapshot { return l.store.freeze(l.via) }

// Sync is that of Store, and not for a detached lane.
func (l *Lane) Sync(done func()) { l.store.Sync(done) }

// Slow is that of Store.
func (l *Lane) Slow() bool { return l.store.Slow() }

// Prefetch is that of Store.
func (l *Lane) Prefetch(read func(env.Reader), done func()) { l.store.Prefetch(read, done) }
