package sandbox

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/wasm"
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
	// A copy has no name, so its descriptor stands in for a disk that changes a block.
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	found := false
	for _, path := range descriptors {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) != nil || stat.Nlink > 0 || stat.Mode&unix.S_IFMT != unix.S_IFREG {
			continue
		}
		contents, _ := os.ReadFile(path)
		at := bytes.Index(contents, []byte(number))
		if found = found || at >= 0; at < 0 {
			continue
		}
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, "/memfd:") {
			fd, _ := strconv.Atoi(filepath.Base(path))
			if _, err := unix.Pwrite(fd, []byte("1"), int64(at)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !found {
		t.Fatal("the module's copy can't be found")
	}
	r.want(inv, number)
	if mapped, _ := os.ReadFile("/proc/self/maps"); bytes.Contains(mapped, []byte(r.cfg.CacheDir)) {
		t.Error("some of the module is mapped from the cache's disk")
	}
}

func TestModulesWithLargeMemoriesKeepToTheBudget(t *testing.T) {
	t.Parallel()
	const budget, pages = 64 << 20, 24 << 20 / wasm.PageBytes
	r := newRig(t, Config{ModuleBytes: budget, CacheDir: t.TempDir()})
	var modules [][]byte
	for i := range uint32(6) {
		modules = append(modules, handmade(nil, nil, func(m *wasm.Module) { m.Pages = pages + i }))
	}
	for _, inv := range r.deploy(modules...) {
		r.want(inv, "")
		held := 0
		for _, m := range r.modules {
			if m.image != nil {
				held += m.image.snapshot.Size()
			}
		}
		if held > budget {
			t.Fatalf("the open modules' memories have %d MiB", held>>20)
		}
	}
}

func TestASnapshotCountsAsResidentThoughNoCallHasReadIt(t *testing.T) {
	const data = 24 << 20
	resident := func() int {
		status, _ := os.ReadFile("/proc/self/status")
		_, line, _ := strings.Cut(string(status), "RssShmem:")
		kib, _ := strconv.Atoi(strings.Fields(line)[0])
		return kib << 10
	}
	file, err := namelessFile()
	if err != nil || memory.Save(file, bytes.NewReader(append(make([]byte, data), bytes.Repeat([]byte{1}, data)...))) != nil {
		t.Fatal("can't make a snapshot")
	}
	before := resident()
	snapshot, err := memory.Map(file)
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	if grown := resident() - before; grown < data/2 || grown > data*3/2 {
		t.Errorf("24 MiB of data and as many blank count as %d", grown>>20)
	}
}
