package errata

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

func (r *rewriter) replaceOnARM64(in *wasm.Instruction) bool {
	switch in.Op {
	case wasm.I32RemU, wasm.I64RemU:
		r.remainder(widthOf(in.Op), wasm.I32DivU)
	case wasm.I32RemS, wasm.I64RemS:
		r.remainder(widthOf(in.Op), wasm.I32DivS)
	case wasm.I32Popcnt: // it counts the whole register, whose upper half a signed load may have set
		r.out = r.out.Op(wasm.I64ExtendI32U).Op(wasm.I64Popcnt).Op(wasm.I32WrapI64)
	case wasm.Call, wasm.CallIndirect:
		r.computeArguments(in)
		return false
	default:
		return false
	}
	return true
}

// remainder is a - a/b*b. The compiler's own gives the quotient and the remainder one name, so an evicted quotient is lost.
func (r *rewriter) remainder(w width, divide wasm.Op) {
	a, b := r.spare(w.integer, 0), r.spare(w.integer, 1)
	r.out = r.out.Op(wasm.LocalSet, b)
	if divide == wasm.I32DivS { // 1 leaves the same remainder as -1, by which the division may overflow
		r.out = w.push(r.out, 1).Op(wasm.LocalGet, b).Op(wasm.LocalGet, b)
		r.out = w.with(r.out, wasm.I32Eq, -1).Op(wasm.Select).Op(wasm.LocalSet, b)
	}
	r.out = r.out.Op(wasm.LocalTee, a).Op(wasm.LocalGet, a).Op(wasm.LocalGet, b).Op(w.op(divide)).
		Op(wasm.LocalGet, b).Op(w.op(wasm.I32Mul)).Op(w.op(wasm.I32Sub))
}

// computeArguments adds zero to the integers of a long call, so that none is a constant.
// A constant has one name at all the calls that pass it, and is lost if the address of a distant slot evicts it.
func (r *rewriter) computeArguments(in *wasm.Instruction) {
	const nearSlots = 32
	callee := r.module.Callee(in)
	if len(callee.Params)+len(callee.Results) <= nearSlots {
		return
	}
	operands := callee.Params
	if in.Op == wasm.CallIndirect {
		operands = append(slices.Clip(operands), wasm.I32)
	}
	for i, t := range slices.Backward(operands) {
		r.out = r.out.Op(wasm.LocalSet, r.spare(t, i))
	}
	for i, t := range operands {
		switch r.out = r.out.Op(wasm.LocalGet, r.spare(t, i)); t {
		case wasm.I32:
			r.out = narrow.with(r.out, wasm.I32Add, 0)
		case wasm.I64:
			r.out = wide.with(r.out, wasm.I32Add, 0)
		}
	}
}
