// Package store is the env.Disk that lost: every sync is a commit to the log of Pebble.
package store

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tagalong/internal/env"
)

// maxBatchBytes is how much unsynced writing may gather before it goes to Pebble anyway.
const maxBatchBytes = 256 << 10

// Store is an env.Disk. The writes of whole turns gather in a batch, which Pebble commits atomically at the next Sync.
type Store struct {
	*engine
	post   func(func())
	batch  *pebble.Batch
	value  io.Closer // of the last Get
	onSync func()
	syncs  chan syncRequest
	closed chan struct{}
	open   sync.Map // of snapshots
}

type syncRequest struct {
	batch *pebble.Batch
	done  func()
}

// Open opens the store in opts.Dir, or makes an empty one. See ErrDamaged.
func Open(opts Options) (*Store, error) {
	e, err := openEngine(opts)
	if err != nil {
		return nil, err
	}
	s := &Store{engine: e, post: opts.Post, batch: e.db.NewIndexedBatch(), syncs: make(chan syncRequest, 1), closed: make(chan struct{})}
	go s.awaitSyncs()
	return s, nil
}

// Get reads one key.
func (s *Store) Get(key []byte) ([]byte, bool) {
	last := s.value
	value, closer, err := s.batch.Get(key)
	s.value = closer
	if last != nil {
		s.check(last.Close())
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	s.check(err)
	return value, true
}

func (s *Store) release() {
	if s.value != nil {
		s.check(s.value.Close())
		s.value = nil
	}
}

// Scan visits from <= key < to in order.
func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) {
	iter, err := s.batch.NewIter(nil)
	s.check(err)
	s.scan(iter, from, to, visit)
	s.check(iter.Close())
}

// Set writes one key.
func (s *Store) Set(key, value []byte) { s.check(s.batch.Set(key, value, nil)) }

// Delete removes one key.
func (s *Store) Delete(key []byte) { s.check(s.batch.Delete(key, nil)) }

// DeleteRange removes from <= key < to.
func (s *Store) DeleteRange(from, to []byte) {
	if bytes.Compare(from, to) < 0 {
		s.check(s.batch.DeleteRange(from, to, nil))
	}
}

// Sync has done called once all writes up to the end of this turn are durable.
func (s *Store) Sync(done func()) { s.onSync = done }

// EndTurn starts the sync that the turn asked for.
func (s *Store) EndTurn() {
	s.release()
	switch {
	case s.onSync != nil:
		s.check(s.batch.LogData(nil, nil)) // Pebble doesn't sync for an empty batch
		s.check(s.db.ApplyNoSyncWait(s.batch, pebble.Sync))
		s.syncs <- syncRequest{s.batch, s.onSync}
		s.onSync = nil
	case s.batch.Len() > maxBatchBytes:
		s.check(s.batch.Commit(pebble.NoSync))
		s.check(s.batch.Close())
	default:
		return
	}
	s.batch = s.db.NewIndexedBatch()
}

func (s *Store) awaitSyncs() {
	defer close(s.closed)
	for request := range s.syncs {
		s.check(request.batch.SyncWait())
		s.check(request.batch.Close())
		s.post(request.done)
	}
}

// Close makes all writes durable, and closes open snapshots. Nothing may be using the store, or use it later.
func (s *Store) Close() error {
	s.release()
	close(s.syncs)
	<-s.closed
	for open := range s.open.Range {
		open.(*snapshot).Close()
	}
	return errors.Join(s.batch.Commit(pebble.Sync), s.batch.Close(), s.close())
}

// Snapshot freezes the store as it is, in mid-turn.
func (s *Store) Snapshot() env.Snapshot {
	batch := s.db.NewIndexedBatch()
	s.check(batch.Apply(s.batch, nil))
	iter, err := batch.NewIter(nil)
	s.check(err)
	frozen := &snapshot{s.engine, batch, iter, &s.open}
	s.open.Store(frozen, nil)
	return frozen
}

// snapshot is an iterator, which Pebble freezes, over a copy of the writes that Pebble hasn't been given yet.
type snapshot struct {
	*engine
	batch *pebble.Batch
	iter  *pebble.Iterator
	open  *sync.Map
}

func (s *snapshot) Get(key []byte) ([]byte, bool) {
	s.iter.SetBounds(nil, nil)
	if !s.iter.SeekPrefixGE(key) {
		s.check(s.iter.Error())
		return nil, false
	}
	value, err := s.iter.ValueAndErr()
	s.check(err)
	return value, true
}

func (s *snapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.scan(s.iter, from, to, visit)
}

func (*snapshot) Crowded() bool { return false }

func (s *snapshot) Close() {
	if _, open := s.open.LoadAndDelete(s); open {
		s.check(errors.Join(s.iter.Close(), s.batch.Close()))
	}
}
