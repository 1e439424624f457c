package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A virtual machine that is restored with its memory seems only to have paused, and its node would vote as if it had forgotten nothing.
// Some hypervisors count such restores in a page that Linux offers as a device. The watermark holds only while that count stands,
// and a node that finds it changed starts again before it says anything more.

// These are from the kernel's struct vmclock_abi, which is little-endian.
const (
	vmclockMagic         = 0x4b4c4356
	vmclockFlagsAt       = 24
	vmclockHasGeneration = 1 << 8
	vmclockGenerationAt  = 104
)

// machineGeneration is the count as a life found it. It is zero, and never changes, on a machine that has none.
type machineGeneration struct {
	found   uint64
	counter *atomic.Uint64 // in the device's page
}

func (l *life) openGeneration() error {
	device, err := os.Open(l.cfg.vmclock)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = device.Close() }()
	head := make([]byte, vmclockGenerationAt+8)
	if n, _ := device.Read(head); n < len(head) || binary.LittleEndian.Uint32(head) != vmclockMagic || binary.LittleEndian.Uint64(head[vmclockFlagsAt:])&vmclockHasGeneration == 0 {
		return nil
	}
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	runtime.AddCleanup(l, func(page []byte) { _ = unix.Munmap(page) }, page)
	counter := (*atomic.Uint64)(unsafe.Pointer(&page[vmclockGenerationAt]))
	l.generation = machineGeneration{counter.Load(), counter}
	return nil
}

func (g *machineGeneration) changed() bool { return g.counter != nil && g.counter.Load() != g.found }
