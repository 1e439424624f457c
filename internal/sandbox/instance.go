package sandbox

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/meter"
	"tagalong/internal/sandbox/wasm"
)

// instance is a module with memory of its own, which runs one call at a time.
type instance struct {
	run

	ctx         context.Context // leads host functions back here
	module      api.Module
	entry       entryPoint
	fuel, stack api.MutableGlobal
	globals     []api.MutableGlobal
	goroutine   api.Global // that is running, if the guest is Go's

	usual int // the size at which each call begins
	wear  wear
}

// entryPoint is an export, with the native stack on which it runs.
type entryPoint struct {
	api.Function
	// The engine's own limit is too high, and only it knows how large frames are, so this reads its private field.
	stack reflect.Value
}

// enter chooses the export that execute runs, with a fresh stack. It reports whether there is one.
func (in *instance) enter(name string) bool {
	export := in.module.ExportedFunction(name)
	if export != nil {
		in.entry = entryPoint{export, reflect.ValueOf(export).Elem().FieldByName("stack")}
	}
	return export != nil
}

type instanceKey struct{}

func (e *engine) instantiate(snapshot *memory.Snapshot) (*instance, error) {
	space, err := memory.New(snapshot, maxMemoryBytes)
	if err != nil {
		return nil, err
	}
	in := &instance{run: run{memory: space}, usual: snapshot.Size()}
	in.ctx = context.WithValue(context.Background(), instanceKey{}, in)
	ctx := experimental.WithMemoryAllocator(in.ctx, experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory { return in }))
	in.module, err = e.runtime.InstantiateModule(ctx, e.compiled, wazero.NewModuleConfig().WithName("").WithStartFunctions())
	if err != nil {
		space.Close()
		return nil, err
	}
	in.growTo(in.usual)
	in.enter(callExport)
	in.fuel, in.stack = in.global(meter.Fuel), in.global(meter.Stack)
	for global := in.global(meter.GlobalName(0)); global != nil; global = in.global(meter.GlobalName(len(in.globals))) {
		in.globals = append(in.globals, global)
	}
	in.goroutine = goroutineRegister(in.globals)
	return in, nil
}

func (in *instance) global(name string) api.MutableGlobal {
	global, _ := in.module.ExportedGlobal(name).(api.MutableGlobal)
	return global
}

func (in *instance) close() {
	if in != nil {
		_ = in.module.Close(context.Background())
		in.memory.Close()
	}
}

func (in *instance) growTo(size int) {
	in.module.Memory().Grow((uint32(size) - in.module.Memory().Size()) / wasm.PageBytes)
}

// reset undoes a call that took so much fuel, and keeps up to so many bytes of the pages that it wrote for the next.
func (in *instance) reset(fuel int64, keep int) error {
	if len(in.memory.Bytes()) > in.usual {
		// The engine can't shrink a memory, but tells the native code of the length whenever one grows.
		reflect.ValueOf(in.module.Memory()).Elem().FieldByName("Buffer").SetLen(in.usual - wasm.PageBytes)
		in.growTo(in.usual)
	}
	if in.wear.note(fuel, in.memory.Held()) {
		keep = 0
	}
	return in.memory.Reset(keep)
}

// wear notices when small calls keep restoring the pages that a large one wrote long ago.
type wear struct {
	mostFuel int64
	inVain   int // resets in a row
}

// note reports whether the pages should be given back. Faulting one in again costs as much as restoring it some tens of times.
func (w *wear) note(fuel int64, held int) bool {
	const fewBytes, timeout = 32 << 10, 32
	if w.mostFuel, w.inVain = max(w.mostFuel, fuel), w.inVain+1; held <= fewBytes || 4*fuel > w.mostFuel {
		w.inVain = 0
	}
	if w.inVain <= timeout {
		return false
	}
	*w = wear{}
	return true
}

// Reallocate serves the engine when the memory grows.
func (in *instance) Reallocate(size uint64) []byte {
	if running := in.inv != nil; running {
		if size > maxMemoryBytes {
			in.fail("the function asked for more than its %d MiB of memory", maxMemoryBytes>>20)
		}
		if int(size) > in.usual+tryGrowthBytes {
			in.outgrowTurn()
		}
		if !in.makeRoom(int(size)) {
			in.stop(errOutgrown)
		}
	}
	in.memory.Grow(int(size))
	return in.memory.Bytes()[:size:size]
}

// Free leaves the memory to close.
func (in *instance) Free() {}

// refuel is the checkpoint that metered code calls.
func (in *instance) refuel([]uint64) {
	if size := in.entry.stack.Len(); size > tryStackBytes {
		if in.outgrowTurn(); size > maxStackBytes {
			in.fail("the function's calls nest too deeply: its stack may use %d MiB", maxStackBytes>>20)
		}
	}
	spent := sliceFuel - int64(in.fuel.Get())
	in.fuel.Set(sliceFuel)
	in.stack.Set(sliceStackBytes)
	in.checkpoint(spent)
}

func (in *instance) usedFuel() int64 {
	return in.spent + in.hostFuel + sliceFuel - int64(in.fuel.Get())
}

// report is the end of one attempt at a call.
type report struct {
	function.Outcome
	output, ending string // what the guest logged, and what the host adds
	fuel, unbilled int64
	scanned        uint32 // keys, if a scan met no limit
	large          bool   // it needed more than a turn allows
	outgrown       bool   // it has no outcome, and must start again with more
}

// execute runs the entry under the limits. It leaves the guest's memory as the guest did.
func (in *instance) execute(r run) report {
	spare := scratches.Get().(*scratch)
	r.memory, r.state = in.memory, overlay{base: r.inv.State, written: spare.written}
	r.pending, r.result = spare.pending[:0], spare.result[:0]
	in.run = r
	in.fuel.Set(sliceFuel)
	in.stack.Set(sliceStackBytes)
	var err error
	enter := func() { err = in.entry.CallWithStack(in.ctx, nil) }
	if in.shift == nil {
		in.memory.Use(enter)
	} else {
		in.cpu.start()
		in.memory.Use(enter)
		in.cpu.stop()
	}

	done := report{output: string(in.output), large: in.large, outgrown: errors.Is(in.stopped, errOutgrown)}
	done.Overran, done.Observed, done.ReadConfig = in.overran && in.refusal == nil, in.observed, in.readConfig
	done.fuel, done.unbilled = in.usedFuel(), in.unbilled
	if in.scannedAll {
		done.scanned = in.scanned
	}
	switch {
	case done.outgrown:
	case in.refusal != nil || err != nil:
		done.Err, done.ending = in.failure(err)
	default:
		done.Result, done.Effects, done.Shareable = append([]byte(nil), in.result...), in.effects, !in.personal
		done.Blind = !in.state.read && !in.varies && !in.readConfig
	}
	if in.forget(spare); in.entry.stack.Len() > tryStackBytes {
		in.enter(callExport)
	}
	return done
}

// scratch is space that calls pass on. Besides saving garbage, it spares a call the page faults of new memory.
type scratch struct {
	written         changes
	pending, result []byte
}

var scratches = sync.Pool{New: func() any { return &scratch{written: changes{}} }}

// forget drops the last call, and passes on its scratch space if that is small.
func (in *instance) forget(spare *scratch) {
	const mostBytes, mostKeys = 512 << 10, 8
	spare.pending, spare.result = in.pending, in.result
	if cap(in.pending)+cap(in.result) <= mostBytes && len(spare.written) <= mostKeys {
		clear(spare.written)
		scratches.Put(spare)
	}
	in.run = run{memory: in.memory, ticks: in.ticks}
}

func failed(code call.Code, format string, args ...any) report {
	return report{Outcome: function.Outcome{Err: call.Errorf(code, format, args...)}}
}
