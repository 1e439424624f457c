package sandbox

import (
	"errors"
	"sync"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/meter"
)

// instance is a module with memory of its own, which runs one call at a time.
type instance struct {
	run

	machine     machine
	fuel, stack global
	globals     []global

	usual int // the size at which each call begins
	wear  wear
}

func (e *engine) instantiate(snapshot *memory.Snapshot) (_ *instance, err error) {
	in := &instance{usual: snapshot.Size()}
	if in.machine, err = e.program.newMachine(in); err != nil {
		return nil, err
	}
	if in.memory, err = memory.New(snapshot, in.machine.Memory()); err != nil {
		in.close()
		return nil, err
	}
	in.machine.Resize(in.usual)
	in.machine.enter(callExport)
	in.fuel, in.stack = in.machine.global(meter.Fuel), in.machine.global(meter.Stack)
	for g := in.machine.global(meter.GlobalName(0)); g != nil; g = in.machine.global(meter.GlobalName(len(in.globals))) {
		in.globals = append(in.globals, g)
	}
	return in, nil
}

func (in *instance) close() {
	if in != nil {
		in.machine.Close()
	}
}

// reset undoes a call that took so much fuel, and keeps up to so many bytes of the pages that it wrote for the next.
func (in *instance) reset(fuel int64, keep int) error {
	if len(in.memory.Bytes()) > in.usual {
		in.machine.Resize(in.usual)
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
	const fewBytes, patience = 32 << 10, 32
	if w.mostFuel, w.inVain = max(w.mostFuel, fuel), w.inVain+1; held <= fewBytes || 4*fuel > w.mostFuel {
		w.inVain = 0
	}
	if w.inVain <= patience {
		return false
	}
	*w = wear{}
	return true
}

// grow serves a guest that asks for more memory. It ends the call if that can't be had.
func (in *instance) grow(size int) {
	if size > maxMemoryBytes {
		in.fail("the function asked for more than its %d MiB of memory", maxMemoryBytes>>20)
	}
	if size > in.usual+tryGrowthBytes {
		in.outgrowTurn()
	}
	if !in.makeRoom(size) {
		in.stop(errOutgrown)
	}
	if err := in.memory.Grow(size); err != nil {
		in.stop(call.Errorf(call.Overloaded, "no room to run the function: %v", err))
	}
}

// refuel is the checkpoint that metered code calls.
func (in *instance) refuel([]uint64) {
	if size := in.machine.StackUsed(); size > tryStackBytes {
		if in.outgrowTurn(); size > maxStackBytes {
			in.fail("the function's calls nest too deeply: its stack may use %d MiB", maxStackBytes>>20)
		}
	}
	spent := sliceFuel - int64(in.fuel.Get())
	in.fuel.Set(sliceFuel)
	in.stack.Set(sliceStackBytes)
	in.checkpoint(spent)
}

// report is the end of one attempt at a call.
type report struct {
	function.Outcome
	output, ending string // what the guest logged, and what the host adds
	fuel           int64
	large          bool // it needed more than a turn allows
	outgrown       bool // it has no outcome, and must start again with more
}

// execute runs the entry under the limits. It leaves the guest's memory as the guest did.
func (in *instance) execute(r run) report {
	spare := scratches.Get().(*scratch)
	r.memory, r.state, r.pending, r.result = in.memory, overlay{r.inv.State, spare.written}, spare.pending[:0], spare.result[:0]
	in.run = r
	in.fuel.Set(sliceFuel)
	in.stack.Set(sliceStackBytes)
	var err error
	in.memory.Use(func() { err = in.machine.run() })

	done := report{output: string(in.output), large: in.large, outgrown: errors.Is(in.stopped, errOutgrown)}
	done.fuel = in.spent + in.hostFuel + sliceFuel - int64(in.fuel.Get())
	switch {
	case done.outgrown:
	case in.refusal != nil || err != nil:
		done.Err, done.ending = in.failure(err)
	default:
		done.Result, done.Effects, done.Shareable = append([]byte(nil), in.result...), in.effects, !in.personal
	}
	if in.forget(spare); done.large || in.machine.StackUsed() > tryStackBytes {
		in.machine.ShrinkStack(tryStackBytes)
	}
	return done
}

// scratch is space that calls pass on. Besides saving garbage, it spares a call the page faults of new memory, which would pass for the guest's.
type scratch struct {
	written         changes
	pending, result []byte
}

var scratches = sync.Pool{New: func() any { return &scratch{written: changes{}} }}

// forget drops the last call, and passes on its scratch space if that is small.
func (in *instance) forget(spare *scratch) {
	const mostBytes, mostKeys = 512 << 10, 8
	if spare.pending, spare.result = in.pending, in.result; cap(in.pending)+cap(in.result) <= mostBytes && len(spare.written) <= mostKeys {
		clear(spare.written)
		scratches.Put(spare)
	}
	in.run = run{memory: in.memory, ticks: in.ticks}
}

func failed(code call.Code, format string, args ...any) report {
	return report{Outcome: function.Outcome{Err: call.Errorf(code, format, args...)}}
}
