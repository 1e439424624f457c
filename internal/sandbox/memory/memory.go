// Package memory gives guests linear memory that starts as a snapshot, and returns to it cheaply.
//
// A Memory is a private mapping of the snapshot's file, so all instances share the pages
// that they haven't written. A written page becomes private and stays so; Reset copies the snapshot over just those.
// It asks the kernel which they are, unless the call can have added none.
package memory

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	writable = unix.PROT_READ | unix.PROT_WRITE
	blank    = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
)

// Snapshot is the memory of a guest that has initialized itself.
type Snapshot struct {
	file  *os.File
	bytes []byte
}

// Map makes a snapshot of a file, which it takes over, and which nothing may change.
func Map(file *os.File) (*Snapshot, error) {
	s := &Snapshot{file: file}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		s.bytes, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("mapping a snapshot: %w", err)
	}
	_ = unix.Madvise(s.bytes, unix.MADV_RANDOM) // no reading ahead, which also makes large pages
	countAsResident(file, s.bytes)
	return s, nil
}

// countAsResident maps all of a file but its holes now. It is in memory anyway, and the node's budget goes by what is mapped.
func countAsResident(file *os.File, mapped []byte) {
	const populateRead = 22 // MADV_POPULATE_READ, which only Linux has
	for at := int64(0); ; {
		from, err := file.Seek(at, unix.SEEK_DATA)
		if err != nil {
			return
		}
		if at, err = file.Seek(from, unix.SEEK_HOLE); err != nil || unix.Madvise(mapped[from:at], populateRead) != nil {
			return
		}
	}
}

// Save fills an empty file that will be mapped. Zeros take no room on the disk. It writes small pieces, since Linux
// caches a large write in large pages, and makes all of one resident when a byte of it is touched.
func Save(file *os.File, contents io.Reader) error {
	const pieceBytes = 16 << 10
	zeros, buffer := make([]byte, pieceBytes), make([]byte, 8*pieceBytes)
	for at := int64(0); ; {
		n, err := io.ReadFull(contents, buffer)
		for piece := range slices.Chunk(buffer[:n], pieceBytes) {
			if !bytes.Equal(piece, zeros) {
				if _, err := file.WriteAt(piece, at); err != nil {
					return err
				}
			}
			at += int64(len(piece))
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return file.Truncate(at)
		} else if err != nil {
			return err
		}
	}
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
	size     int
	extent   int // nothing past it has been written
	private  []stretch
	held     int // their bytes
	tracked  bool
	entries  []byte // scratch for findPrivate

	faultless bool  // the writes since the last Reset took no page fault
	faults    int64 // of the thread that writes, when it began to
	unaudited int   // resets since the kernel was asked
}

type span struct{ from, to int }

// A stretch is some private pages. Those that are blank in the snapshot, as a free heap is, are restored without reading it.
type stretch struct {
	span
	blank bool
}

func (m *Memory) notePrivate(page span) {
	original := m.snapshot.bytes[min(page.from, m.snapshot.Size()):min(page.to, m.snapshot.Size())]
	blank := len(original) == 0 || original[0] == 0 && bytes.Equal(original[1:], original[:len(original)-1])
	m.held += page.to - page.from
	if last := len(m.private) - 1; last >= 0 && m.private[last].to == page.from && m.private[last].blank == blank {
		m.private[last].to = page.to
	} else {
		m.private = append(m.private, stretch{page, blank})
	}
}

// New reserves limit bytes, of which the first show the snapshot.
func New(snapshot *Snapshot, limit int) (*Memory, error) {
	space, err := unix.Mmap(-1, 0, max(limit, snapshot.Size()), writable, blank)
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's memory: %w", err)
	}
	keepPagesSmall(space)
	m := &Memory{snapshot: snapshot, space: space}
	if err := m.remap(); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Bytes is the part that may be written: the snapshot's, and what Grow has added.
func (m *Memory) Bytes() []byte { return m.space[:m.size:m.size] }

// Grow allows writes to the first size bytes, until the next Reset.
func (m *Memory) Grow(size int) { m.size, m.extent = max(m.size, size), max(m.extent, size) }

// Close frees the memory.
func (m *Memory) Close() { _ = unix.Munmap(m.space) }

// Held is how many private bytes the last Reset kept.
func (m *Memory) Held() int { return m.held }

// Tracked reports whether the last Reset knew which pages had been written. If not, it held them all.
func (m *Memory) Tracked() bool { return m.tracked }

// Reset undoes every write, and all growth. It keeps the written pages for the next call, unless they are more than keep bytes.
func (m *Memory) Reset(keep int) error {
	end := m.snapshot.Size()
	if m.track(); !m.tracked {
		copy(m.space, m.snapshot.bytes)
		m.held = end
		return m.retract()
	}
	if m.Held() > keep {
		return m.remap()
	}
	for _, s := range m.private {
		if s.blank {
			clear(m.space[min(s.from, m.size):min(s.to, m.size)]) // the call couldn't reach the others
		} else {
			copy(m.space[s.from:s.to], m.snapshot.bytes[s.from:])
		}
	}
	m.size = end
	return nil
}

// remap gives back the private pages.
func (m *Memory) remap() error {
	m.private, m.held = m.private[:0], 0
	if err := m.retract(); err != nil || m.snapshot.Size() == 0 {
		return err
	}
	err := m.cover(span{0, m.snapshot.Size()}, int(m.snapshot.file.Fd()), unix.MAP_PRIVATE)
	_ = unix.Madvise(m.Bytes(), unix.MADV_RANDOM)
	return err
}

// retract gives back the pages past the snapshot.
func (m *Memory) retract() error {
	grown := span{m.snapshot.Size(), m.extent}
	if m.size, m.extent = grown.from, grown.from; grown.to <= grown.from {
		return nil
	}
	defer keepPagesSmall(m.space[grown.from:grown.to])
	return m.cover(grown, -1, blank)
}

func (m *Memory) cover(s span, fd, flags int) error {
	_, err := unix.MmapPtr(fd, 0, unsafe.Pointer(&m.space[s.from]), uintptr(s.to-s.from), writable, flags|unix.MAP_FIXED)
	return os.NewSyscallError("mmap", err)
}
