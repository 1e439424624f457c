package server

import (
	"tagalong/internal/service"
)

// Bind gives a function that has f run within a later turn.
func (l *life) Bind(f func(service.Node)) (queue func()) {
	event := func() { f(l.node) }
	return func() { l.loop.Queue(event) }
}

// Flush starts a turn for what is queued.
func (l *life) Flush() { l.loop.Flush() }

// Wake starts one on another goroutine.
func (l *life) Wake() { l.loop.Wake() }

// WatchClients has the loop read clients' connections.
func (l *life) WatchClients(fd int, ready func()) error {
	_, err := l.loop.Watch(fd, 0, ready)
	return err
}
