package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Pebble compacts as writes push it to, so what a quiet node deletes would keep its room for good.
// The store counts what has been deleted, and rewrites its tables once that may be half of them.
const (
	leastFreedBytes = 256 << 10
	// dropsWait is how long a layer that has dropped slots may last, at a node that is neither busy nor quiet.
	dropsWait = 2 * time.Minute
)

// reclaimer runs one compaction of the whole store at a time.
type reclaimer struct {
	erased  int           // bytes of the keys that were deleted singly since the node was last quiet
	freed   atomic.Uint64 // bytes, since the last compaction began
	running atomic.Bool
	ended   sync.WaitGroup
	open    context.Context
	close   context.CancelFunc
}

// mayFreeMuch reports whether the newest layer is worth retiring for its deletions, once the node is quiet.
func (s *Store) mayFreeMuch() bool {
	return s.layers[0].gaps.count > 0 || s.reclaimer.erased >= leastFreedBytes
}

func (s *Store) dropsHaveWaited() bool {
	return s.layers[0].gaps.count > 0 && time.Since(s.layerBorn) > dropsWait
}

// countErased is for a quiet node. A busy one deletes request records all the time, and its ordinary compactions keep up.
func (r *reclaimer) countErased() {
	const withValueAndTombstone = 3
	r.freed.Add(uint64(withValueAndTombstone * r.erased))
	r.erased = 0
}

func (e *engine) worthCompacting() bool {
	freed := e.reclaimer.freed.Load()
	return freed >= leastFreedBytes && freed >= uint64(e.db.Metrics().Total().TablesSize)/2
}

// reclaim follows each layer that Pebble is given. The compaction is paced, and goes in parts, which give way to ordinary ones.
func (e *engine) reclaim() {
	r := &e.reclaimer
	if !e.worthCompacting() || !r.running.CompareAndSwap(false, true) {
		return
	}
	r.ended.Go(func() {
		defer r.running.Store(false)
		for r.open.Err() == nil && e.worthCompacting() {
			r.freed.Store(0)
			if err := e.db.Compact(r.open, []byte{0}, []byte{0xff}, true); r.open.Err() == nil {
				e.check(err)
			}
		}
	})
}

func (r *reclaimer) stop() {
	r.close()
	r.ended.Wait()
}
