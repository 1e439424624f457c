//go:build !wazero

package amd64

import (
	"math/rand/v2"
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// resume runs a guest until it leaves.
func resume(base unsafe.Pointer)

func routines() (leave, finish, onFault, copy, fill uintptr)

var (
	// guestMark is in xmm15 while a guest runs, where Go keeps zero. No guest can read or write that register.
	guestMark = rand.Uint64() | 1 //nolint:unused // the assembly reads it
	goHandler uintptr             //nolint:unused // likewise
)

// Available reports whether this machine can run the code. The first call puts a handler of faults in front of Go's.
var Available = sync.OnceValue(func() bool {
	if x := cpu.X86; !x.HasSSE41 || !x.HasPOPCNT || !x.HasBMI1 || !x.HasBMI2 { // all that have these have LZCNT
		return false
	}
	var action struct{ handler, flags, restorer, mask uintptr }
	exchange := func(set, get unsafe.Pointer) bool {
		_, _, err := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), uintptr(set), uintptr(get), unsafe.Sizeof(action.mask), 0, 0)
		return err == 0
	}
	if !exchange(nil, unsafe.Pointer(&action)) {
		return false
	}
	goHandler = action.handler
	_, _, action.handler, _, _ = routines()
	return exchange(unsafe.Pointer(&action), nil)
})

// keepPagesSmall stops the first word of a stack or a memory from taking 2 MiB.
func keepPagesSmall(space []byte) { _ = unix.Madvise(space, unix.MADV_NOHUGEPAGE) }
