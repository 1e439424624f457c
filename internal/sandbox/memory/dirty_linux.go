package memory

import (
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bits of an entry in /proc/self/pagemap.
const (
	present    = 1 << 63
	swapped    = 1 << 62
	fileBacked = 1 << 61
)

// pagemap is nil on kernels, such as emulated ones, that don't report private pages.
var pagemap = sync.OnceValue(func() *os.File {
	file, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		defer func() { _ = unix.Munmap(page) }()
		probe := Memory{snapshot: &Snapshot{}, space: page, extent: len(page)}
		page[0] = 1
		if probe.readPagemap(file) && len(probe.private) == 1 {
			return file
		}
	}
	_ = file.Close()
	return nil
})

// keepPagesSmall spares a guest that touches one byte a huge page, to hold and to reset. A kernel without those refuses.
func keepPagesSmall(space []byte) { _ = unix.Madvise(space, unix.MADV_NOHUGEPAGE) }

func (m *Memory) findPrivate() bool { return pagemap() != nil && m.readPagemap(pagemap()) }

func (m *Memory) readPagemap(file *os.File) bool {
	size := os.Getpagesize()
	pages := m.extent / size
	m.entries = slices.Grow(m.entries[:0], 8*pages)[:8*pages]
	offset := uintptr(unsafe.Pointer(&m.space[0])) / uintptr(size) * 8
	// The call is raw, as an ordinary one would wake the runtime's monitor thread.
	n, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, file.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(m.entries))), uintptr(len(m.entries)), offset, 0, 0)
	if int(n) != len(m.entries) {
		return false
	}
	m.private, m.held = m.private[:0], 0
	for page := range pages {
		entry := binary.NativeEndian.Uint64(m.entries[8*page:])
		if entry&(present|swapped) != 0 && entry&fileBacked == 0 {
			m.notePrivate(span{page * size, (page + 1) * size})
		}
	}
	return true
}

// threadFaults counts this thread's page faults.
func threadFaults() int64 {
	var usage unix.Rusage
	_, _, _ = unix.RawSyscall(unix.SYS_GETRUSAGE, unix.RUSAGE_THREAD, uintptr(unsafe.Pointer(&usage)), 0) // a failure fails the probe
	return usage.Minflt + usage.Majflt
}
