package crew

import (
	"sync"
	"sync/atomic"
)

// keptItems is the most that a Line keeps room for.
const keptItems = 64 << 10

// A Line is items that a loop has handed over, and that must keep their order. One task at a time serves them.
type Line[T any] struct {
	length atomic.Int64

	mu             sync.Mutex
	waiting, spare []T
	taken          bool
}

// Len counts the items that wait or are being served. While there are any, later ones must join them.
func (l *Line[T]) Len() int { return int(l.length.Load()) }

// Join copies items to the end of the line, and reports whether the caller must add a task that will Serve it.
func (l *Line[T]) Join(items []T) (first bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.length.Add(int64(len(items)))
	l.waiting = append(l.waiting, items...)
	first, l.taken = !l.taken, true
	return first
}

// Serve returns once no item waits.
func (l *Line[T]) Serve(serve func([]T)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 {
		items := l.waiting
		l.waiting, l.spare = l.spare, nil
		l.mu.Unlock()
		serve(items)
		clear(items)
		l.mu.Lock()
		if l.length.Add(-int64(len(items))); cap(items) <= keptItems {
			l.spare = items[:0]
		}
	}
	l.taken = false
}
