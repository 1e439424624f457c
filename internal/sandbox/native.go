package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"

	"github.com/tetratelabs/wazero/experimental"

	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/wasm"
)

// An image's native folder holds a module's machine code, and the module's outline: all of it but the functions' bodies.
//
// Left to itself the engine would decode, validate and keep every body at each load, and read all the code into private
// memory. So it is given the outline, and a copy of the real code is mapped in place of the outline's. journal/decisions/functions/many-modules.md
const (
	outlineFile = "outline.wasm"
	outlineDir  = "outline" // the engine's cache of it, under a name that depends on the engine's version and the processor
	codeFile    = "code"
	startsFile  = "starts.json" // where each function begins in the code
)

// provideNative fills an image's native folder, from another image with the same code if it can, and opens it.
func provideNative(m *wasm.Module, hash, imageDir string) (*engine, error) {
	ctx, dir := context.Background(), filepath.Join(imageDir, nativeDir)
	others, _ := os.ReadDir(filepath.Dir(imageDir))
	for _, entry := range others {
		other := filepath.Join(filepath.Dir(imageDir), entry.Name())
		if theirs, _ := readMeta(other); theirs.Native != hash || !isCurrentImage(entry.Name()) {
			continue
		}
		if linkFolder(filepath.Join(other, nativeDir), dir) == nil {
			if e, err := openNative(ctx, dir); err == nil {
				return e, nil
			}
		}
		if err := os.RemoveAll(dir); err != nil {
			return nil, err
		}
	}
	if err := compileNative(ctx, m, dir); err != nil {
		return nil, err
	}
	return openNative(ctx, dir)
}

func linkFolder(from, to string) error {
	files, err := sealedFiles(from)
	for _, name := range append(files, sumsFile) {
		link := filepath.Join(to, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(link), 0o700), os.Link(filepath.Join(from, name), link))
	}
	return err
}

func compileNative(ctx context.Context, m *wasm.Module, dir string) error {
	whole, err := newEngine(experimental.WithCompilationWorkers(ctx, runtime.GOMAXPROCS(0)), "", instrument(m))
	if err != nil {
		return err
	}
	defer whole.close()
	for i := range m.Functions {
		m.Functions[i].Locals, m.Functions[i].Body = nil, wasm.Code{}.Op(wasm.Unreachable).Op(wasm.End)
	}
	outline := m.Encode()
	cached, err := newEngine(ctx, filepath.Join(dir, outlineDir), outline)
	if err != nil {
		return err
	}
	cached.close()
	code, starts := whole.native()
	text, err := json.Marshal(*starts)
	return errors.Join(err, save(dir, outlineFile, outline), save(dir, startsFile, text), save(dir, codeFile, *code), seal(dir))
}

func openNative(ctx context.Context, dir string) (*engine, error) {
	folder, err := openSealed(dir)
	if err != nil {
		return nil, err
	}
	var starts []int
	outline, err := folder.bytes(outlineFile)
	if err := errors.Join(err, folder.decode(startsFile, &starts), folder.verify(outlineDir+"/")); err != nil {
		return nil, err
	}
	e, err := newEngine(ctx, filepath.Join(dir, outlineDir), outline)
	if err != nil {
		return nil, err
	}
	code, err := mapCode(folder)
	if err != nil {
		e.close()
		return nil, err
	}
	e.adopt(code, starts)
	return e, nil
}

func mapCode(folder sealed) (memory.Code, error) {
	// If the engine had to compile the outline anew, it wouldn't have made this code either.
	if now, _ := sealedFiles(folder.dir); !slices.Equal(slices.Sorted(slices.Values(now)), slices.Sorted(maps.Keys(folder.sums))) {
		return memory.Code{}, fmt.Errorf("the code in %s is for another engine or processor", folder.dir)
	}
	file, err := folder.copy(codeFile)
	if err != nil {
		return memory.Code{}, err
	}
	return memory.MapCode(file)
}

// adopt puts other code in place of the engine's own, before it has any instance.
func (e *engine) adopt(code memory.Code, starts []int) {
	itsCode, itsStarts := e.native()
	own := *itsCode
	*itsCode, *itsStarts = code.Bytes, starts
	e.code, e.functions = code, len(starts)
	e.unmap = func() {
		*itsCode = own // for the engine to free
		code.Close()
	}
}

// native finds the module's code among the engine's private fields. If a release of it renames them, every load panics.
func (e *engine) native() (code *[]byte, starts *[]int) {
	field := func(v reflect.Value, name string) reflect.Value { return reflect.Indirect(v).FieldByName(name) }
	compiled := reflect.ValueOf(e.compiled)
	all := field(field(compiled, "compiledEngine").Elem(), "compiledModules")
	own := all.MapIndex(field(field(compiled, "module"), "ID"))
	return pointerTo[[]byte](field(own, "executable")), pointerTo[[]int](field(own, "functionOffsets"))
}

func pointerTo[T any](private reflect.Value) *T {
	return reflect.NewAt(private.Type(), private.Addr().UnsafePointer()).Interface().(*T)
}
