package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// stillFile is empty, and never changes.
const stillFile = "STILL"

// A flusher makes the log's direct writes durable where syncing the log itself would do more.
//
// On ext4 without a journal, a synced write is three steps in series: the data, the file's inode for the sake of its
// modification time, and a flush of the disk's cache. A direct write to blocks that the file durably has needs only the
// first and the last, and syncing any unchanged file on the disk does just the last.
type flusher struct {
	still *os.File
	disk  string
	// unproven is the part of each file that this run has never synced. It may be a hole, as in a sparse copy.
	unproven [2]struct{ from, to int64 }
}

// newFlusher gives nil unless the files are on such a disk, and it is seen to flush when asked in this way.
func newFlusher(files [2]*logFile) *flusher {
	dir := filepath.Dir(files[0].path)
	f := &flusher{disk: diskOf(dir)}
	if journal, _ := os.ReadFile("/sys/fs/ext4/" + f.disk + "/journal_task"); strings.TrimSpace(string(journal)) != "<none>" {
		return nil
	}
	for i, file := range files {
		if f.unproven[i].to = file.size; diskOf(file.path) != f.disk {
			return nil
		}
	}
	var err error
	if f.still, err = os.OpenFile(filepath.Join(dir, stillFile), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil
	}
	for range 3 { // the first may have a new file to write
		if before := f.flushes(); unix.Fdatasync(int(f.still.Fd())) != nil || f.flushes() <= before {
			f.close()
			return nil
		}
	}
	return f
}

// diskOf gives the kernel's name for the device that holds a file, such as "vda".
func diskOf(path string) string {
	var info unix.Stat_t
	_ = unix.Stat(path, &info) // no device has the number zero
	link, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(info.Dev), unix.Minor(info.Dev)))
	return filepath.Base(link)
}

func (f *flusher) flushes() uint64 {
	system, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	counts, _, _ := system.SysBlockDeviceStat(f.disk)
	return counts.FlushRequestsCompleted
}

// takes reports whether a flush will make this write durable. If not, the write must be synced.
func (f *flusher) takes(file int, from, to int64) bool {
	if f == nil {
		return false
	}
	unproven := &f.unproven[file]
	if max(from, unproven.from) >= min(to, unproven.to) {
		return true
	}
	if from <= unproven.from {
		unproven.from = to
	}
	return false
}

func (f *flusher) close() {
	if f != nil {
		_ = f.still.Close()
	}
}
