// Package meter rewrites a module so that it counts its own work and calls, and calls the host after so much of either.
//
// Go can't preempt compiled guest code, so these calls are the only way to stop a guest, and the only
// points at which the garbage collector can stop the world.
package meter

import (
	"fmt"
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// What a metered module imports and exports.
const (
	HostModule = "tagalong_meter"
	Checkpoint = "checkpoint" // called when Fuel or Stack is negative
	Fuel       = "$fuel"      // an i64 global: about one unit is spent per instruction
	Stack      = "$stack"     // an i64 global: each call spends a guess at its frame's bytes, and gives none back
)

// GlobalName is the name under which the guest's nth mutable global is exported.
func GlobalName(n int) string { return fmt.Sprint("$global", n) }

const (
	// maxDebt bounds the instructions that any path runs between two charges. Charging each basic block
	// would be exact, but most blocks are a few instructions long, and a charge takes four.
	maxDebt   = 128
	checkCost = 24 // of entering a function or going round a loop; stands for the debt that is forgotten there
	callCost  = 8
)

// Instrument meters m, and exports its mutable globals so that the host can restore them.
func Instrument(m *wasm.Module) {
	mutable := 0
	export := func(name string, index uint32) uint32 {
		m.Exports = append(m.Exports, wasm.Export{Name: name, Kind: wasm.GlobalExport, Index: index})
		return index
	}
	for i, global := range m.Globals {
		if global.Mutable {
			export(GlobalName(mutable), uint32(i))
			mutable++
		}
	}
	r := rewriter{
		module:     m,
		checkpoint: m.AddImports(wasm.Import{Module: HostModule, Name: Checkpoint, Type: m.TypeIndex(wasm.Type{})}),
		fuel:       export(Fuel, m.AddGlobal(wasm.I64)),
		stack:      export(Stack, m.AddGlobal(wasm.I64)),
		length:     m.AddGlobal(wasm.I32),
	}
	for i, f := range m.Functions {
		m.Functions[i].Body = r.function(f)
	}
}

type rewriter struct {
	module              *wasm.Module
	checkpoint          uint32 // a function
	fuel, stack, length uint32 // globals

	out    wasm.Code
	debt   int64 // the most instructions that a path to here has run since it was last charged
	blocks []block
}

// block is an open block, loop or if.
type block struct {
	entryDebt, exitDebt int64
}

func (r *rewriter) function(f wasm.Function) wasm.Code {
	size, calls := int64(0), false
	for in := range f.Body.Instructions() {
		size++
		calls = calls || in.Op == wasm.Call || in.Op == wasm.CallIndirect
	}
	locals := int64(r.module.LocalCount(f))
	r.out, r.debt, r.blocks = make(wasm.Code, 0, len(f.Body)*5/4), locals, []block{{}}
	if calls {
		r.add(r.stack, -(64 + 8*locals + size/4))
		r.add(r.fuel, -checkCost)
		r.out = r.out.Op(wasm.GlobalGet, r.fuel).Op(wasm.GlobalGet, r.stack).Op(wasm.I64Or)
		r.checkpointIfNegative()
	} else if size+locals > maxDebt {
		r.check()
	}
	var previous wasm.Instruction
	for in := range f.Body.Instructions() {
		r.instruction(in, previous)
		previous = in
	}
	return r.out
}

func (r *rewriter) instruction(in, previous wasm.Instruction) {
	if r.debt >= maxDebt {
		r.add(r.fuel, -r.debt)
		r.debt = 0
	}
	r.debt++
	for _, label := range in.Labels {
		r.leave(label)
	}
	switch in.Op {
	case wasm.Block, wasm.Loop:
		r.debt-- // no code: a switch opens hundreds
		r.blocks = append(r.blocks, block{})
	case wasm.If:
		r.blocks = append(r.blocks, block{entryDebt: r.debt, exitDebt: r.debt})
	case wasm.Else:
		r.leave(0)
		r.debt = r.blocks[len(r.blocks)-1].entryDebt
	case wasm.End:
		last := len(r.blocks) - 1
		r.debt = max(r.debt-1, r.blocks[last].exitDebt)
		r.blocks = slices.Delete(r.blocks, last, last+1)
	case wasm.Call, wasm.CallIndirect:
		r.debt += callCost
	case wasm.MemoryGrow:
		r.check()
	case wasm.MemoryCopy, wasm.MemoryFill:
		if previous.Op == wasm.I32Const && previous.Value >= 0 && previous.Value <= 4*maxDebt {
			r.debt += callCost + previous.Value/4
		} else {
			r.chargeLength()
		}
	}
	r.out = append(r.out, in.Bytes...)
	switch in.Op {
	case wasm.Loop:
		r.check()
	case wasm.Br, wasm.BrTable, wasm.Return, wasm.Unreachable:
		r.debt = 0
	}
}

// leave carries the debt along a branch.
func (r *rewriter) leave(label uint32) {
	target := &r.blocks[len(r.blocks)-1-int(label)]
	target.exitDebt = max(target.exitDebt, r.debt)
}

// chargeLength charges a unit for each byte of a bulk operation before it runs: untouched pages are that slow.
func (r *rewriter) chargeLength() {
	r.out = r.out.Op(wasm.GlobalSet, r.length).
		Op(wasm.GlobalGet, r.fuel).Op(wasm.GlobalGet, r.length).Op(wasm.I64ExtendI32U).Op(wasm.I64Sub).Op(wasm.GlobalSet, r.fuel)
	r.check()
	r.out = r.out.Op(wasm.GlobalGet, r.length)
}

func (r *rewriter) check() {
	r.add(r.fuel, -checkCost)
	r.debt = max(0, r.debt-checkCost)
	r.out = r.out.Op(wasm.GlobalGet, r.fuel)
	r.checkpointIfNegative()
}

func (r *rewriter) checkpointIfNegative() {
	r.out = r.out.I64(0).Op(wasm.I64LtS).Begin(wasm.If, wasm.Void).Op(wasm.Call, r.checkpoint).Op(wasm.End)
}

func (r *rewriter) add(global uint32, amount int64) {
	r.out = r.out.Op(wasm.GlobalGet, global).I64(amount).Op(wasm.I64Add).Op(wasm.GlobalSet, global)
}
