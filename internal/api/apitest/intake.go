package apitest

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tagalong/internal/service"
)

// An intake stands in for a real node's loop.
type intake struct {
	stopped atomic.Bool
	due     atomic.Bool // a flush waits for its turn
	mu      sync.Mutex
	queued  []func(service.Node)
}

// Bind implements api.Host.
func (n *Node) Bind(f func(service.Node)) (queue func()) {
	return func() {
		n.intake.mu.Lock()
		defer n.intake.mu.Unlock()
		n.intake.queued = append(n.intake.queued, f)
	}
}

// Flush implements api.Host. Flushes share a turn, as at a real loop, or they could queue faster than turns end.
func (n *Node) Flush() {
	if n.intake.due.Swap(true) {
		return
	}
	n.Do(func(node service.Node) {
		n.intake.due.Store(false)
		n.intake.mu.Lock()
		queued := n.intake.queued
		n.intake.queued = nil
		n.intake.mu.Unlock()
		for _, f := range queued {
			f(node)
		}
	})
}

// Wake implements api.Host.
func (n *Node) Wake() { go n.Flush() }

// WatchClients implements api.Host.
func (n *Node) WatchClients(fd int, ready func()) error {
	const lookForStopMs = 50
	go func() {
		for !n.intake.stopped.Load() {
			if found, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, lookForStopMs); found > 0 {
				ready()
				n.Flush()
			}
		}
	}()
	return nil
}
