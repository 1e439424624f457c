package transport

import (
	"context"
	"errors"
	"iter"
	"math/bits"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

// delayLine reads the connections that have an injected delay, so that a frame costs one wake-up, as on a real network,
// rather than one when it crosses the socket and another when it is due.
//
// A frame may lie in its socket unnoticed for as long as its delay. So the sockets are polled whenever the loop is awake
// anyway, and one may wake the loop only if the loop means to sleep for longer than that socket's delay.
type delayLine struct {
	loop *loop.Loop
	bell int // an epoll of the tiers' epolls, of which one at most is armed

	mu       sync.Mutex
	tiers    [tiers]tier
	armed    int // or -1
	polledAt time.Duration
	readers  map[int32]*reader // by conn.lineID; nil once closed
	added    int32
	events   [64]unix.EpollEvent
}

// A tier is the connections whose delay is within a power of two.
type tier struct {
	epoll    int           // of this tier's connections, and all the shorter ones
	shortest time.Duration // of this tier's
}

const (
	tiers         = 4
	shortestDelay = 300 * time.Microsecond // that is worth hiding a wake-up in
	firstTierEnds = 1400 * time.Microsecond
)

// reader is a connection's ordinary reading code, run as a coroutine.
type reader struct {
	resume func() (struct{}, bool)
	stop   func()
}

func newDelayLine(ctx context.Context, turns *loop.Loop) (_ *delayLine, err error) {
	d := &delayLine{loop: turns, armed: -1, readers: map[int32]*reader{}}
	if d.bell, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	for i := range d.tiers {
		epoll, failure := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		d.tiers[i] = tier{epoll, loop.Never}
		err = errors.Join(err, failure, unix.EpollCtl(d.bell, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{}))
	}
	err = errors.Join(err, unix.SetNonblock(d.bell, true))
	bell := loop.OnSignal(d.bell, turns.Repoll)
	context.AfterFunc(ctx, func() { d.close(); _ = bell.Close() })
	turns.SetPoller(d)
	return d, err
}

// takes readies a connection for add, if that would help.
func (d *delayLine) takes(c *conn) bool {
	return d != nil && c.lane == env.Prompt && c.path.sameClock && c.path.oneWay >= shortestDelay && c.socket.Detach() == nil
}

// add runs read, which returns when the connection ends, bit by bit as its data comes.
func (d *delayLine) add(c *conn, read func()) {
	r := &reader{}
	r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.socket.ReadWith(func() bool { return yield(struct{}{}) })
		read()
	})
	d.loop.Do(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.readers == nil || c.dropped {
			c.socket.Abort()
			r.stop()
			return
		}
		d.added++
		c.lineID, d.readers[d.added] = d.added, r
		own := min(bits.Len64(uint64(c.path.oneWay/firstTierEnds)), tiers-1)
		d.tiers[own].shortest = min(d.tiers[own].shortest, c.path.oneWay)
		var err error
		closed := c.socket.Control(func(fd uintptr) {
			for _, t := range d.tiers[own:] {
				err = errors.Join(err, unix.EpollCtl(t.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: c.lineID}))
			}
		})
		if d.resume(c.lineID); err != nil || closed != nil { // TLS may hold data already
			d.end(c.lineID)
		}
	})
}

// remove ends a connection's reading. Closing its socket wouldn't, as that silences it in the epolls.
func (d *delayLine) remove(c *conn) {
	if c.polled {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.end(c.lineID)
	}
}

func (d *delayLine) end(id int32) {
	if r := d.readers[id]; r != nil {
		delete(d.readers, id)
		r.stop()
	}
}

func (d *delayLine) resume(id int32) {
	if r := d.readers[id]; r != nil {
		if _, alive := r.resume(); !alive {
			d.end(id)
		}
	}
}

// Poll reads every socket that has data.
func (d *delayLine) Poll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.polledAt = loop.Now()
	for ready := len(d.events); ready == len(d.events) && d.readers != nil; {
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(d.tiers[tiers-1].epoll), uintptr(unsafe.Pointer(&d.events)), uintptr(len(d.events)), 0, 0, 0)
		ready = max(int(n), 0)
		for _, event := range d.events[:ready] {
			d.resume(event.Fd)
		}
	}
}

// Sleep arms the tiers on which a frame, sent since the last poll, could fall due before the loop wakes.
func (d *delayLine) Sleep(wakeAt time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	needed := tiers - 1
	for needed >= 0 && (d.tiers[needed].shortest == loop.Never || d.tiers[needed].shortest >= wakeAt-d.polledAt) {
		needed--
	}
	if needed != d.armed && d.readers != nil {
		d.listen(d.armed, 0)
		d.listen(needed, unix.EPOLLIN)
		d.armed = needed
	}
}

func (d *delayLine) listen(tier int, events uint32) {
	if tier >= 0 {
		d.events[0] = unix.EpollEvent{Events: events}
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(d.bell), unix.EPOLL_CTL_MOD, uintptr(d.tiers[tier].epoll), uintptr(unsafe.Pointer(&d.events)), 0, 0)
	}
}

func (d *delayLine) close() {
	d.mu.Lock()
	readers := d.readers
	d.readers = nil
	d.mu.Unlock()
	for _, r := range readers {
		r.stop()
	}
	for _, t := range d.tiers {
		_ = unix.Close(t.epoll)
	}
}
