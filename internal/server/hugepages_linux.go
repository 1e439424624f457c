package server

import (
	"runtime"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// inHeap shows where the heap is, as it is made while the program runs.
var inHeap = slices.Repeat([]byte{0}, 64)

// useHugePages asks the kernel to back the code, and the heap as it is now, with huge pages, which changes nothing in them.
// A call touches memory all over both, and with small pages most first touches also miss the TLB.
// It is only advice: a kernel before 6.1, or one that is short of memory, refuses.
func useHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	heap := uintptr(unsafe.Pointer(unsafe.SliceData(inHeap)))
	code, _, _, _ := runtime.Caller(0)
	for _, m := range mappings {
		if m.StartAddr <= heap && heap < m.EndAddr || m.StartAddr <= code && code < m.EndAddr {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
