package sandbox

import (
	"context"
	"reflect"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/wasm"
)

type wazeroMachine struct {
	in     *instance
	ctx    context.Context // leads host functions back to that
	module api.Module
	space  []byte
	free   func()

	export string
	entry  api.Function
	stack  reflect.Value // wazero's own limit is too high, and only it knows how large frames are, so this is its private field
}

func (p *wazeroProgram) newMachine(in *instance) (_ machine, err error) {
	m := &wazeroMachine{in: in, ctx: context.WithValue(context.Background(), instanceKey{}, in)}
	if m.space, m.free, err = memory.Reserve(maxMemoryBytes); err != nil {
		return nil, err
	}
	ctx := experimental.WithMemoryAllocator(m.ctx, experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory { return m }))
	if m.module, err = p.runtime.InstantiateModule(ctx, p.compiled, wazero.NewModuleConfig().WithName("").WithStartFunctions()); err != nil {
		m.free()
		return nil, err
	}
	return m, nil
}

func (m *wazeroMachine) Close() {
	_ = m.module.Close(context.Background())
	m.free()
}

func (m *wazeroMachine) Memory() []byte { return m.space }

// Resize always grows the memory: wazero can't shrink one, but tells the native code of the length whenever one grows.
func (m *wazeroMachine) Resize(size int) {
	linear := m.module.Memory()
	if int(linear.Size()) > size {
		reflect.ValueOf(linear).Elem().FieldByName("Buffer").SetLen(size - wasm.PageBytes)
	}
	linear.Grow((uint32(size) - linear.Size()) / wasm.PageBytes)
}

// Reallocate serves wazero when the memory grows.
func (m *wazeroMachine) Reallocate(size uint64) []byte {
	if running := m.in.inv != nil; running {
		m.in.grow(int(size))
	}
	return m.space[:size:size]
}

// Free leaves the memory to Close.
func (*wazeroMachine) Free() {}

func (m *wazeroMachine) global(name string) global {
	g, _ := m.module.ExportedGlobal(name).(global)
	return g
}

// enter also begins a fresh stack.
func (m *wazeroMachine) enter(name string) bool {
	entry := m.module.ExportedFunction(name)
	if entry != nil {
		m.export, m.entry, m.stack = name, entry, reflect.ValueOf(entry).Elem().FieldByName("stack")
	}
	return entry != nil
}

func (m *wazeroMachine) run() error { return m.entry.CallWithStack(m.ctx, nil) }

// StackUsed is the size to which wazero has doubled the stack.
func (m *wazeroMachine) StackUsed() int { return m.stack.Len() }

func (m *wazeroMachine) ShrinkStack(keep int) {
	if m.StackUsed() > keep {
		m.enter(m.export)
	}
}
