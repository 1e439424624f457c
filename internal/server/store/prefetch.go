package store

import (
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/env"
)

const (
	// A seek that takes deviceWait has waited for the device, or for a core. Only the first happens to a large share of them.
	deviceWait             = 500 * time.Microsecond
	seeksJudged, slowSeeks = 64, 8
	// prefetchers is how many reads may wait for the device at once.
	prefetchers = 8
)

// seeks judges whether Pebble's reads wait for the device. The store and its prefetches share one.
type seeks struct {
	all, waited atomic.Int32
	slow        atomic.Bool
}

// note follows a seek. A snapshot has no seeks, since its scans say nothing of what calls wait for.
func (s *seeks) note(began time.Time) {
	if s == nil {
		return
	}
	if time.Since(began) >= deviceWait && s.waited.Add(1) >= slowSeeks {
		s.slow.Store(true)
	}
	if s.all.Add(1)%seeksJudged == 0 {
		s.slow.Store(s.waited.Swap(0) >= slowSeeks)
	}
}

type prefetches struct {
	running sync.WaitGroup
	places  chan struct{}
}

var _ env.Prefetcher = (*Store)(nil)

// Slow reports whether reads have lately waited for the device.
func (s *Store) Slow() bool { return s.seeks.slow.Load() }

// Seeks counts the reads that have reached Pebble. It wraps round.
func (s *Store) Seeks() int32 { return s.seeks.all.Load() }

// Prefetch has read bring its keys into Pebble's cache and the system's. It sees Pebble alone, since the layers are in memory already.
func (s *Store) Prefetch(read func(env.Reader), done func()) {
	s.prefetches.running.Add(1)
	go func() {
		s.prefetches.places <- struct{}{}
		stored := s.newView()
		stored.seeks = s.seeks
		read(&stored)
		stored.closeIter()
		<-s.prefetches.places
		s.prefetches.running.Done()
		s.post(done)
	}()
}
