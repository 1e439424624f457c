package memory

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const runnable = unix.PROT_READ | unix.PROT_EXEC

// Code is native code that may be run.
type Code struct{ Bytes []byte }

// MapCode maps a file of native code, which it closes, and which nothing may change.
// Where files may not be run, as on macOS, it reads a private copy.
func MapCode(file *os.File) (Code, error) {
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return Code{}, err
	}
	if runtime.GOOS == "linux" {
		if code, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), runnable, unix.MAP_PRIVATE); err == nil {
			countAsResident(file, code)
			return Code{code}, nil
		}
	}
	return readCode(file, int(info.Size()))
}

func readCode(from io.Reader, size int) (Code, error) {
	code, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return Code{}, fmt.Errorf("making room for native code: %w", err)
	}
	_, err = io.ReadFull(from, code)
	if err = errors.Join(err, unix.Mprotect(code, runnable)); err != nil {
		_ = unix.Munmap(code)
		return Code{}, fmt.Errorf("reading native code: %w", err)
	}
	return Code{Bytes: code}, nil
}

// Close must follow the code's last run.
func (c Code) Close() { _ = unix.Munmap(c.Bytes) }
