// Package errata rewrites a module so that it has none of the forms that wazero 1.12.0 compiles wrongly.
//
// Each rewrite gives the same results and traps. journal/bugs/functions/miscompiled-code.md has the causes.
package errata

import (
	"runtime"
	"slices"

	"golang.org/x/sys/cpu"

	"tagalong/internal/sandbox/wasm"
)

// Backend is one of the compiler's ways to make machine code.
type Backend int

// The backends.
const (
	AMD64    Backend = iota
	OldAMD64         // with no instructions that count zeros
	ARM64
)

// Here is the backend for this processor.
func Here() Backend {
	switch {
	case runtime.GOARCH == "arm64":
		return ARM64
	case cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT:
		return AMD64
	}
	return OldAMD64
}

// Avoid rewrites m for a backend.
func Avoid(m *wasm.Module, backend Backend) {
	for i, f := range m.Functions {
		f.Locals = slices.Clip(f.Locals)
		r := rewriter{module: m, function: &f, backend: backend, operands: m.Operands(f), out: make(wasm.Code, 0, len(f.Body)+32), run: run{first: true}}
		for in := range f.Body.Instructions() {
			if r.separate(in); !r.replace(in) {
				r.out = append(r.out, f.Body.Bytes(in)...)
			}
			r.operands.Step(in)
		}
		f.Body = r.out
		m.Functions[i] = f
	}
}

// rewriter rewrites one function.
type rewriter struct {
	module   *wasm.Module
	function *wasm.Function
	backend  Backend
	operands *wasm.Operands
	out      wasm.Code
	run      run
	spares   map[spare]uint32
}

// replace writes a substitute for an instruction, if it needs one.
func (r *rewriter) replace(in *wasm.Instruction) bool {
	if r.backend == ARM64 {
		return r.replaceOnARM64(in)
	}
	return r.replaceOnAMD64(in) || r.backend == OldAMD64 && r.replaceZeroCount(in.Op)
}

type spare struct {
	valueType byte
	n         int
}

// spare gives the nth added local of a type. None holds a value from one substitute to the next.
func (r *rewriter) spare(valueType byte, n int) uint32 {
	if r.spares == nil {
		r.spares = map[spare]uint32{}
	}
	local, ok := r.spares[spare{valueType, n}]
	if !ok {
		local = uint32(r.module.LocalCount(*r.function))
		r.spares[spare{valueType, n}] = local
		r.function.Locals = append(r.function.Locals, wasm.Locals{Count: 1, Type: valueType})
	}
	return local
}

// A width lets a substitute be written once for 32 and 64 bits.
type width struct {
	bits            int64
	integer         byte
	toBits, toFloat wasm.Op
}

var (
	narrow = width{32, wasm.I32, wasm.I32ReinterpretF32, wasm.F32ReinterpretI32}
	wide   = width{64, wasm.I64, wasm.I64ReinterpretF64, wasm.F64ReinterpretI64}
)

// widthOf is that of an instruction's result.
func widthOf(op wasm.Op) width {
	if t := op.Signature().Results[0]; t == wasm.I64 || t == wasm.F64 {
		return wide
	}
	return narrow
}

// op gives this width's form of a comparison or arithmetic of i32.
func (w width) op(op wasm.Op) wasm.Op {
	if w == narrow {
		return op
	}
	return op.Wide()
}

// push appends a constant.
func (w width) push(c wasm.Code, value int64) wasm.Code {
	if w == narrow {
		return c.I32(int32(value))
	}
	return c.I64(value)
}

// with appends an operation of i32, in this width, whose second operand is a constant.
func (w width) with(c wasm.Code, op wasm.Op, value int64) wasm.Code {
	return w.push(c, value).Op(w.op(op))
}
