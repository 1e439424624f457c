package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// read takes a small block that the system has cached by a raw call, since an ordinary one wakes the runtime's monitor thread.
// A read that must wait for the disk is ordinary, so that other goroutines get its processor.
func (t tableFile) read(block []byte, offset int64) (int, error) {
	if len(block) <= largeBlockBytes {
		data := unix.Iovec{Base: unsafe.SliceData(block)}
		data.SetLen(len(block))
		n, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, t.Fd(), uintptr(unsafe.Pointer(&data)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		if int(n) == len(block) {
			return len(block), nil
		}
	}
	return t.File.ReadAt(block, offset)
}
