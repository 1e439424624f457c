package server

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tagalong/internal/env"
)

const (
	sharedMemory = "/dev/shm"
	// A machine that is put back with its memory seems to have booted later, once its clock is set.
	bootDrift = 2 * time.Second
)

// memo is a kind of file in shared memory. After the node's bytes it has the time of the machine's boot, and the path of the folder.
type memo struct {
	prefix string
	bytes  int
}

var (
	watermarks  = memo{"tagalong-watermark-", int(unsafe.Sizeof(env.Watermark{}))}
	promiseLogs = memo{"tagalong-promises-", int(unsafe.Sizeof(env.PromiseLog{}))}
)

func (m memo) folderAt() int { return m.bytes + 8 }

// Watermark is part of env.Host.
func (l *life) Watermark() *env.Watermark {
	return (*env.Watermark)(l.remember(watermarks, "no watermark is kept, so a crash will count as a power cut"))
}

// PromiseLog is part of env.Host.
func (l *life) PromiseLog() *env.PromiseLog {
	return (*env.PromiseLog)(l.remember(promiseLogs, "no log of promises is kept, so a crash during a takeover will count as a power cut"))
}

func (l *life) remember(m memo, without string) unsafe.Pointer {
	memory, err := m.open(sharedMemory, l.folder.dir, l.cfg.Self.Name, bootTime())
	if err != nil {
		l.cfg.Log.Info(without, "cause", err)
		return nil
	}
	runtime.AddCleanup(l, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Pointer(&memory[0])
}

func (m memo) open(dir, folder, node string, booted time.Time) ([]byte, error) {
	// On a disk it could go back together with the folder.
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil || volume.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s is not in memory", dir)
	}
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	m.prune(dir)
	name := sha256.Sum256([]byte(node + "\x00" + folder))
	file, err := openOwn(filepath.Join(dir, fmt.Sprintf("%s%x", m.prefix, name[:16])), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	content := make([]byte, m.folderAt())
	_, _ = file.ReadAt(content, 0) // a new file is all zeros
	if then := time.UnixMilli(int64(binary.BigEndian.Uint64(content[m.bytes:]))); booted.Sub(then).Abs() > bootDrift {
		clear(content)
	}
	binary.BigEndian.PutUint64(content[m.bytes:], uint64(booted.UnixMilli()))
	if _, err := file.WriteAt(append(content, folder...), 0); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, m.bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func bootTime() time.Time {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // never fails
	return time.Now().Round(0).Add(-time.Duration(up.Nano()))
}

// openOwn refuses a file that another user may have put there.
func openOwn(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		if stat := info.Sys().(*syscall.Stat_t); info.Mode() == 0o600 && int(stat.Uid) == os.Geteuid() && stat.Nlink == 1 {
			return file, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s is not this user's alone", path), file.Close())
}

// prune removes those whose folders are gone. To remove one wrongly is safe.
func (m memo) prune(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, m.prefix+"*"))
	for _, path := range paths {
		file, err := openOwn(path, os.O_RDONLY)
		if err != nil {
			continue
		}
		folder := make([]byte, unix.PathMax)
		n, _ := file.ReadAt(folder, int64(m.folderAt()))
		_ = file.Close()
		if _, err := os.Stat(string(folder[:n])); n > 0 && errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}
