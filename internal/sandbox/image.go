package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
)

// An image is a folder that holds a module ready to run: metered, compiled and initialized.
const (
	imageFormat  = "v1" // changes with the meter, and with the files below
	meteredFile  = "metered.wasm"
	snapshotFile = "memory"
	metaFile     = "meta.json"
	nativeDir    = "native"
)

type meta struct {
	Functions map[string]function.Manifest
	Globals   []uint64
	Ticks     uint64
	Checksums map[string]uint32
}

// image is an open image. Its methods are safe on any goroutine.
type image struct {
	meta
	engine   *engine
	snapshot *memory.Snapshot
	limit    int   // of an instance's memory
	bytes    int64 // an estimate of what it holds while idle

	mu   sync.Mutex
	idle []*instance
}

// readMeta reads an image's description, and checks its files against it.
func readMeta(dir string) (m meta, err error) {
	text, err := os.ReadFile(filepath.Join(dir, metaFile))
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, err
	}
	for _, name := range []string{meteredFile, snapshotFile} {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return m, err
		}
		sum := crc32.NewIEEE()
		_, err = io.Copy(sum, file)
		if err = errors.Join(err, file.Close()); err != nil || sum.Sum32() != m.Checksums[name] {
			return m, errors.Join(fmt.Errorf("%s is damaged", file.Name()), err)
		}
	}
	return m, nil
}

func openImage(ctx context.Context, dir string, limit int) (*image, error) {
	m, err := readMeta(dir)
	if err != nil {
		return nil, err
	}
	metered, err := os.ReadFile(filepath.Join(dir, meteredFile))
	if err != nil {
		return nil, err
	}
	snapshot, err := memory.Open(filepath.Join(dir, snapshotFile))
	if err != nil {
		return nil, err
	}
	engine, err := newEngine(ctx, filepath.Join(dir, nativeDir), metered)
	if err != nil {
		snapshot.Close()
		return nil, err
	}
	const expansion = 6 // of a byte of code, decoded and compiled
	im := &image{meta: m, engine: engine, snapshot: snapshot, limit: limit, bytes: int64(expansion*len(metered) + snapshot.Size())}
	first, err := im.take()
	if err != nil {
		im.close()
		return nil, err
	}
	im.give(first)
	return im, nil
}

// close must follow the last call.
func (im *image) close() {
	for _, in := range im.idle {
		in.close()
	}
	im.engine.close()
	im.snapshot.Close()
}

// call runs one invocation on an instance that holds nothing of any other.
func (im *image) call(r run) report {
	manifest, ok := im.Functions[r.inv.Code.Export]
	if !ok {
		return failed(call.FunctionError, "the module has no function %q", r.inv.Code.Export)
	}
	in, err := im.take()
	if err != nil {
		return failed(call.Overloaded, "no room to run the function: %v", err)
	}
	for i, global := range in.globals {
		global.Set(im.Globals[i])
	}
	r.methods, r.ticks = manifest.Methods, im.Ticks
	done := in.execute(in.entry, r)
	im.give(in)
	return done
}

func (im *image) take() (*instance, error) {
	im.mu.Lock()
	if last := len(im.idle) - 1; last >= 0 {
		in := im.idle[last]
		im.idle = im.idle[:last]
		im.mu.Unlock()
		return in, nil
	}
	im.mu.Unlock()
	return im.engine.instantiate(im.snapshot, im.limit)
}

// give resets an instance and keeps it for the next call, or else closes it.
func (im *image) give(in *instance) {
	const maxIdle = 2 // one for turns, and one for workers
	keep := !in.grown && in.memory.Reset() == nil
	im.mu.Lock()
	if keep = keep && len(im.idle) < maxIdle; keep {
		im.idle = append(im.idle, in)
	}
	im.mu.Unlock()
	if !keep {
		in.close()
	}
}
