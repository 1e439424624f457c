package wasm

import "iter"

// Op is an opcode. Those behind the prefix 0xfc have it as their high byte.
type Op uint16

// The opcodes that Tagalong reads or writes by name.
const (
	Unreachable       Op = 0x00
	Nop               Op = 0x01
	Block             Op = 0x02
	Loop              Op = 0x03
	If                Op = 0x04
	Else              Op = 0x05
	End               Op = 0x0b
	Br                Op = 0x0c
	BrIf              Op = 0x0d
	BrTable           Op = 0x0e
	Return            Op = 0x0f
	Call              Op = 0x10
	CallIndirect      Op = 0x11
	Drop              Op = 0x1a
	Select            Op = 0x1b
	SelectTyped       Op = 0x1c
	LocalGet          Op = 0x20
	LocalSet          Op = 0x21
	LocalTee          Op = 0x22
	GlobalGet         Op = 0x23
	GlobalSet         Op = 0x24
	I32Load           Op = 0x28
	I64Load           Op = 0x29
	I32Load8U         Op = 0x2d
	I32Store          Op = 0x36
	I64Store          Op = 0x37
	I64Store32        Op = 0x3e
	MemorySize        Op = 0x3f
	MemoryGrow        Op = 0x40
	I32Const          Op = 0x41
	I64Const          Op = 0x42
	F32Const          Op = 0x43
	F64Const          Op = 0x44
	I32Eqz            Op = 0x45
	I32Eq             Op = 0x46
	I32Ne             Op = 0x47
	I32LtS            Op = 0x48
	I32GeU            Op = 0x4f
	I64Eqz            Op = 0x50
	I64Eq             Op = 0x51
	I64LtS            Op = 0x53
	I64GeU            Op = 0x5a
	F64Ge             Op = 0x66
	I32Clz            Op = 0x67
	I32Ctz            Op = 0x68
	I32Popcnt         Op = 0x69
	I32Add            Op = 0x6a
	I32Sub            Op = 0x6b
	I32Mul            Op = 0x6c
	I32DivS           Op = 0x6d
	I32DivU           Op = 0x6e
	I32RemS           Op = 0x6f
	I32RemU           Op = 0x70
	I32And            Op = 0x71
	I32Or             Op = 0x72
	I32Xor            Op = 0x73
	I32ShrU           Op = 0x76
	I64Clz            Op = 0x79
	I64Ctz            Op = 0x7a
	I64Popcnt         Op = 0x7b
	I64Add            Op = 0x7c
	I64Sub            Op = 0x7d
	I64RemS           Op = 0x81
	I64RemU           Op = 0x82
	I64And            Op = 0x83
	I64Or             Op = 0x84
	I64ShrU           Op = 0x88
	F32Mul            Op = 0x94
	F32Copysign       Op = 0x98
	F64Mul            Op = 0xa2
	F64Copysign       Op = 0xa6
	I32WrapI64        Op = 0xa7
	I64ExtendI32U     Op = 0xad
	F32ConvertI64S    Op = 0xb4
	F32ConvertI64U    Op = 0xb5
	F64ConvertI32S    Op = 0xb7
	F64ConvertI64S    Op = 0xb9
	F64ConvertI64U    Op = 0xba
	I32ReinterpretF32 Op = 0xbc
	I64ReinterpretF64 Op = 0xbd
	F32ReinterpretI32 Op = 0xbe
	F64ReinterpretI64 Op = 0xbf
	I64Extend32S      Op = 0xc4
	I32TruncSatF64S   Op = 0xfc02
	I64TruncSatF64S   Op = 0xfc06
	MemoryCopy        Op = 0xfc0a
	MemoryFill        Op = 0xfc0b

	prefix        Op = 0xfc
	firstTruncSat Op = 0xfc00
	lastTruncSat  Op = 0xfc07
)

// Void is the type of a block with no parameters and no results.
const Void = -0x40

// Code is a sequence of encoded instructions.
type Code []byte

// Op appends an instruction whose immediates are unsigned.
func (c Code) Op(op Op, immediates ...uint32) Code {
	if op > 0xff {
		c = append(c, byte(prefix))
	}
	c = append(c, byte(op))
	for _, immediate := range immediates {
		c = appendU32(c, immediate)
	}
	return c
}

// Begin appends a Block, Loop or If whose type is Void or a type's index.
func (c Code) Begin(op Op, blockType int64) Code { return appendSigned(c.Op(op), blockType) }

// I32 appends a constant.
func (c Code) I32(value int32) Code { return appendSigned(c.Op(I32Const), int64(value)) }

// I64 appends a constant.
func (c Code) I64(value int64) Code { return appendSigned(c.Op(I64Const), value) }

// Instruction is one decoded instruction. It holds no pointer, since a module's million are decoded several times over.
type Instruction struct {
	Op       Op
	Index    uint32 // of a function, type, local, global or label
	Value    int64  // an integer constant, or a block's type
	From, To int32  // where it lies in its code
}

// Bytes is the encoding of one of c's instructions.
func (c Code) Bytes(in *Instruction) []byte { return c[in.From:in.To] }

// Labels lists the targets of a BrTable in c. The last is the default.
func (c Code) Labels(in *Instruction) []uint32 {
	r := reader{rest: c[in.From+1:]}
	labels := make([]uint32, r.u32()+1)
	for i := range labels {
		labels[i] = r.u32()
	}
	return labels
}

// Instructions visits well-formed code, such as Decode gives. Each is overwritten by the next.
func (c Code) Instructions() iter.Seq[*Instruction] {
	return func(yield func(*Instruction) bool) {
		var in Instruction
		for int(in.To) < len(c) && c.read(in.To, &in) == nil && yield(&in) {
		}
	}
}

// A form says what follows an opcode.
type form uint8

const (
	otherForm form = iota
	bareForm
	indexForm
	signedForm
	accessForm
)

var forms = func() (all [256]form) {
	for op := range Op(len(all)) {
		switch {
		case op >= I32Eqz && op <= I64Extend32S, op == End, op == Unreachable, op == Nop, op == Else, op == Return, op == Drop, op == Select:
			all[op] = bareForm
		case op == Call, op == Br, op == BrIf, op >= LocalGet && op <= GlobalSet:
			all[op] = indexForm
		case op == I32Const, op == I64Const, op == Block, op == Loop, op == If:
			all[op] = signedForm
		case op >= I32Load && op <= I64Store32:
			all[op] = accessForm
		}
	}
	return all
}()

// read decodes the instruction at some place. It has a short cut for those whose immediates take a byte each.
func (c Code) read(at int32, in *Instruction) error {
	const more = 0x80
	if b := c[at:]; len(b) >= 3 {
		switch op, form := Op(b[0]), forms[b[0]]; {
		case form == bareForm:
			in.Op, in.Index, in.Value, in.From, in.To = op, 0, 0, at, at+1
			return nil
		case form == indexForm && b[1] < more:
			in.Op, in.Index, in.Value, in.From, in.To = op, uint32(b[1]), 0, at, at+2
			return nil
		case form == signedForm && b[1] < more:
			in.Op, in.Index, in.Value, in.From, in.To = op, 0, int64(int8(b[1]<<1)>>1), at, at+2
			return nil
		case form == accessForm && b[1]|b[2] < more:
			in.Op, in.Index, in.Value, in.From, in.To = op, 0, 0, at, at+3
			return nil
		}
	}
	r := reader{rest: c[at:]}
	r.instruction(in)
	in.From, in.To = at, int32(len(c)-len(r.rest))
	return r.err
}

// instruction reads one instruction from the list of those allowed.
func (r *reader) instruction(in *Instruction) {
	first := r.byte()
	if in.Op, in.Index, in.Value = Op(first), 0, 0; in.Op == prefix {
		in.Op = prefix<<8 | Op(min(r.u32(), 0xff))
	}
	switch op, form := in.Op, forms[first]; {
	case form == bareForm, op >= firstTruncSat && op <= lastTruncSat:
	case form == indexForm:
		in.Index = r.u32()
	case op == I32Const:
		in.Value = int64(int32(r.signed()))
	case form == signedForm:
		in.Value = r.signed()
	case form == accessForm:
		r.u32()
		r.u32()
	case op == BrTable:
		for labels := uint64(r.u32()) + 1; labels > 0 && r.err == nil; labels-- {
			r.u32()
		}
	case op == CallIndirect:
		if in.Index = r.u32(); r.u32() != 0 {
			r.fail("a second table is not allowed")
		}
	case op == SelectTyped:
		r.expect(1, "a select of several types")
		r.valueType()
	case op == MemorySize, op == MemoryGrow, op == MemoryFill:
		r.expect(0, "a second memory")
	case op == MemoryCopy:
		r.expect(0, "a second memory")
		r.expect(0, "a second memory")
	case op == F32Const:
		r.take(4)
	case op == F64Const:
		r.take(8)
	default:
		r.fail("instruction %#x is not allowed: there are no SIMD, thread, exception, tail-call, reference, table or passive-segment instructions", uint16(op))
	}
}
