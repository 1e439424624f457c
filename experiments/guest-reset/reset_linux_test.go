// Package guestreset holds the ways to restore a guest's memory that lost; see journal/decisions/functions/guest-reset.md.
// Run `go test -bench .`. Each round writes 16 pages of a 4.5 MiB private mapping, and restores them.
package guestreset

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"unsafe"
)

const size = 4608 << 10

var page = os.Getpagesize()

type guest struct {
	file             *os.File
	snapshot, memory []byte
}

func BenchmarkFullCopy(b *testing.B) {
	run(b, func(g guest) { copy(g.memory, g.snapshot) })
}

func BenchmarkRemap(b *testing.B) {
	run(b, func(g guest) {
		_, _, errno := syscall.Syscall6(syscall.SYS_MMAP, uintptr(unsafe.Pointer(&g.memory[0])), size,
			syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_FIXED, g.file.Fd(), 0)
		if errno != 0 {
			b.Fatal(errno)
		}
	})
}

func BenchmarkPagemapEveryTime(b *testing.B) {
	const present, swapped, fileBacked = 1 << 63, 1 << 62, 1 << 61
	pagemap, entries := must(os.Open("/proc/self/pagemap")), make([]byte, 8*size/page)
	run(b, func(g guest) {
		must(pagemap.ReadAt(entries, int64(uintptr(unsafe.Pointer(&g.memory[0])))/int64(page)*8))
		for i := range size / page {
			if entry := binary.NativeEndian.Uint64(entries[8*i:]); entry&(present|swapped) != 0 && entry&fileBacked == 0 {
				copy(g.memory[i*page:][:page], g.snapshot[i*page:])
			}
		}
	})
}

func run(b *testing.B, reset func(guest)) {
	g := guest{file: must(os.Create(filepath.Join(b.TempDir(), "snapshot"))), snapshot: bytes.Repeat([]byte{1}, size)}
	must(g.file.Write(g.snapshot))
	g.memory = must(syscall.Mmap(int(g.file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE))
	for b.Loop() {
		for i := range 16 {
			g.memory[i*size/16]++
		}
		reset(g)
	}
	if !bytes.Equal(g.memory, g.snapshot) {
		b.Fatal("the reset left a trace")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
