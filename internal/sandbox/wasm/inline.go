package wasm

import "slices"

// Inline gives f with each call to a chosen function replaced by its body. Those have at most one result, and none may reach itself through the others.
func (m *Module) Inline(f Function, chosen []uint32) Function {
	f.Locals = slices.Clone(f.Locals)
	e := expander{Module: m, chosen: chosen, caller: f, frames: map[uint32]uint32{}}
	e.copy(f.Body, 0, false)
	e.caller.Body = e.out
	return e.caller
}

// expander rewrites one function.
type expander struct {
	*Module
	chosen []uint32
	caller Function
	frames map[uint32]uint32 // the first of the caller's locals that stand for a callee's; its calls never overlap
	out    Code
}

func (e *expander) copy(body Code, firstLocal uint32, inlined bool) {
	depth := uint32(0)
	for in := range body.Instructions() {
		switch {
		case in.Op == Call && slices.Contains(e.chosen, in.Index):
			e.expand(in.Index)
			continue
		case in.Op >= LocalGet && in.Op <= LocalTee:
			e.out = e.out.Op(in.Op, firstLocal+in.Index)
			continue
		case in.Op == Return && inlined:
			e.out = e.out.Op(Br, depth)
			continue
		case in.Op == Block, in.Op == Loop, in.Op == If:
			depth++
		case in.Op == End:
			depth--
		}
		e.out = append(e.out, body.Bytes(in)...)
	}
}

func (e *expander) expand(index uint32) {
	callee := e.Functions[int(index)-len(e.Imports)]
	signature, locals := e.Types[callee.Type], e.localTypes(callee)
	first, known := e.frames[index]
	if !known {
		first = uint32(e.LocalCount(e.caller))
		e.frames[index] = first
		for _, t := range locals {
			e.caller.Locals = append(e.caller.Locals, Locals{1, t})
		}
	}
	for i, t := range slices.Backward(locals) {
		if i >= len(signature.Params) {
			e.out = e.out.Zero(t)
		}
		e.out = e.out.Op(LocalSet, first+uint32(i))
	}
	e.out = append(e.out.Op(Block), append(slices.Clone(signature.Results), Void&0x7f)[0])
	e.copy(callee.Body, first, true)
}

// Zero appends a type's zero.
func (c Code) Zero(valueType byte) Code {
	switch valueType {
	case I64:
		return c.I64(0)
	case F32:
		return append(c.Op(F32Const), 0, 0, 0, 0)
	case F64:
		return append(c.Op(F64Const), 0, 0, 0, 0, 0, 0, 0, 0)
	}
	return c.I32(0)
}
