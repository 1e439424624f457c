package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"tagalong/internal/sandbox/wasm"
)

// Left to itself wazero would decode, validate and keep every function's body at each load, and read all the code into private
// memory. So it is given the module's outline, which is all of it but the bodies, and the real code is put in place of the outline's. journal/many-modules.md
const (
	outlineFile = "outline.wasm"
	outlineDir  = "outline"     // wazero's cache of it, under a name that depends on its version and the processor
	startsFile  = "starts.json" // where each function begins in the code
)

type wazeroCompiler struct{}

// A build leaves one core to the node, and more than four gain little.
func (wazeroCompiler) traits() traits {
	return traits{name: "wazero", cores: min(max(1, runtime.GOMAXPROCS(0)-1), 4), gcPercent: 100}
}

func (wazeroCompiler) compile(ctx context.Context, m *wasm.Module, dir string) ([]byte, error) {
	instrument(m)
	whole, err := newWazeroProgram(experimental.WithCompilationWorkers(ctx, runtime.GOMAXPROCS(0)), "", m.Encode())
	if err != nil {
		return nil, err
	}
	defer whole.close()
	for i := range m.Functions {
		m.Functions[i].Locals, m.Functions[i].Body = nil, wasm.Code{}.Op(wasm.Unreachable).Op(wasm.End)
	}
	outline := m.Encode()
	cached, err := newWazeroProgram(ctx, filepath.Join(dir, outlineDir), outline)
	if err != nil {
		return nil, err
	}
	cached.close()
	code, starts := whole.native()
	text, err := json.Marshal(*starts)
	return slices.Clone(*code), errors.Join(err, save(dir, outlineFile, outline), save(dir, startsFile, text))
}

func (wazeroCompiler) open(ctx context.Context, folder sealed, code []byte) (program, error) {
	var starts []int
	outline, err := folder.bytes(outlineFile)
	if err := errors.Join(err, folder.decode(startsFile, &starts), verify(folder.dir)); err != nil {
		return nil, err
	}
	p, err := newWazeroProgram(ctx, filepath.Join(folder.dir, outlineDir), outline)
	if err != nil {
		return nil, err
	}
	// If wazero had to compile the outline anew, it wouldn't have made this code either.
	if now, _ := sealedFiles(folder.dir); !slices.Equal(slices.Sorted(slices.Values(now)), slices.Sorted(maps.Keys(folder.sums))) {
		p.close()
		return nil, fmt.Errorf("the code in %s is for another engine or processor", folder.dir)
	}
	itsCode, itsStarts := p.native()
	own := *itsCode
	*itsCode, *itsStarts = code, starts
	p.functions, p.disown = len(starts), func() { *itsCode = own }
	return p, nil
}

type wazeroProgram struct {
	cache    wazero.CompilationCache
	runtime  wazero.Runtime
	compiled wazero.CompiledModule

	// Once it has been given other code:
	disown    func() // gives it back its own, to free
	functions int
}

// newWazeroProgram compiles a module. Given a folder, it keeps the result there, or finds it there.
func newWazeroProgram(ctx context.Context, dir string, module []byte) (_ *wazeroProgram, err error) {
	p := &wazeroProgram{cache: wazero.NewCompilationCache(), disown: func() {}}
	if dir != "" {
		if p.cache, err = wazero.NewCompilationCacheWithDir(dir); err != nil {
			return nil, err
		}
	}
	p.runtime = wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfig().WithCompilationCache(p.cache))
	if p.compiled, err = p.runtime.CompileModule(ctx, module); err == nil {
		err = p.link(ctx)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *wazeroProgram) tableBytes() int { return 330 * p.functions }

func (p *wazeroProgram) close() {
	p.disown()
	_ = p.runtime.Close(context.Background())
	_ = p.cache.Close(context.Background())
}

// instanceKey leads a host function from its context to its caller.
type instanceKey struct{}

func (p *wazeroProgram) link(ctx context.Context) (err error) {
	hosts := map[string]wazero.HostModuleBuilder{}
	for _, each := range p.compiled.ImportedFunctions() {
		module, name, _ := each.Import()
		call, err := resolve(module, name, wasm.Type{Params: each.ParamTypes(), Results: each.ResultTypes()})
		if err != nil {
			return err
		}
		if hosts[module] == nil {
			hosts[module] = p.runtime.NewHostModuleBuilder(module)
		}
		serve := api.GoFunc(func(ctx context.Context, args []uint64) { call(ctx.Value(instanceKey{}).(*instance), args) })
		hosts[module].NewFunctionBuilder().WithGoFunction(serve, each.ParamTypes(), each.ResultTypes()).Export(name)
	}
	for _, host := range hosts {
		_, failure := host.Instantiate(ctx)
		err = errors.Join(err, failure)
	}
	return err
}

// native finds the module's code among wazero's private fields. If a release of it renames them, every load panics.
func (p *wazeroProgram) native() (code *[]byte, starts *[]int) {
	field := func(v reflect.Value, name string) reflect.Value { return reflect.Indirect(v).FieldByName(name) }
	compiled := reflect.ValueOf(p.compiled)
	all := field(field(compiled, "compiledEngine").Elem(), "compiledModules")
	own := all.MapIndex(field(field(compiled, "module"), "ID"))
	return pointerTo[[]byte](field(own, "executable")), pointerTo[[]int](field(own, "functionOffsets"))
}

func pointerTo[T any](private reflect.Value) *T {
	return reflect.NewAt(private.Type(), private.Addr().UnsafePointer()).Interface().(*T)
}
