package server

import (
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// inHeap shows where the heap is, as it is made while the program runs.
var inHeap = slices.Repeat([]byte{0}, 64)

// useHugePages asks the kernel to back the code, and the heap as it is now, with huge pages, which changes nothing in them.
// A call touches memory all over both, and with small pages most first touches also miss the TLB.
// It is only advice: a kernel before 6.1, or one that is short of memory, refuses. goOn is asked after each page.
func useHugePages(goOn func(took time.Duration) bool) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	heap := uintptr(unsafe.Pointer(unsafe.SliceData(inHeap)))
	code, _, _, _ := runtime.Caller(0)
	for _, m := range mappings {
		if m.StartAddr <= heap && heap < m.EndAddr || m.StartAddr <= code && code < m.EndAddr {
			for page := (m.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); page+hugePageBytes <= m.EndAddr; page += hugePageBytes {
				began := time.Now()
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePageBytes, unix.MADV_COLLAPSE)
				if !goOn(time.Since(began)) {
					return
				}
			}
		}
	}
}
