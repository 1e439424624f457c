package memory

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ShareCode puts a file's pages in place of a mapping of native code, if the file holds the same bytes and may be run.
// Then only the pages in use take memory, and one copy serves all processes, in the processor's caches too.
// After an error the code is lost.
func ShareCode(code []byte, path string) (shared bool, _ error) {
	const runnable = unix.PROT_READ | unix.PROT_EXEC
	file, err := os.Open(path)
	if err != nil {
		return false, nil //nolint:nilerr // the private copy serves
	}
	defer func() { _ = file.Close() }()
	if info, _ := file.Stat(); runtime.GOOS != "linux" || info == nil || info.Size() != int64(len(code)) {
		return false, nil // macOS runs only signed files
	}
	trial, _ := unix.Mmap(int(file.Fd()), 0, len(code), runnable, unix.MAP_PRIVATE)
	if trial == nil {
		return false, nil
	}
	same := bytes.Equal(trial, code)
	if err = unix.Munmap(trial); same {
		_, failure := unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&code[0]), uintptr(len(code)), runnable, unix.MAP_PRIVATE|unix.MAP_FIXED)
		err = errors.Join(err, failure)
	}
	return same, err
}
