package sandbox

import (
	"context"
	"path/filepath"
	"strings"
	"sync"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
	"tagalong/internal/version"
)

// An image is a folder that holds a module ready to run: metered, compiled and initialized.
const (
	imageFormat  = "v14" // changes with all that instrument does, and with the files in an image, the fields of meta included
	snapshotFile = "memory"
	metaFile     = "meta.json"
	nativeDir    = "native"
)

func isCurrentImage(name string) bool { return strings.HasPrefix(name, imageFormat+"-") }

type meta struct {
	Functions map[string]function.Manifest
	Globals   []uint64
	Ticks     uint64
	Native    string // the hash of the module without its data
	Needs     version.Cluster

	TableSize, Types, TypeParts int // for estimates of its memory
}

func readMeta(dir string) (m meta, _ error) {
	folder, err := openSealed(dir)
	if err != nil {
		return m, err
	}
	return m, folder.decode(metaFile, &m)
}

// shelf holds what a node's open images share. It is safe on any goroutine.
type shelf struct {
	spares spares
	secret function.Secret

	mu      sync.Mutex
	engines map[string]*sharedEngine // by meta.Native
}

type sharedEngine struct {
	*engine
	images int
}

// image is an open image.
type image struct {
	meta
	shelf       *shelf
	engine      *engine
	snapshot    *memory.Snapshot
	inline      inlineInstances
	inlineTaken sync.Mutex // by one lane
}

// open takes its own copy of an image, so that nothing which happens to the cache afterwards can reach a call.
func (s *shelf) open(ctx context.Context, dir string) (*image, error) {
	im := &image{shelf: s}
	folder, err := openSealed(dir)
	if err != nil {
		return nil, err
	}
	if err := folder.decode(metaFile, &im.meta); err != nil {
		return nil, err
	}
	file, err := folder.copy(snapshotFile)
	if err != nil {
		return nil, err
	}
	if im.snapshot, err = memory.Map(file); err != nil {
		return nil, err
	}
	if im.engine = s.share(im.Native, nil); im.engine == nil {
		opened, err := openNative(ctx, filepath.Join(dir, nativeDir))
		if err != nil {
			im.snapshot.Close()
			return nil, err
		}
		if im.engine = s.share(im.Native, opened); im.engine != opened {
			opened.close()
		}
	}
	if im.inline.common, err = im.engine.instantiate(im.snapshot); err != nil {
		im.close()
		return nil, err
	}
	return im, nil
}

// share gives one more image the engine for some code, which becomes the one offered if there is none.
func (s *shelf) share(hash string, offered *engine) *engine {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.engines[hash] == nil {
		if offered == nil {
			return nil
		}
		s.engines[hash] = &sharedEngine{engine: offered}
	}
	s.engines[hash].images++
	return s.engines[hash].engine
}

func (s *shelf) unshare(hash string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.engines[hash].images--; s.engines[hash].images == 0 {
		s.engines[hash].close()
		delete(s.engines, hash)
	}
}

// close must follow the last call.
func (im *image) close() {
	im.inline.close()
	im.shelf.spares.drop(im)
	im.shelf.unshare(im.Native)
	im.snapshot.Close()
}

// work makes an attempt at a call on a worker.
func (im *image) work(inv *function.Invocation, s *shift) report {
	if !s.makeRoom(im.snapshot.Size()) {
		return report{outgrown: true}
	}
	spares := &im.shelf.spares
	done, in := im.attempt(spares.take(im, s.dear), run{inv: inv, shift: s}, min(usualMemoryBytes, spares.room))
	if in != nil {
		spares.give(im, in, s.dear || weigh(done, 0) == dear)
	}
	return done
}

// attempt runs a call on an instance that holds nothing of any other, and gives it back so. Either instance may be nil.
func (im *image) attempt(in *instance, r run, keep int) (report, *instance) {
	manifest, ok := im.Functions[r.inv.Code.Export]
	if !ok {
		return report{Outcome: function.Outcome{Err: call.Crashf("the module has no function %q", r.inv.Code.Export)}}, in
	}
	if r.secret = r.inv.Secret; r.inv.Private {
		r.secret = im.shelf.secret
	}
	if in == nil {
		var err error
		if in, err = im.engine.instantiate(im.snapshot); err != nil {
			return failed(call.Overloaded, "no room to run the function: %v", err), nil
		}
	}
	for i, global := range in.globals {
		global.Set(im.Globals[i])
	}
	r.methods, r.ticks = manifest.Methods, im.Ticks
	done := in.execute(r)
	if in.reset(done.fuel, keep) != nil {
		in.close()
		return done, nil
	}
	return done, in
}
