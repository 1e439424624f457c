package wasm

import "strings"

// signatures has the types of the loads, stores, constants and numeric instructions, in the order of their opcodes.
var signatures = func() (all [256]Type) {
	op := I32Load
	for _, run := range []struct {
		times      int
		signatures string
	}{
		{1, "i:i i:I i:f i:F"}, {4, "i:i"}, {6, "i:I"}, // loads
		{1, "ii: iI: if: iF: ii: ii: iI: iI: iI:"},         // stores
		{1, ":i i:i :i :I :f :F"},                          // the memory's size, and constants
		{1, "i:i"}, {10, "ii:i"}, {1, "I:i"}, {10, "II:i"}, // comparisons of integers
		{6, "ff:i"}, {6, "FF:i"}, // and of floats
		{3, "i:i"}, {15, "ii:i"}, {3, "I:I"}, {15, "II:I"}, // arithmetic of integers
		{7, "f:f"}, {7, "ff:f"}, {7, "F:F"}, {7, "FF:F"}, // and of floats
		{1, "I:i f:i f:i F:i F:i i:I i:I f:I f:I F:I F:I i:f i:f I:f I:f F:f i:F i:F I:F I:F f:F"}, // conversions
		{1, "f:i F:I i:f I:F i:i i:i I:I I:I I:I"},                                                 // reinterpretations and extensions
	} {
		for signature := range strings.FieldsSeq(strings.Repeat(run.signatures+" ", run.times)) {
			params, results, _ := strings.Cut(signature, ":")
			all[op] = Signature(params, results)
			op++
		}
	}
	return all
}()

var bulkSignature = Signature("iii", "")

// Signature is what an instruction takes and gives, if its opcode alone says so, and otherwise empty.
func (op Op) Signature() Type {
	switch {
	case op < Op(len(signatures)):
		return signatures[op]
	case op <= lastTruncSat: // as the trapping ones, which lie in two runs
		return signatures[[]Op{0xa8, 0xa9, 0xaa, 0xab, 0xae, 0xaf, 0xb0, 0xb1}[op-firstTruncSat]]
	}
	return bulkSignature
}

// Wide gives the form for i64 of a comparison or arithmetic of i32.
func (op Op) Wide() Op {
	if op < I64Eqz {
		return op - I32Eqz + I64Eqz
	}
	return op - I32Clz + I64Clz
}

// Callee is the type of the function that a Call or CallIndirect calls.
func (m *Module) Callee(in *Instruction) Type {
	switch own := int(in.Index) - len(m.Imports); {
	case in.Op == CallIndirect:
		return m.Types[in.Index]
	case own >= 0:
		return m.Types[m.Functions[own].Type]
	}
	return m.Types[m.Imports[in.Index].Type]
}

// Operands follows the types on a function's operand stack. For code that is invalid or can't be reached they mean nothing.
type Operands struct {
	module        *Module
	locals, stack []byte
	blocks        []openBlock
}

type openBlock struct {
	Type
	height int // of the stack below it
}

// Operands begins at a function's start.
func (m *Module) Operands(f Function) *Operands {
	return &Operands{module: m, locals: m.localTypes(f), blocks: []openBlock{{}}}
}

// Peek gives the type of the operand that lies so far below the top, or 0.
func (o *Operands) Peek(depth int) byte {
	if at := len(o.stack) - 1 - depth; at >= o.innermost().height {
		return o.stack[at]
	}
	return 0
}

// Step passes an instruction.
func (o *Operands) Step(in *Instruction) {
	switch in.Op {
	case Block, Loop, If:
		o.enter(in)
	case Else:
		o.stack = append(o.stack[:o.innermost().height], o.innermost().Params...)
	case End:
		o.stack = append(o.stack[:o.innermost().height], o.innermost().Results...)
		o.blocks = o.blocks[:len(o.blocks)-1]
	case Br, BrTable, Return, Unreachable:
		o.stack = o.stack[:o.innermost().height]
	case BrIf, Drop, LocalSet, GlobalSet:
		o.replace(1)
	case Select, SelectTyped:
		o.replace(3, o.Peek(1))
	case LocalGet:
		o.replace(0, o.locals[in.Index])
	case GlobalGet:
		o.replace(0, o.module.Globals[in.Index].Type)
	case CallIndirect:
		o.replace(1)
		fallthrough
	case Call:
		o.apply(o.module.Callee(in))
	default:
		o.apply(in.Op.Signature())
	}
}

func (o *Operands) innermost() *openBlock { return &o.blocks[len(o.blocks)-1] }

func (o *Operands) enter(in *Instruction) {
	var t Type
	if in.Value >= 0 {
		t = o.module.Types[in.Value]
	} else if in.Value != Void {
		t.Results = []byte{byte(in.Value & 0x7f)}
	}
	if in.Op == If {
		o.replace(1)
	}
	o.replace(len(t.Params), t.Params...)
	o.blocks = append(o.blocks, openBlock{t, len(o.stack) - len(t.Params)})
}

func (o *Operands) apply(t Type) { o.replace(len(t.Params), t.Results...) }

func (o *Operands) replace(taken int, given ...byte) {
	o.stack = append(o.stack[:max(len(o.stack)-taken, o.innermost().height)], given...)
}
