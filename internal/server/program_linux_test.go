package server

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// mapFile writes its file at once, which Linux then caches in the largest pieces that it can.
func mapFile(t *testing.T, size, access int) (path string, mapped []byte) {
	path = filepath.Join(t.TempDir(), "a program")
	if err := os.WriteFile(path, bytes.Repeat([]byte{1}, size), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if mapped, err = unix.Mmap(int(file.Fd()), 0, size, access, unix.MAP_PRIVATE); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapped) })
	return path, mapped
}

func residentKiBOf(path string) (sum int) {
	smaps, _ := os.ReadFile("/proc/self/smaps")
	for _, rest := range strings.Split(string(smaps), path)[1:] {
		_, rest, _ = strings.Cut(rest, "Rss:")
		kib, _ := strconv.Atoi(strings.Fields(rest)[0])
		sum += kib
	}
	return sum
}

func TestOnlyThePartsOfAProgramThatAreInUseStayResident(t *testing.T) {
	const mebibytes = 16
	path, program := mapFile(t, mebibytes<<20, unix.PROT_READ)
	read := bytes.Count(program, []byte{1})
	mapSparingly(path)
	for i := range mebibytes {
		read += int(program[i<<20])
	}
	if kib := residentKiBOf(path); read != len(program)+mebibytes || kib == 0 || kib > mebibytes*64 {
		t.Errorf("%d bytes were read, and %d KiB are resident", read, kib)
	}
}

func TestWhatTheLoaderHasWrittenInAProgramStays(t *testing.T) {
	path, program := mapFile(t, 1<<20, unix.PROT_READ|unix.PROT_WRITE)
	program[0] = 2
	if err := unix.Mprotect(program, unix.PROT_READ); err != nil {
		t.Fatal(err)
	}
	if mapSparingly(path); program[0] != 2 {
		t.Error("it is as in the file again")
	}
}
