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
	Stack      = "$stack"     // an i64 global: a call of a large function spends a guess at its frame's bytes
)

// GlobalName is the name under which the guest's nth mutable global is exported.
func GlobalName(n int) string { return fmt.Sprint("$global", n) }

const (
	// maxDebt bounds the instructions that any path runs between two charges. Charging each basic block
	// would be exact, but most blocks are a few instructions long, and a charge takes four.
	maxDebt      = 128
	maxUnchecked = 512 // the same between two checks
	checkCost    = 24  // of entering a function or going round a loop; stands for the debt that is forgotten there
	callCost     = 8
	indirectCost = maxDebt / 4 // stands for the debt of a callee that doesn't check

	// Frames are bounded by their functions' sizes. Those of small ones need no count, since checks come too often for them to pile up.
	maxSmallSize = 384
	// A count of frames that are long gone would call the host for nothing, so very large ones are given back.
	refundedBytes = 1 << 10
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
	p := program{
		module:     m,
		checkpoint: m.AddImports(wasm.Import{Module: HostModule, Name: Checkpoint, Type: m.TypeIndex(wasm.Type{})}),
		fuel:       export(Fuel, m.AddGlobal(wasm.I64)),
		stack:      export(Stack, m.AddGlobal(wasm.I64)),
		length:     m.AddGlobal(wasm.I32),
		summaries:  make([]summary, len(m.Functions)),
	}
	for i := range m.Functions {
		p.meter(i, 0)
	}
}

type program struct {
	module              *wasm.Module
	checkpoint          uint32 // a function
	fuel, stack, length uint32 // globals
	summaries           []summary
}

// A summary tells callers about a function. One that is small, and on no cycle of such, leaves checking to them.
type summary struct {
	begun, done bool
	arrears           // that it leaves to its caller
	size        int64 // of the longest chain of calls from it that has no check
}

// arrears are the most instructions that a path to some point has run since it was last charged, and last checked.
type arrears struct{ debt, unchecked int64 }

func (a *arrears) join(b arrears) {
	a.debt, a.unchecked = max(a.debt, b.debt), max(a.unchecked, b.unchecked)
}

func (a *arrears) grow(n int64) { a.debt, a.unchecked = a.debt+n, a.unchecked+n }

// meter rewrites a function, after those that it calls if it can.
func (p *program) meter(index, depth int) {
	const maxDepth = 1000
	s, f := &p.summaries[index], &p.module.Functions[index]
	if s.begun || depth > maxDepth {
		return
	}
	s.begun = true
	locals := int64(p.module.LocalCount(*f))
	size, below, values, mayRecur := locals, int64(0), locals, false
	for in := range f.Body.Instructions() {
		many := p.manyValues(in)
		size, values = size+1+many, values+many
		if callee := int(in.Index) - len(p.module.Imports); in.Op == wasm.Call && callee >= 0 {
			p.meter(callee, depth+1)
			below, mayRecur = max(below, p.summaries[callee].size), mayRecur || !p.summaries[callee].done
		}
		mayRecur = mayRecur || in.Op == wasm.CallIndirect
	}
	r := rewriter{program: p, in: f.Body, out: make(wasm.Code, 0, len(f.Body)*11/8+64), blocks: []block{{}}}
	checks := mayRecur || size+below > maxSmallSize
	if frame := 64 + 8*values + size/4; size > maxSmallSize {
		r.enterLarge(f, frame)
	} else if checks {
		r.check(checkCost)
	}
	r.grow(locals / 8)
	r.body()
	if f.Body, s.done = r.out, true; !checks {
		s.arrears, s.size = r.arrears, size+below
	}
}

// manyValues is how many values an instruction may put in its frame, if that is more than one.
func (p *program) manyValues(in *wasm.Instruction) int64 {
	m, index := p.module, int64(-1)
	switch callee := int(in.Index) - len(m.Imports); {
	case in.Op == wasm.Call && callee >= 0:
		index = int64(m.Functions[callee].Type)
	case in.Op == wasm.CallIndirect:
		index = int64(in.Index)
	case in.Op == wasm.Block, in.Op == wasm.If, in.Op == wasm.Loop:
		index = in.Value
	}
	if index < 0 || index >= int64(len(m.Types)) {
		return 0
	}
	values := m.Types[index].Results
	if in.Op == wasm.Loop && len(m.Types[index].Params) > len(values) { // which each round may change
		values = m.Types[index].Params
	}
	if len(values) <= 1 {
		return 0
	}
	return int64(len(values))
}

// rewriter meters one function.
type rewriter struct {
	*program
	arrears
	in, out wasm.Code
	blocks  []block

	// If there is a refund, the body is inside a block of its own. It is added to what the count was, so that refunds can't pile up.
	refund    int64
	stackLeft uint32 // a local
}

// block is an open block, loop or if.
type block struct {
	entry, exit arrears
	loop        bool // a branch to it goes back to a check
}

func (r *rewriter) enterLarge(f *wasm.Function, frame int64) {
	r.spend(r.stack, frame)
	r.spend(r.fuel, checkCost)
	r.out = r.out.Op(wasm.GlobalGet, r.fuel).Op(wasm.GlobalGet, r.stack).Op(wasm.I64Or)
	if r.checkpointIfNegative(); frame > refundedBytes {
		r.refund, r.stackLeft = frame, uint32(r.module.LocalCount(*f))
		f.Locals = append(slices.Clip(f.Locals), wasm.Locals{Count: 1, Type: wasm.I64})
		r.out = r.out.Op(wasm.GlobalGet, r.stack).Op(wasm.LocalSet, r.stackLeft)
		r.out = r.out.Begin(wasm.Block, int64(r.module.TypeIndex(wasm.Type{Results: r.module.Types[f.Type].Results})))
	}
}

func (r *rewriter) body() {
	constant := int64(-1)
	for in := range r.in.Instructions() {
		r.instruction(in, constant)
		if constant = -1; in.Op == wasm.I32Const {
			constant = in.Value
		}
	}
	if r.refund > 0 {
		r.out = r.out.Op(wasm.LocalGet, r.stackLeft).I64(r.refund).Op(wasm.I64Add).Op(wasm.GlobalSet, r.stack).Op(wasm.End)
	}
}

// instruction is told the value of the one before, if that was a constant, or else -1.
func (r *rewriter) instruction(in *wasm.Instruction, constant int64) {
	if r.unchecked >= maxUnchecked {
		r.check(r.debt)
	} else if r.debt >= maxDebt || in.Op == wasm.Loop && r.debt > checkCost { // else each round would pay for the way in
		r.spend(r.fuel, r.debt)
		r.debt = 0
	}
	if in.Op != wasm.Block && in.Op != wasm.Loop && in.Op != wasm.End { // no code: a switch opens hundreds
		r.grow(1)
	}
	encoded := r.in.Bytes(in)
	switch outermost := uint32(len(r.blocks) - 1); in.Op {
	case wasm.Br, wasm.BrIf:
		r.leave(in.Index)
	case wasm.BrTable:
		for _, label := range r.in.Labels(in) {
			r.leave(label)
		}
	case wasm.Block, wasm.Loop:
		r.blocks = append(r.blocks, block{loop: in.Op == wasm.Loop})
	case wasm.If:
		r.blocks = append(r.blocks, block{entry: r.arrears, exit: r.arrears})
	case wasm.Else:
		r.leave(0)
		r.arrears = r.blocks[outermost].entry
	case wasm.End:
		if !r.blocks[outermost].loop {
			r.join(r.blocks[outermost].exit)
		}
		r.blocks = r.blocks[:outermost]
	case wasm.Return:
		if r.leave(outermost); r.refund > 0 {
			encoded = wasm.Code{}.Op(wasm.Br, outermost)
		}
	case wasm.Call:
		r.grow(callCost)
		if callee := int(in.Index) - len(r.module.Imports); callee >= 0 {
			r.debt, r.unchecked = r.debt+r.summaries[callee].debt, r.unchecked+r.summaries[callee].unchecked
		}
	case wasm.CallIndirect:
		r.grow(callCost + indirectCost)
	case wasm.MemoryGrow:
		r.check(r.debt + checkCost)
	case wasm.MemoryCopy, wasm.MemoryFill:
		if constant >= 0 && constant <= 4*maxDebt {
			r.grow(callCost + constant/4)
		} else {
			r.chargeLength()
		}
	}
	r.out = append(r.out, encoded...)
	switch in.Op {
	case wasm.Loop:
		r.check(checkCost)
	case wasm.Br, wasm.BrTable, wasm.Return, wasm.Unreachable:
		r.arrears = arrears{}
	}
}

// leave carries the arrears along a branch.
func (r *rewriter) leave(label uint32) { r.blocks[len(r.blocks)-1-int(label)].exit.join(r.arrears) }

// chargeLength charges a unit for each byte of a bulk operation before it runs: untouched pages are that slow.
func (r *rewriter) chargeLength() {
	r.out = r.out.Op(wasm.GlobalSet, r.length).
		Op(wasm.GlobalGet, r.fuel).Op(wasm.GlobalGet, r.length).Op(wasm.I64ExtendI32U).Op(wasm.I64Sub).Op(wasm.GlobalSet, r.fuel)
	r.check(r.debt + checkCost)
	r.out = r.out.Op(wasm.GlobalGet, r.length)
}

// check charges a cost that covers the debt, and calls the host if the fuel is spent.
func (r *rewriter) check(cost int64) {
	r.spend(r.fuel, cost)
	r.arrears = arrears{}
	r.out = r.out.Op(wasm.GlobalGet, r.fuel)
	r.checkpointIfNegative()
}

func (r *rewriter) checkpointIfNegative() {
	r.out = r.out.I64(0).Op(wasm.I64LtS).Begin(wasm.If, wasm.Void).Op(wasm.Call, r.checkpoint).Op(wasm.End)
}

func (r *rewriter) spend(global uint32, amount int64) {
	r.out = r.out.Op(wasm.GlobalGet, global).I64(amount).Op(wasm.I64Sub).Op(wasm.GlobalSet, global)
}
