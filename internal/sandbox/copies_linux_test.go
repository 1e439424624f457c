package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tagalong/internal/knownbug"
)

// To read a hole of a mapped file takes room on a tmpfs, and ends the process if there is none.
func TestACopyToBeMappedNeedsNoRoomOnATmpfs(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "tagalong-")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if save(dir, snapshotFile, make([]byte, 1<<20)) != nil || seal(dir) != nil {
		t.Fatal("can't seal a folder")
	}
	folder, _ := openSealed(dir)
	file, err := folder.copy(snapshotFile)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	var ofCopy, ofFolder unix.Stat_t
	if unix.Fstat(int(file.Fd()), &ofCopy) != nil || unix.Stat(dir, &ofFolder) != nil || ofCopy.Dev == ofFolder.Dev {
		t.Error("the copy is on the folder's tmpfs")
	}
}

func TestAChangedBlockOfALoadedModuleChangesNoAnswer(t *testing.T) {
	const number = "7654321"
	r := newRig(t, Config{CacheDir: t.TempDir()})
	inv := r.deploy(numbered(7654321))[0]
	r.want(inv, number)
	// The copy has no name, so its descriptor stands in for a disk that changes a block.
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	changed := false
	for _, path := range descriptors {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) != nil || stat.Nlink > 0 || stat.Mode&unix.S_IFMT != unix.S_IFREG {
			continue
		}
		contents, _ := os.ReadFile(path)
		if at := bytes.Index(contents, []byte(number)); at >= 0 {
			var fd int
			_, _ = fmt.Sscan(filepath.Base(path), &fd)
			_, err := unix.Pwrite(fd, []byte("1"), int64(at))
			changed = err == nil
		}
	}
	if !changed {
		t.Fatal("the module's copy can't be found")
	}
	knownbug.Shows(t, "changed-block-of-loaded-module", func() error {
		if outcome := r.call(inv); outcome.Err == nil && string(outcome.Result) != number {
			return fmt.Errorf("the call gives %s", outcome.Result)
		}
		return nil
	})
}
