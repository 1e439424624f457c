package sandbox

import (
	"context"
	"errors"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/meter"
	"tagalong/internal/sandbox/wasm"
)

// engine is one module as native code, linked to the host's functions.
type engine struct {
	cache    wazero.CompilationCache
	runtime  wazero.Runtime
	compiled wazero.CompiledModule

	// Once it has adopted a file's code:
	unmap     func()
	code      memory.Code
	functions int
}

// learnVersion has wazero look up its version, which it keeps in a variable with no lock, and names its folders by.
var learnVersion = sync.OnceFunc(func() { _ = wazero.NewRuntime(context.Background()).Close(context.Background()) })

// newEngine compiles a module. Given a folder, it keeps the result there, or finds it there.
func newEngine(ctx context.Context, dir string, module []byte) (_ *engine, err error) {
	learnVersion()
	e := &engine{cache: wazero.NewCompilationCache()}
	if dir != "" {
		if e.cache, err = wazero.NewCompilationCacheWithDir(dir); err != nil {
			return nil, err
		}
	}
	e.runtime = wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfig().WithCompilationCache(e.cache))
	if err = e.link(ctx); err == nil {
		e.compiled, err = e.runtime.CompileModule(ctx, module)
	}
	if err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *engine) close() {
	if e.unmap != nil {
		e.unmap()
	}
	_ = e.runtime.Close(context.Background())
	_ = e.cache.Close(context.Background())
}

func (e *engine) link(ctx context.Context) error {
	// The stock WASI module lends its signatures, never its code, which is neither metered nor replayable.
	stock, err := wasi_snapshot_preview1.NewBuilder(e.runtime).Compile(ctx)
	if err != nil {
		return err
	}
	system := e.runtime.NewHostModuleBuilder(wasiModule)
	for name, definition := range stock.ExportedFunctions() {
		implementation, ok := wasi[name]
		if !ok {
			implementation = func(*instance, []uint64) uint64 { return errnoNotSupported }
		}
		export(system, name, definition.ParamTypes(), definition.ResultTypes(), func(in *instance, a []uint64) {
			a[0] = implementation(in, a)
		})
	}
	platform := e.runtime.NewHostModuleBuilder(abiModule)
	for name, f := range abi {
		signature := wasm.Signature(f.params, f.results)
		export(platform, name, signature.Params, signature.Results, func(in *instance, a []uint64) {
			in.setAside()
			f.call(in, a)
		})
	}
	metering := e.runtime.NewHostModuleBuilder(meter.HostModule)
	export(metering, meter.Checkpoint, nil, nil, (*instance).refuel)

	for _, module := range []wazero.HostModuleBuilder{system, platform, metering} {
		_, failure := module.Instantiate(ctx)
		err = errors.Join(err, failure)
	}
	return err
}

func export(module wazero.HostModuleBuilder, name string, params, results []api.ValueType, call func(*instance, []uint64)) {
	module.NewFunctionBuilder().WithGoFunction(api.GoFunc(func(ctx context.Context, args []uint64) {
		in := ctx.Value(instanceKey{}).(*instance)
		in.charge(hostCallFuel)
		call(in, args)
	}), params, results).Export(name)
}
