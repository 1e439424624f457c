// Package memory gives guests linear memory that starts as a snapshot, and returns to it cheaply.
//
// A Memory is a private mapping of the snapshot's file, so all instances in all processes share the pages
// that they haven't written. A written page becomes private and stays so; Reset copies the snapshot over just those.
package memory

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Private pages that a call didn't write are copied in vain, but giving them back costs system calls and fresh faults.
const (
	usualBytes      = 32 << 10 // what small calls write between them
	maxPrivateBytes = 2 << 20
	maxWastedBytes  = 64 << 20 // copying this much costs many times what giving back does
)

// Snapshot is the memory of a guest that has initialized itself.
type Snapshot struct {
	file  *os.File
	bytes []byte
}

// Open maps a snapshot's file.
func Open(path string) (*Snapshot, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{file: file}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		s.bytes, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return s, nil
}

// Size is the snapshot's length in bytes.
func (s *Snapshot) Size() int { return len(s.bytes) }

// Close must follow the Close of every Memory made from s.
func (s *Snapshot) Close() {
	_ = unix.Munmap(s.bytes)
	_ = s.file.Close()
}

// Memory is one instance's address space. The zero Snapshot gives a blank one.
type Memory struct {
	snapshot *Snapshot
	space    []byte
	private  []span
	stale    bool // private may lack some pages
	wasted   int
	entries  []byte // scratch for findPrivate
}

type span struct{ from, to int }

// New reserves limit bytes, of which the first show the snapshot.
func New(snapshot *Snapshot, limit int) (*Memory, error) {
	space, err := unix.Mmap(-1, 0, max(limit, snapshot.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's memory: %w", err)
	}
	m := &Memory{snapshot: snapshot, space: space}
	if err := m.remap(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Bytes is the whole space. Reset restores only the part that the snapshot covers.
func (m *Memory) Bytes() []byte { return m.space }

// Close frees the memory.
func (m *Memory) Close() { _ = unix.Munmap(m.space) }

// Use runs the only code that may write to the memory.
func (m *Memory) Use(write func()) {
	if faults(write) {
		m.stale = true
	}
}

// Reset undoes every write.
func (m *Memory) Reset() error {
	if m.stale && !m.findPrivate() {
		copy(m.space, m.snapshot.bytes)
		return nil
	}
	m.stale = false
	size := 0
	for _, s := range m.private {
		size += s.to - s.from
	}
	m.wasted += max(0, size-usualBytes)
	if size > maxPrivateBytes || m.wasted > maxWastedBytes {
		return m.remap()
	}
	for _, s := range m.private {
		copy(m.space[s.from:s.to], m.snapshot.bytes[s.from:s.to])
	}
	return nil
}

// remap gives back the private pages.
func (m *Memory) remap() error {
	m.private, m.wasted = m.private[:0], 0
	if m.snapshot.Size() == 0 {
		return nil
	}
	_, err := unix.MmapPtr(int(m.snapshot.file.Fd()), 0, unsafe.Pointer(&m.space[0]), uintptr(m.snapshot.Size()),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_FIXED)
	return os.NewSyscallError("mmap", err)
}
