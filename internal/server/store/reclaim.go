package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Pebble compacts as writes push it to, so what a quiet node deletes would keep its room for good.
// The store counts what has been deleted, and rewrites its tables once that may be an eighth of them.
const (
	freedShare      = 8
	leastFreedBytes = 64 << 10
	// dropsWait is how long a layer that has dropped slots may last, at a node that is neither busy nor quiet.
	dropsWait = 2 * time.Minute
)

// reclaimer runs one compaction of the whole store at a time.
type reclaimer struct {
	freed   atomic.Uint64 // by the layers that Pebble has been given since the last compaction began
	weighed chan struct{} // closed once Pebble has estimated what the tombstones of earlier runs hide
	running atomic.Bool
	ended   sync.WaitGroup
	open    context.Context
	close   context.CancelFunc
}

// freedBy is about what a key's deletion frees.
func freedBy(key []byte) uint64 {
	const withValueAndTombstone = 3
	return uint64(withValueAndTombstone * len(key))
}

// mayFreeMuch reports whether the newest layer is worth retiring for its deletions, once the node is quiet.
func (s *Store) mayFreeMuch() bool {
	return s.layers[0].gapped.Load() || s.erased >= leastFreedBytes
}

func (s *Store) dropsHaveWaited() bool {
	return s.layers[0].gapped.Load() && time.Since(s.layerBorn) > dropsWait
}

// countErased is for a quiet node. A busy one deletes request records all the time, and its ordinary compactions keep up.
func (s *Store) countErased() {
	s.layers[0].freed += s.erased
	s.erased = 0
}

func (e *engine) worthCompacting() bool {
	freed := e.reclaimer.freed.Load()
	return freed >= leastFreedBytes && freed >= uint64(e.db.Metrics().Total().TablesSize)/freedShare
}

// startReclaiming first counts what earlier runs have deleted, and not compacted.
func (e *engine) startReclaiming() {
	r := &e.reclaimer
	r.open, r.close = context.WithCancel(context.Background())
	r.ended.Go(func() {
		select {
		case <-r.weighed:
			garbage := e.db.Metrics().Table.Garbage
			e.reclaim(garbage.PointDeletionsBytesEstimate + garbage.RangeDeletionsBytesEstimate)
		case <-r.open.Done():
		}
	})
}

// reclaim follows a layer that Pebble has been given, and not sooner, or a compaction could take its count without its deletions. The compaction is paced, and goes in parts, which give way to ordinary ones.
func (e *engine) reclaim(freed uint64) {
	r := &e.reclaimer
	r.freed.Add(freed)
	if r.open.Err() != nil || !e.worthCompacting() || !r.running.CompareAndSwap(false, true) {
		return
	}
	r.ended.Go(func() {
		r.freed.Store(0)
		if err := e.db.Compact(r.open, []byte{0}, []byte{0xff}, true); r.open.Err() == nil {
			e.check(err)
		}
		r.running.Store(false)
		e.reclaim(0) // for the layers that came meanwhile
	})
}

func (r *reclaimer) stop() {
	r.close()
	r.ended.Wait()
}
