package server

import (
	"sync/atomic"
	"time"
)

const (
	// A heap under minHugeBytes fits the TLB well enough, and would grow by a large share if rounded up to huge pages.
	minHugeBytes = 32 << 20
	// While the kernel fills a huge page, any first touch of the heap waits. With no rest between pages, a turn would wait for one at each touch.
	restPerHugePage = 20
)

// hugePages moves the heap to huge pages, in the background.
type hugePages struct {
	bytes           atomic.Int64 // no more than this is known to be in them
	allowed, atWork atomic.Bool
}

// follow is told the heap's size at each look. A pass copies the heap, so that must have grown.
func (h *hugePages) follow(heap int64, allowed bool) {
	if h.allowed.Store(allowed); h.atWork.Load() {
		return
	}
	done := min(h.bytes.Load(), heap)
	if h.bytes.Store(done); !allowed || heap <= max(minHugeBytes, done+done/8) {
		return
	}
	h.atWork.Store(true)
	go func() {
		defer h.atWork.Store(false)
		if useHugePages(h.rest); h.allowed.Load() {
			h.bytes.Store(heap)
		}
	}()
}

func (h *hugePages) rest(worked time.Duration) (goOn bool) {
	time.Sleep(restPerHugePage * worked)
	return h.allowed.Load()
}
