package memory

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A page of a private mapping of a file is copied only by a write fault. So a call that took none, and kept within the snapshot,
// wrote only pages that are known to be private. That is not so of the blank memory beyond, which the kernel may gather into huge pages.

// auditEvery is how many resets in a row may rely on that. The next checks it.
const auditEvery = 64

// faultsAreCounted probes the kernel, since an emulated one may not count them.
var faultsAreCounted = sync.OnceValue(func() bool {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), writable, blank)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(page) }()
	var probe Memory
	probe.Use(func() { page[0] = 1 })
	return !probe.faultless
})

// faultsMislead is set for good by an audit that finds a page which no fault announced.
var faultsMislead atomic.Bool

// Use makes the next Reset cheaper. All writes since the last one must be made by write, on its own goroutine.
func (m *Memory) Use(write func()) {
	m.faultless = true
	m.watchFaults()
	defer m.countFaults()
	write()
}

// Pause lets the goroutine that is within Use change its thread while it waits. It must write nothing meanwhile.
func (m *Memory) Pause(wait func()) {
	m.countFaults()
	defer m.watchFaults()
	wait()
}

func (m *Memory) watchFaults() {
	runtime.LockOSThread()
	m.faults = threadFaults()
}

func (m *Memory) countFaults() {
	m.faultless = m.faultless && threadFaults() == m.faults
	runtime.UnlockOSThread()
}

// track brings the list of private pages up to date.
func (m *Memory) track() {
	end := m.snapshot.Size()
	known := m.tracked && m.faultless && m.size == end && faultsAreCounted() && !faultsMislead.Load()
	if m.faultless = false; known && m.unaudited < auditEvery {
		m.unaudited++
		return
	}
	before := m.privateBelow(end)
	if m.tracked, m.unaudited = m.findPrivate(), 0; known && m.privateBelow(end) > before {
		faultsMislead.Store(true)
	}
}

func (m *Memory) privateBelow(end int) (bytes int) {
	for _, s := range m.private {
		bytes += min(s.to, end) - min(s.from, end)
	}
	return bytes
}
