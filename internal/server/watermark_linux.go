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
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tagalong/internal/api"
	"tagalong/internal/env"
	"tagalong/internal/service"
)

const (
	sharedMemory = "/dev/shm"
	// A machine that is put back with its memory seems to have booted later, once its clock is set.
	bootDrift       = 2 * time.Second
	followDateEvery = 2 * time.Second
	looksAtADate    = 3
)

// memo is a kind of file in shared memory. After the node's bytes it has the time of the machine's boot, and then
// the folder's path, the number of its device and the machine's generation, each ended by a zero.
type memo struct {
	prefix string
	bytes  int
	spared int // so many of the latest outlast their folders
}

var (
	watermarks  = memo{"tagalong-watermark-", int(unsafe.Sizeof(env.Watermark{})), 1024}
	promiseLogs = memo{"tagalong-promises-", int(unsafe.Sizeof(env.PromiseLog{})), 0}
)

func (m memo) folderAt() int { return m.bytes + 8 }

// Watermark is part of env.Host.
func (l *life) Watermark() *env.Watermark {
	if l.watermark == nil {
		l.watermark = (*env.Watermark)(l.remember(watermarks, "no watermark is kept, so a crash will count as a power cut"))
	}
	return l.watermark
}

// PromiseLog is part of env.Host.
func (l *life) PromiseLog() *env.PromiseLog {
	return (*env.PromiseLog)(l.remember(promiseLogs, "no log of promises is kept, so a crash during a takeover will count as a power cut"))
}

func (l *life) remember(m memo, without string) unsafe.Pointer {
	memory, dropped, err := m.open(sharedMemory, l.folder.dir, l.cfg.Self.Name, bootTime(l.cfg.date()), l.generation.found)
	if err != nil {
		l.cfg.Log.Info(without, "cause", err)
		return nil
	}
	if dropped != nil && m == watermarks {
		l.restored = l.restored || errors.Is(dropped, errRestored)
		l.cfg.Log.Warn("the watermark is dropped, so this start counts as one after a power cut: " + dropped.Error())
	}
	l.memos = append(l.memos, memory)
	runtime.AddCleanup(l, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Pointer(&memory[0])
}

// dateBoot takes the cluster's word for when the machine booted, so that a slow date may be put right without the loss of the memos.
// After that only followDate does it: a machine that is put back must still seem to have booted later.
func (l *life) dateBoot(now time.Time) {
	for _, memory := range l.memos {
		if booted := bootTime(now); booted.After(bootOf(memory)) {
			setBoot(memory, booted)
		}
	}
}

// followDate takes on a step of the date once the node has run on among its peers for a while.
// If its machine was put back, those in reach have exposed it by then, or never will.
func (l *life) followDate() {
	dated := bootTime(l.cfg.date())
	for looks := 0; sleep(l.ctx, followDateEvery); {
		booted, heard := bootTime(l.cfg.date()), false
		if booted.Sub(dated) > bootDrift/2 {
			heard, _ = api.Look(l.ctx, l.api, func(n service.Node) bool { return !n.Status().Isolated })
		}
		if looks++; !heard {
			looks = 0
		} else if looks == looksAtADate {
			dated, looks = booted, 0
			l.loop.Do(func() { l.dateBoot(l.cfg.date()) })
		}
	}
}

func bootOf(memory []byte) time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(memory[len(memory)-8:])))
}

func setBoot(memory []byte, booted time.Time) {
	binary.BigEndian.PutUint64(memory[len(memory)-8:], uint64(booted.UnixMilli()))
}

// open maps the node's bytes and the time of the boot. The file is locked for as long as it is mapped. Dropped says why its bytes were cleared, if they were.
func (m memo) open(dir, folder, node string, booted time.Time, generation uint64) (memory []byte, dropped, err error) {
	// On a disk it could go back together with the folder.
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil || volume.Type != unix.TMPFS_MAGIC {
		return nil, nil, fmt.Errorf("%s is not in memory", dir)
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return nil, nil, err
	}
	m.prune(dir)
	file, err := openOwn(m.path(dir, folder, node), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_SH); err != nil {
		return nil, nil, err
	}
	content := make([]byte, m.folderAt())
	n, _ := file.ReadAt(content, 0) // a new file is all zeros
	counted := strconv.FormatUint(generation, 10)
	if fields := m.fields(file); len(fields) > 3 && fields[2] != counted {
		dropped = errRestored
	} else if n > 0 && booted.Sub(bootOf(content)) > bootDrift {
		dropped = errors.New("the date has moved ahead of the time since boot, as on a machine that is put back with its memory")
	}
	if dropped != nil {
		clear(content)
	}
	setBoot(content, booted)
	if _, err := file.WriteAt(append(content, folder+"\x00"+deviceOf(folder)+"\x00"+counted+"\x00"...), 0); err != nil {
		return nil, nil, err
	}
	memory, err = unix.Mmap(int(file.Fd()), 0, m.folderAt(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, dropped, err
}

func (m memo) path(dir, folder, node string) string {
	name := sha256.Sum256([]byte(node + "\x00" + folder))
	return filepath.Join(dir, fmt.Sprintf("%s%x", m.prefix, name[:16]))
}

// fields gives those that follow the time of the boot, and one more. The fifth release wrote no generation.
func (m memo) fields(file *os.File) []string {
	text := make([]byte, 2*unix.PathMax)
	n, _ := file.ReadAt(text, int64(m.folderAt()))
	return strings.Split(string(text[:n]), "\x00")
}

func dropWatermark(folder, node string) error {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return err
	}
	return os.RemoveAll(watermarks.path(sharedMemory, folder, node))
}

func bootTime(now time.Time) time.Time {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // never fails
	return now.Round(0).Add(-time.Duration(up.Nano()))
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

// deviceOf names the file system that holds a path, or would.
func deviceOf(path string) string {
	var stat unix.Stat_t
	for unix.Stat(path, &stat) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return fmt.Sprint(stat.Dev)
}

// prune removes those whose folders are gone. Another container's folders can't be seen from here, so it leaves those
// whose node runs, or whose path leads to another device than it did.
// A folder that is gone may yet be put back, which only its watermark would show. So those go only to make room.
func (m memo) prune(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, m.prefix+"*"))
	written := map[string]time.Time{}
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil {
			written[path] = info.ModTime()
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return written[b].Compare(written[a]) })
	for _, path := range paths[min(m.spared, len(paths)):] {
		file, err := openOwn(path, os.O_RDONLY)
		if err != nil {
			continue
		}
		if fields := m.fields(file); len(fields) > 2 && unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			if _, err := os.Stat(fields[0]); errors.Is(err, fs.ErrNotExist) && deviceOf(fields[0]) == fields[1] {
				_ = os.Remove(path)
			}
		}
		_ = file.Close()
	}
}
