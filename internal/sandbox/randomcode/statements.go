package randomcode

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// some writes a few statements, if the function has any left. A statement leaves the stack as it was.
func (f *function) some() {
	for n := 1 + f.IntN(3); n > 0 && f.left > 0; n-- {
		f.left--
		pick(f.dice, f.statements...)()
	}
}

func (f *function) assign() {
	t := pick(f.dice, valueTypes...)
	f.value(t, f.depth)
	f.keep(t)
}

// keep takes operands into variables.
func (f *function) keep(types ...byte) {
	for _, t := range slices.Backward(types) {
		f.op(wasm.LocalSet, f.variable(t))
	}
}

// rotate exchanges variables, which a loop must then do in parallel.
func (f *function) rotate() {
	types := f.types(12)
	f.all(types, 0)
	f.keep(types...)
}

func (f *function) setGlobal() {
	t := pick(f.dice, valueTypes...)
	f.value(t, f.depth)
	f.op(wasm.GlobalSet, f.global(t))
}

func (f *function) store() {
	op, offset := pick(f.dice, span(wasm.I32Store, wasm.I64Store32)...), f.address(f.depth-1)
	t := op.Signature().Params[1]
	f.value(t, f.depth)
	f.settle(t)
	f.op(op, 0, offset)
}

func (f *function) repoint() {
	f.address(f.depth)
	f.op(wasm.LocalSet, f.pointer)
}

func (f *function) bulk() {
	most := pick[int32](f.dice, 16, 16, scratchEnd/2, scratchEnd/2, 16<<10)
	for range 2 {
		if f.address(f.depth - 1); most > scratchEnd {
			f.code = f.code.I32(farAt + f.Int32N(most)).Op(wasm.I32Add)
		}
	}
	if f.below(most, f.depth-1); f.oneIn(2) {
		f.op(wasm.MemoryCopy, 0, 0)
	} else {
		f.op(wasm.MemoryFill, 0)
	}
}

// recur goes deep enough for the engine to move the stack.
func (f *function) recur() {
	f.code = f.code.I32(0).Op(wasm.I32Load, 0, recursionsAt)
	f.open(wasm.If, wasm.Type{})
	f.code = f.code.I32(0).I32(0).Op(wasm.I32Load, 0, recursionsAt).I32(1).Op(wasm.I32Sub).Op(wasm.I32Store, 0, recursionsAt)
	f.all(f.own.Params, 0)
	f.op(wasm.Call, uint32(len(f.module.Imports)+len(f.module.Functions)))
	f.keep(f.own.Results...)
	f.close()
}

func (f *function) call() {
	callee := pick(f.dice, append([]uint32{ticksImport}, slices.Repeat(f.callees, 4)...)...)
	f.all(f.signature(callee).Params, pick(f.dice, 0, 0, 1))
	f.callWithOperands(callee)
}

func (f *function) callWithOperands(callee uint32) {
	signature := f.signature(callee)
	if place := int32(callee) - int32(len(f.module.Imports)); place >= 0 && f.oneIn(3) {
		if !f.careful() {
			place = pick[int32](f.dice, -1, 1<<20)
		}
		f.code = f.code.I32(place).Op(wasm.CallIndirect, f.module.TypeIndex(signature), 0)
	} else {
		f.op(wasm.Call, callee)
	}
	f.keep(signature.Results...)
}

func (f *function) open(op wasm.Op, t wasm.Type) {
	blockType := int64(wasm.Void)
	if len(t.Params) == 0 && len(t.Results) == 1 {
		blockType = int64(t.Results[0]) - 0x80
	} else if !t.Empty() {
		blockType = int64(f.module.TypeIndex(t))
	}
	opened := label{types: t.Results}
	if op == wasm.Loop {
		opened = label{types: t.Params, loop: true}
	}
	f.code, f.labels = f.code.Begin(op, blockType), append(f.labels, opened)
}

func (f *function) close() { f.code, f.labels = f.code.Op(wasm.End), f.labels[:len(f.labels)-1] }

func (f *function) nest() {
	most := pick(f.dice, 0, 0, 2, 12)
	t := wasm.Type{Params: f.types(most), Results: f.types(most)}
	f.structure(t, 1)
	f.keep(t.Results...)
}

// structure writes a block, an if or a loop, and its parameters.
func (f *function) structure(t wasm.Type, depth int) {
	f.all(t.Params, depth)
	op := pick(f.dice, wasm.Block, wasm.If, wasm.Loop)
	if op == wasm.If {
		f.condition(depth)
	}
	f.open(op, t)
	f.keep(t.Params...)
	if f.some(); op == wasm.Loop {
		f.branchTo(0)
	}
	if f.all(t.Results, depth); op == wasm.If && (!t.Empty() || f.oneIn(2)) {
		f.op(wasm.Else)
		f.keep(t.Params...)
		f.some()
		f.all(t.Results, depth)
	}
	f.close()
}

func (f *function) label(n uint32) label { return f.labels[len(f.labels)-1-int(n)] }

// again pushes whether a loop may go round once more.
func (f *function) again() {
	f.code = f.code.I32(0).Op(wasm.LocalGet, f.rounds).I32(1).Op(wasm.I32Sub).Op(wasm.LocalTee, f.rounds).Op(wasm.I32LtS)
}

// anyLabel seldom gives the function's own, since a return skips the saving of variables.
func (f *function) anyLabel() uint32 {
	if len(f.labels) == 1 || f.oneIn(10) {
		return uint32(len(f.labels) - 1)
	}
	return uint32(f.IntN(len(f.labels) - 1))
}

func (f *function) branchIf() {
	f.open(wasm.Block, wasm.Type{})
	f.branchTo(pick(f.dice, 0, f.anyLabel()))
	f.assign()
	f.close()
}

func (f *function) branchTo(n uint32) {
	target := f.label(n)
	if f.all(target.types, 1); target.loop {
		f.again()
	} else {
		f.condition(f.depth - 1)
	}
	f.op(wasm.BrIf, n)
	f.keep(target.types...)
}

// earlyExit may leave for good, and then has code that can't be reached.
func (f *function) earlyExit() {
	n := f.anyLabel()
	target := f.label(n)
	if target.loop {
		f.again()
	} else {
		f.condition(f.depth - 1)
	}
	f.open(wasm.If, wasm.Type{})
	switch f.all(target.types, 1); {
	case !f.careful():
		f.op(wasm.Unreachable)
	case f.oneIn(3):
		f.branchAmong(n + 1)
	case int(n) == len(f.labels)-2:
		f.op(wasm.Return)
	default:
		f.op(wasm.Br, n+1)
	}
	if f.oneIn(3) {
		f.code = f.code.Op(wasm.Select).Op(wasm.Drop)
		f.some()
	}
	f.close()
}

// branchAmong goes by a table to a label, or to any block that takes the same values.
func (f *function) branchAmong(n uint32) {
	targets := []uint32{n}
	for other := range uint32(len(f.labels) - 1) {
		if !f.label(other).loop && slices.Equal(f.label(other).types, f.label(n).types) {
			targets = append(targets, other)
		}
	}
	if f.oneIn(4) {
		f.value(wasm.I32, f.depth)
	} else {
		f.below(8, f.depth)
	}
	labels := []uint32{f.Uint32N(8)} // their number, less the default
	for range labels[0] + 1 {
		labels = append(labels, pick(f.dice, targets...))
	}
	f.op(wasm.BrTable, labels...)
}

func (f *function) table() {
	types, arms := f.types(pick(f.dice, 0, 3)), 1+f.IntN(5)
	for range arms {
		f.open(wasm.Block, wasm.Type{Results: types})
	}
	f.all(types, 1)
	f.branchAmong(0)
	for range arms {
		f.close()
		f.some()
	}
	f.keep(types...)
}

// dispatcher is the loop in which Go's compiler puts a function's basic blocks.
func (f *function) dispatcher() {
	next, arms := f.addLocal(wasm.I32), uint32(2+f.IntN(5))
	f.below(pick[int32](f.dice, 1, 4), 0)
	f.op(wasm.LocalSet, next)
	f.open(wasm.Loop, wasm.Type{})
	labels := []uint32{arms - 1}
	for arm := range arms {
		f.open(wasm.Block, wasm.Type{})
		labels = append(labels, arm)
	}
	f.code = f.code.Op(wasm.LocalGet, next).Op(wasm.BrTable, labels...)
	for arm := range arms {
		f.close()
		f.some()
		target := f.Uint32N(arms)
		if target <= arm {
			f.again()
		} else {
			f.condition(f.depth - 1)
		}
		f.code = f.code.Begin(wasm.If, wasm.Void).I32(int32(target)).Op(wasm.LocalSet, next).Op(wasm.Br, arms-arm).Op(wasm.End)
	}
	f.close()
}
