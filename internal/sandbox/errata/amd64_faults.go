package errata

import "tagalong/internal/sandbox/wasm"

// The register allocator may evict a value at any instruction, and reloads it as it was where it was defined. It sees no branch within an operator.
// So an operator goes wrong if it changes a register and uses it later, or has branches of its own. The substitutes here do neither.

func (r *rewriter) replaceOnAMD64(in *wasm.Instruction) bool {
	switch in.Op {
	case wasm.Select, wasm.SelectTyped:
		switch r.operands.Peek(1) {
		case wasm.F32:
			r.selectBits(narrow)
		case wasm.F64:
			r.selectBits(wide)
		default:
			return false
		}
	case wasm.F32Copysign, wasm.F64Copysign:
		r.copySign(widthOf(in.Op))
	case wasm.F32ConvertI64U:
		r.convertUnsigned(wasm.F32ConvertI64S, wasm.F32Mul)
	case wasm.F64ConvertI64U:
		r.convertUnsigned(wasm.F64ConvertI64S, wasm.F64Mul)
	default:
		return false
	}
	return true
}

// selectBits chooses between two floats as integers.
func (r *rewriter) selectBits(w width) {
	second, condition := r.spare(w.integer, 0), r.spare(wasm.I32, 1)
	r.out = r.out.Op(wasm.LocalSet, condition).Op(w.toBits).Op(wasm.LocalSet, second).Op(w.toBits).
		Op(wasm.LocalGet, second).Op(wasm.LocalGet, condition).Op(wasm.Select).Op(w.toFloat)
}

// copySign is x&^sign | y&sign.
func (r *rewriter) copySign(w width) {
	sign, signOfY := int64(-1)<<(w.bits-1), r.spare(w.integer, 0)
	r.out = w.with(r.out.Op(w.toBits), wasm.I32And, sign).Op(wasm.LocalSet, signOfY)
	r.out = w.with(r.out.Op(w.toBits), wasm.I32And, ^sign).Op(wasm.LocalGet, signOfY).Op(w.op(wasm.I32Or)).Op(w.toFloat)
}

// convertUnsigned is signed(x>>top | x&top) * signed(top+1), where top is x's highest bit. The lowest bit is kept for the rounding.
func (r *rewriter) convertUnsigned(signed, multiply wasm.Op) {
	x, top := r.spare(wasm.I64, 0), r.spare(wasm.I64, 1)
	r.out = r.out.Op(wasm.LocalTee, x).Op(wasm.LocalGet, x).I64(63).Op(wasm.I64ShrU).Op(wasm.LocalTee, top).Op(wasm.I64ShrU).
		Op(wasm.LocalGet, x).Op(wasm.LocalGet, top).Op(wasm.I64And).Op(wasm.I64Or).Op(signed).
		Op(wasm.LocalGet, top).I64(1).Op(wasm.I64Add).Op(signed).Op(multiply)
}

// replaceZeroCount sets every bit from the first one onwards, and counts those that are left clear.
func (r *rewriter) replaceZeroCount(op wasm.Op) bool {
	if op != wasm.I32Clz && op != wasm.I64Clz && op != wasm.I32Ctz && op != wasm.I64Ctz {
		return false
	}
	w := widthOf(op)
	x := r.spare(w.integer, 0)
	if op == w.op(wasm.I32Ctz) {
		r.out = w.with(r.out.Op(wasm.LocalTee, x).Op(wasm.LocalGet, x), wasm.I32Mul, -1).Op(w.op(wasm.I32Or))
	} else {
		for shift := int64(1); shift < w.bits; shift *= 2 {
			r.out = w.with(r.out.Op(wasm.LocalTee, x).Op(wasm.LocalGet, x), wasm.I32ShrU, shift).Op(w.op(wasm.I32Or))
		}
	}
	r.out = w.with(r.out, wasm.I32Xor, -1).Op(w.op(wasm.I32Popcnt))
	return true
}
