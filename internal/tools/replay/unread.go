package replay

import (
	"slices"
	"sync"
	"time"
)

// unawaitedPerBeat take about a core.
const unawaitedPerBeat = 48

// unread is the sockets with news that no call waits for. An outage brings some to every phone at once,
// and Go would run all their readers ahead of the lanes. A phone that hears late can only do worse for it.
type unread struct {
	mu      sync.Mutex
	sockets []unreadSocket // oldest first
}

type unreadSocket struct {
	*socket
	since time.Time
}

func (u *unread) add(s *socket, since time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sockets = append(u.sockets, unreadSocket{s, since})
}

// wakeSome has the oldest read, and any whose phone has since made a call.
func (u *unread) wakeSome() {
	u.mu.Lock()
	defer u.mu.Unlock()
	left := unawaitedPerBeat
	u.sockets = slices.DeleteFunc(u.sockets, func(s unreadSocket) bool {
		if left--; left < 0 && !s.awaited() {
			return false
		}
		s.wake(s.since)
		return true
	})
}
