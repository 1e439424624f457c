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

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
)

// An image is a folder that holds a module ready to run: metered, compiled and initialized.
const (
	imageFormat  = "v4" // changes with the meter, and with the files below
	meteredFile  = "metered.wasm"
	snapshotFile = "memory"
	codeFile     = "code"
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

	// Turns have an instance to themselves. It never grows, so a turn never waits for a new one.
	inline, spare pool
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
	im.inline, im.spare = make(pool, 1), make(pool, 1)
	first, err := engine.instantiate(snapshot, limit)
	if err != nil {
		im.close()
		return nil, err
	}
	im.inline.give(first)
	if _, err := memory.ShareCode(first.entry.code(), filepath.Join(dir, codeFile)); err != nil {
		im.close()
		return nil, err
	}
	return im, nil
}

// close must follow the last call.
func (im *image) close() {
	for _, idle := range []pool{im.inline, im.spare} {
		if in := idle.take(); in != nil {
			in.close()
		}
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
	idle := im.spare
	if r.inline {
		idle = im.inline
	}
	in := idle.take()
	if in == nil {
		var err error
		if in, err = im.engine.instantiate(im.snapshot, im.limit); err != nil {
			return failed(call.Overloaded, "no room to run the function: %v", err)
		}
	}
	for i, global := range in.globals {
		global.Set(im.Globals[i])
	}
	r.methods, r.ticks = manifest.Methods, im.Ticks
	done := in.execute(r)
	if in.grown || in.memory.Reset() != nil || !idle.give(in) {
		in.close()
	}
	return done
}

// pool holds instances that have been reset.
type pool chan *instance

func (p pool) take() *instance {
	select {
	case in := <-p:
		return in
	default:
		return nil
	}
}

func (p pool) give(in *instance) (kept bool) {
	select {
	case p <- in:
		return true
	default:
		return false
	}
}
