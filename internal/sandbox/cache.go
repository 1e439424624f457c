package sandbox

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
	"tagalong/internal/version"
)

// Module describes a module that can be deployed.
type Module struct {
	Hash      string                       // of the bytes as uploaded
	Functions map[string]function.Manifest // by export
	Needs     version.Cluster              // for its imports, or zero
}

// Function picks the export called name, or else the module's only one.
func (m Module) Function(name string) (function.Code, function.Manifest, error) {
	exports := slices.Sorted(maps.Keys(m.Functions))
	if len(exports) == 1 {
		name = exports[0]
	}
	manifest, ok := m.Functions[name]
	if !ok {
		return function.Code{}, manifest, call.Errorf(call.BadRequest, "the module has no function %q, only %q", name, exports)
	}
	return function.Code{Module: m.Hash, Export: name}, manifest, nil
}

// Validate compiles and initializes an upload in a child process, and leaves its image in the cache.
// If the fault is the module's, the error is a *call.Error.
func Validate(ctx context.Context, cacheDir string, binary []byte) (Module, error) {
	return validate(ctx, Config{CacheDir: cacheDir}, binary)
}

// Validate is the function of that name, for the Runner's cache and host. It must not be called within a turn.
func (r *Runner) Validate(ctx context.Context, binary []byte) (Module, error) {
	return validate(ctx, r.cfg, binary)
}

func validate(ctx context.Context, cfg Config, binary []byte) (Module, error) {
	if len(binary) > MaxModuleBytes {
		return Module{}, call.Errorf(call.TooLarge, "the module has %d bytes, and the limit is %d", len(binary), MaxModuleBytes)
	}
	module := Module{Hash: hashOf(binary)}
	var m meta
	describe := func(dir string) (err error) {
		m, err = readMeta(dir)
		module.Functions, module.Needs = m.Functions, m.Needs
		return errors.Join(verify(dir), verify(filepath.Join(dir, nativeDir)), err)
	}
	haste := min(max(1, cores()-1), 4) // a core is left to the node, and more gain little
	err := cache(cfg.CacheDir).open(ctx, module.Hash, compiler{haste, cfg.RunCompiler}, func() ([]byte, error) { return binary, nil }, describe)
	// Only a deploy is held to these, since earlier releases had no such limit.
	const maxTypes, maxTypeParts = 10_000, 100_000
	if err == nil && (m.Types > maxTypes || m.TypeParts > maxTypeParts) {
		return Module{}, call.Errorf(call.BadRequest, "the module is refused: it has %d function types with %d parameters and results, and the limits are %d and %d",
			m.Types, m.TypeParts, maxTypes, maxTypeParts)
	}
	return module, err
}

func hashOf(binary []byte) string {
	sum := sha256.Sum256(binary)
	return hex.EncodeToString(sum[:])
}

// cache is a folder of images, which the processes of one machine may share. Any of it may be deleted at any time.
type cache string

// Besides the images that a process has pinned, so many are kept, in so small a part of the volume's free space. The store comes first.
const maxIdleImages, freeBytesPerIdleByte = 64, 10

func (c cache) dir(hash string) string { return filepath.Join(string(c), imageFormat+"-"+hash) }

// lockFolder gives nil if the folder is absent, or can't be locked that way. Closing the file unlocks it.
func lockFolder(dir string, how int) *os.File {
	file, err := os.Open(dir)
	if err == nil && syscall.Flock(int(file.Fd()), how) != nil {
		_ = file.Close()
		return nil
	}
	return file
}

// pin keeps an image from being pruned until the file is closed.
func pin(dir string) *os.File { return lockFolder(dir, syscall.LOCK_SH) }

// open calls read on a module's image. If that fails, the image is absent or damaged, so it builds one, and calls read again.
func (c cache) open(ctx context.Context, hash string, by compiler, fetch func() ([]byte, error), read func(dir string) error) error {
	if sum, err := hex.DecodeString(hash); err != nil || len(sum) != sha256.Size {
		return fmt.Errorf("%q is not a module's hash", hash)
	}
	dir := c.dir(hash)
	damaged, _ := os.Stat(dir) // if it is there, and the read fails
	if read(dir) == nil {
		_ = os.Chtimes(dir, time.Time{}, time.Now()) // for prune
		return nil
	}
	binary, err := fetch()
	if err != nil {
		return fmt.Errorf("fetching module %s: %w", hash, err)
	}
	if got := hashOf(binary); got != hash {
		return fmt.Errorf("the bytes fetched for module %s have the hash %s", hash, got)
	}
	if err := c.build(ctx, binary, hash, by, damaged); err != nil {
		return err
	}
	return read(dir)
}

// build makes an image, unless another process has done so while this one waited for the lock.
func (c cache) build(ctx context.Context, binary []byte, hash string, by compiler, damaged os.FileInfo) error {
	dir, bay := c.dir(hash), hashOf(wasm.Bodies(binary))[:1]
	unlock, err := c.lock(ctx, bay)
	if err != nil {
		return err
	}
	defer unlock()
	if present, err := os.Stat(dir); err == nil && !os.SameFile(present, damaged) {
		return nil
	}
	defer c.prune()
	draft := filepath.Join(string(c), "draft-"+bay)
	defer func() { _ = os.RemoveAll(draft) }()
	if err := errors.Join(os.RemoveAll(draft), os.Mkdir(draft, 0o700)); err != nil {
		return err
	}
	if err := buildInChild(ctx, binary, draft, by); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), os.Rename(draft, dir))
}

// lock allows one build at a time in each of sixteen bays. Modules with the same code share one, so that it is compiled once.
func (c cache) lock(ctx context.Context, bay string) (unlock func(), err error) {
	if err := os.MkdirAll(string(c), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(string(c), "lock-"+bay), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	unlock = func() { _ = file.Close() }
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return unlock, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || ctx.Err() != nil {
			unlock()
			return nil, fmt.Errorf("locking %s: %w", file.Name(), errors.Join(ctx.Err(), err))
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// PruneCache is for a volume that has filled up since the last build.
func PruneCache(dir string) { cache(dir).prune() }

// prune deletes the images that were opened longest ago. It spares the last, which its builder has yet to pin.
func (c cache) prune() {
	entries, _ := os.ReadDir(string(c))
	var images []os.FileInfo
	for _, entry := range entries {
		isImage, _ := filepath.Match("v[0-9]*-*", entry.Name())
		if info, err := entry.Info(); err == nil && isImage && len(entry.Name()) > 2*sha256.Size {
			images = append(images, info)
		}
	}
	slices.SortFunc(images, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var volume syscall.Statfs_t
	_ = syscall.Statfs(string(c), &volume)                                              // if that fails, there is no room
	c.keepWithin(images, int64(volume.Bavail)*int64(volume.Bsize)/freeBytesPerIdleByte) //nolint:unconvert // not on macOS
}

func (c cache) keepWithin(newestFirst []os.FileInfo, room int64) {
	idle := 0
	for i, image := range newestFirst {
		dir := filepath.Join(string(c), image.Name())
		if file := lockFolder(dir, syscall.LOCK_EX|syscall.LOCK_NB); file != nil {
			if idle, room = idle+1, room-bytesIn(dir); i > 0 && (idle > maxIdleImages || room < 0) {
				_ = os.RemoveAll(dir)
			}
			_ = file.Close()
		}
	}
}

func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, file os.FileInfo, err error) error {
		if err == nil {
			total += file.Size()
		}
		return nil
	})
	return total
}
