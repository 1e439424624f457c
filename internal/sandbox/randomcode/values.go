package randomcode

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// Operators lists the numeric instructions.
func Operators() []wasm.Op {
	const firstTruncSat, lastTruncSat = 0xfc00, 0xfc07
	return slices.Concat(span(wasm.I32Eqz, wasm.I64Extend32S), span(firstTruncSat, lastTruncSat))
}

func span(first, last wasm.Op) (ops []wasm.Op) {
	for op := first; op <= last; op++ {
		ops = append(ops, op)
	}
	return ops
}

func isFloat(t byte) bool { return t == wasm.F32 || t == wasm.F64 }

func (f *function) chooseOperators() {
	f.operators = map[byte][]wasm.Op{}
	for _, op := range Operators() {
		t := op.Signature().Results[0]
		f.operators[t] = append(f.operators[t], op)
	}
	kept := pick(f.dice, 2, 5, 100)
	for _, t := range valueTypes {
		ops := f.operators[t]
		f.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
		f.operators[t] = ops[:min(kept, len(ops))]
	}
}

func (f *function) all(types []byte, depth int) {
	for _, t := range types {
		f.value(t, depth)
	}
}

// value pushes one of a type.
func (f *function) value(t byte, depth int) {
	switch {
	case depth > 0 && !f.oneIn(6):
		pick(f.dice, f.values...)(t, depth-1)
	case f.oneIn(7):
		f.code = constant(f.code, t, f.word())
	case f.oneIn(7):
		f.op(wasm.GlobalGet, f.global(t))
	default:
		f.op(wasm.LocalGet, f.variable(t))
	}
}

func (f *function) variable(t byte) uint32 { return pick(f.dice, f.variables[t]...) }

func (f *function) global(t byte) uint32 {
	return uint32(plain(t)) + uint32(len(valueTypes)*f.IntN(globals/len(valueTypes)))
}

// careful reports whether to keep the next instruction from trapping.
func (f *function) careful() bool { return !f.reckless || !f.oneIn(4) }

// sized gives the form for an integer type of a comparison or arithmetic of i32.
func sized(t byte, op wasm.Op) wasm.Op {
	if t == wasm.I32 {
		return op
	}
	return op.Wide()
}

func (f *function) operate(t byte, depth int) {
	op := pick(f.dice, f.operators[t]...)
	f.all(op.Signature().Params, depth)
	f.apply(op)
}

// apply writes an operator, after what its last operand needs.
func (f *function) apply(op wasm.Op) {
	const f32ConvertI32S = 0xb2
	params, result := op.Signature().Params, op.Signature().Results[0]
	last := params[len(params)-1]
	switch {
	case op == wasm.I32ReinterpretF32, op == wasm.I64ReinterpretF64, op == wasm.F32Copysign, op == wasm.F64Copysign:
		f.settle(last)
	case op >= sized(last, wasm.I32DivS) && op <= sized(last, wasm.I32RemU) && f.careful():
		f.code = constant(f.code, last, pick[uint64](f.dice, 1, 2, 64)).Op(sized(last, wasm.I32Or))
	case op > wasm.I32WrapI64 && op < f32ConvertI32S && isFloat(last) && !isFloat(result) && f.careful():
		truncate, convert := wasm.I32TruncSatF64S, wasm.F64ConvertI32S
		if last == wasm.F32 {
			truncate, convert = truncate-2, f32ConvertI32S
		}
		f.code = f.code.Op(truncate).I32(1<<30 - 1).Op(wasm.I32And).Op(convert)
	}
	f.op(op)
}

func (f *function) choose(t byte, depth int) {
	f.all([]byte{t, t}, depth)
	if f.condition(depth); f.oneIn(4) {
		f.code = append(f.code.Op(wasm.SelectTyped), 1, t)
	} else {
		f.op(wasm.Select)
	}
}

// condition pushes an i32 of the kinds that compilers fuse with branches.
func (f *function) condition(depth int) {
	switch t := pick(f.dice, wasm.I32, wasm.I64); f.IntN(6) {
	case 0:
		f.value(wasm.I32, depth)
	case 1: // with a global that then changes
		global := f.global(t)
		f.value(t, 0)
		f.code = f.code.Op(wasm.GlobalGet, global).Op(sized(t, wasm.I32LtS))
		f.code = constant(f.code, t, f.word()).Op(wasm.GlobalSet, global)
	case 2:
		sides := []func(){func() { f.code = f.code.Zero(t) }, func() { f.all([]byte{t, t}, depth); f.op(sized(t, wasm.I32And)) }}
		for _, i := range f.Perm(2) {
			sides[i]()
			f.disguise(t)
		}
		f.op(sized(t, pick(f.dice, span(wasm.I32Eq, wasm.I32GeU)...)))
	default:
		op := pick(f.dice, span(wasm.I32Eqz, wasm.F64Ge)...)
		f.all(op.Signature().Params, depth)
		f.op(op)
	}
	for f.oneIn(3) {
		f.code = append(f.code, pick(f.dice,
			wasm.Code{}.Op(wasm.I32Eqz), wasm.Code{}.Op(wasm.I64ExtendI32U).Op(wasm.I64Eqz), wasm.Code{}.Op(wasm.I64ExtendI32U).Op(wasm.I32WrapI64))...)
	}
	if f.oneIn(4) {
		f.some()
	}
}

// disguise may pass the operand through something that an optimizer sees through.
func (f *function) disguise(t byte) {
	switch f.IntN(6) {
	case 0:
		f.code = f.code.Op(wasm.LocalSet, f.scratch[t]).Op(wasm.LocalGet, f.scratch[t])
	case 1:
		f.code = f.code.Zero(t).Op(sized(t, wasm.I32ShrU))
	}
}

// below pushes an i32 that is less than a power of two.
func (f *function) below(bound int32, depth int) {
	f.value(wasm.I32, depth)
	f.code = f.code.I32(bound - 1).Op(wasm.I32And)
}

// address pushes one, and gives an offset for it.
func (f *function) address(depth int) uint32 {
	if !f.careful() {
		f.value(wasm.I32, depth)
		f.code = f.code.I32(pick[int32](f.dice, -1, -wasm.PageBytes)).Op(wasm.I32And).I32(wasm.PageBytes - 8).Op(wasm.I32Or)
		return pick[uint32](f.dice, 0, 1, 4, 7, 1<<31, 1<<32-1)
	}
	switch f.IntN(4) {
	case 0:
		f.code = f.code.I32(f.Int32N(scratchEnd / 4))
	case 1:
		f.op(wasm.LocalGet, f.pointer)
	default:
		f.below(scratchEnd/4, depth)
	}
	return pick(f.dice, 0, 8, f.Uint32N(scratchEnd/2), farAt+f.Uint32N(farBytes)&^pick[uint32](f.dice, 0, 7, 4095))
}

func (f *function) load(t byte, depth int) {
	loads := slices.DeleteFunc(span(wasm.I32Load, wasm.I32Store-1), func(op wasm.Op) bool { return op.Signature().Results[0] != t })
	f.op(pick(f.dice, loads...), 0, f.address(depth))
}

func (f *function) tee(t byte, depth int) {
	f.value(t, depth)
	f.op(wasm.LocalTee, f.variable(t))
}

// holdOver keeps a value on the stack while statements run.
func (f *function) holdOver(t byte, depth int) {
	f.value(t, depth)
	f.some()
}

func (f *function) blockValue(t byte, depth int) { f.structure(wasm.Type{Results: []byte{t}}, depth) }

// special is a value that the host has a part in, or a comparison's.
func (f *function) special(t byte, depth int) {
	const mostPages = 3
	switch {
	case t == wasm.I64:
		f.op(wasm.Call, ticksImport)
	case t != wasm.I32:
		f.input(t)
	case f.oneIn(4):
		f.code = f.code.Op(wasm.MemorySize, 0).I32(mostPages).Op(wasm.I32LtS).Op(wasm.MemoryGrow, 0)
	default:
		f.condition(depth)
	}
}
