package eager

import (
	"net"
	"sync"
)

// A descriptor is that of a socket outside Go's poller. An os.File would do, but each use would touch three more cold objects.
type descriptor struct {
	mu sync.RWMutex // keeps it from being closed, and its number given out again, while it is in use
	fd int          // or -1 once closed
}

func (d *descriptor) use(f func(fd uintptr)) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(d.fd))
	return nil
}

// take waits for its users, and leaves the closing to the caller. It gives -1 if another has taken it.
func (d *descriptor) take() (fd int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fd, d.fd = d.fd, -1
	return fd
}
