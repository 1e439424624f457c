package loop

import (
	"errors"
	"math/bits"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller shows Go's poller one descriptor for all that a loop waits for. If Go's poller finds two ready, it wakes a
// second thread, which costs as much as the event. Blocking in an epoll of our own would cost still more.
//
// A patient source is polled whenever the loop is awake anyway, and may wake it only if it means to sleep for longer
// than that source can wait.
type poller struct {
	timer    int      // a timerfd, because Go's timers round an idle process's sleep to whole milliseconds
	deferred int      // an epoll of the Deferred sources
	bell     int      // an epoll of those two, and of the tiers' epolls, of which the first few are armed
	all      int      // an epoll of every source
	file     *os.File // the bell, in Go's poller

	mu      sync.Mutex
	tiers   [tiers]tier
	sources map[int32]func() // nil once closed
	added   int32

	// Whoever runs the loop owns these.
	armed                     int // the last tier that is, or -1
	hearsTimer, hearsDeferred bool
	deferredUntil             time.Duration // a sleep that ends by then need not hear those sources
	timerAt                   time.Duration
	polledAt                  time.Duration
	events                    [128]unix.EpollEvent
}

// A tier is the sources whose timeout is within a power of two. The first is those that have none.
type tier struct {
	epoll    int
	shortest time.Duration // of its sources' timeout
}

const (
	tiers          = 5
	leastTimeout   = 300 * time.Microsecond // that is worth hiding a wake-up in
	secondTierEnds = 1400 * time.Microsecond
)

func newPoller(ring func()) (_ *poller, err error) {
	p := &poller{armed: -1, timerAt: Never, sources: map[int32]func(){}}
	made := func(fd int, failure error) int { err = errors.Join(err, failure); return fd }
	p.bell = made(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	p.all = made(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	p.deferred = made(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	err = errors.Join(err, unix.EpollCtl(p.bell, unix.EPOLL_CTL_ADD, p.deferred, &unix.EpollEvent{}))
	p.timer = made(unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC))
	for i := range p.tiers {
		p.tiers[i] = tier{made(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), Never}
		err = errors.Join(err, unix.EpollCtl(p.bell, unix.EPOLL_CTL_ADD, p.tiers[i].epoll, &unix.EpollEvent{}))
	}
	p.tiers[0].shortest = 0 // so that any sleep hears it, even of a source that is added meanwhile
	err = errors.Join(err, unix.EpollCtl(p.bell, unix.EPOLL_CTL_ADD, p.timer, &unix.EpollEvent{}), unix.SetNonblock(p.bell, true))
	if p.file = os.NewFile(uintptr(p.bell), "bell"); err != nil {
		p.close()
		return nil, os.NewSyscallError("make an epoll and a timer", err)
	}
	raw, _ := p.file.SyscallConn() // fails only for a nil file
	go func() { _ = raw.Read(func(uintptr) bool { ring(); return false }) }()
	return p, nil
}

func (p *poller) watch(fd int, timeout time.Duration, ready func()) (forget func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sources == nil {
		return nil, net.ErrClosed
	}
	own := p.deferred
	if timeout != Deferred {
		t := &p.tiers[min(1+bits.Len64(uint64(timeout/secondTierEnds)), tiers-1)]
		if timeout < leastTimeout {
			t = &p.tiers[0]
		}
		own, t.shortest = t.epoll, min(t.shortest, timeout)
	}
	p.added++
	id := p.added
	for _, epoll := range [...]int{own, p.all} {
		if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP, Fd: id}); err != nil {
			return nil, os.NewSyscallError("epoll_ctl", err)
		}
	}
	p.sources[id] = ready
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.sources, id)
	}, nil
}

// poll tells the sources that are readable, and reports whether some may still be: Go's poller announces only changes.
// Here and below, system calls are raw, as an ordinary one would wake the runtime's monitor thread.
func (p *poller) poll(now time.Duration) (more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sources == nil {
		return false
	}
	p.polledAt = now
	n := p.ready(p.all)
	for _, event := range p.events[:n] {
		if ready := p.sources[event.Fd]; ready != nil {
			more = more || event.Events&unix.EPOLLRDHUP != 0 // the end comes after the data
			p.mu.Unlock()
			ready()
			p.mu.Lock()
		}
	}
	return more || n == len(p.events)
}

func (p *poller) ready(epoll int) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	return max(int(n), 0)
}

// sleep sets the timer, and arms the tiers on which something that came since the last poll could wait too long.
// It reports false if that has happened already, and the loop must poll.
func (p *poller) sleep(until time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sources == nil {
		return true
	}
	if until != p.timerAt || until < p.polledAt+maxDrift { // it may have rung already
		var spec unix.ItimerSpec
		if p.timerAt = until; until != Never {
			spec.Value = unix.NsecToTimespec(int64(until))
		}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
	needed := tiers - 1
	for needed >= 0 && (p.tiers[needed].shortest == Never || p.tiers[needed].shortest >= until-p.polledAt) {
		needed--
	}
	deferred := until > p.deferredUntil
	widened := !p.hearsTimer || deferred && !p.hearsDeferred || needed > p.armed
	p.arm(needed, true, deferred)
	// Arming what is readable doesn't ring if the kernel still lists it as ready from an earlier time.
	return !widened || p.ready(p.bell) == 0
}

// mute holds until the next sleep. A busy loop polls, and each ring would wake a thread in Go's poller for nothing.
func (p *poller) mute() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sources != nil {
		p.arm(-1, false, false)
	}
}

func (p *poller) arm(tier int, timer, deferred bool) {
	if timer != p.hearsTimer {
		p.listen(p.timer, timer)
	}
	if deferred != p.hearsDeferred {
		p.listen(p.deferred, deferred)
	}
	for i := min(tier, p.armed) + 1; i <= max(tier, p.armed); i++ {
		p.listen(p.tiers[i].epoll, i <= tier)
	}
	p.armed, p.hearsTimer, p.hearsDeferred = tier, timer, deferred
}

func (p *poller) listen(fd int, on bool) {
	if p.events[0] = (unix.EpollEvent{}); on {
		p.events[0].Events = unix.EPOLLIN
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.bell), unix.EPOLL_CTL_MOD, uintptr(fd), uintptr(unsafe.Pointer(&p.events)), 0, 0)
}

// close waits for the goroutine that rings.
func (p *poller) close() {
	p.mu.Lock()
	p.sources = nil
	p.mu.Unlock()
	_ = p.file.Close()
	_ = unix.Close(p.timer)
	_ = unix.Close(p.deferred)
	_ = unix.Close(p.all)
	for _, t := range p.tiers {
		_ = unix.Close(t.epoll)
	}
}
