package amd64

import (
	"encoding/binary"
	"math"
)

// A register's low four bits are its number in an instruction.
type register uint8

const (
	rax register = iota
	rcx
	rdx
	rbx
	rsp
	rbp
	rsi
	rdi
	r8
	r9
	r10
	r11
	r12
	r13
	r14
	r15
	xmm0
	xmm1
)

func (r register) isVector() bool { return r >= xmm0 }

type operandKind uint8

const (
	inRegister operandKind = iota + 1
	inMemory
	immediate
	inFlags // n is the condition that means 1
)

// An operand is a register, the memory at register + index<<scale + n, or the number n.
type operand struct {
	kind            operandKind
	register, index register // an index of rsp is none
	scale           uint8
	n               int64
}

func (r register) operand() operand { return operand{kind: inRegister, register: r} }

func (r register) plus(n int) operand { return operand{inMemory, r, rsp, 0, int64(n)} }

func number(n int64) operand { return operand{kind: immediate, n: n} }

func (o operand) fits32() bool { return o.kind == immediate && o.n == int64(int32(o.n)) }

func fits8(n int64) bool { return n == int64(int8(n)) }

// An opcode has a mandatory prefix in its fourth byte, and an extension for the register's field in its fifth.
type opcode uint64

const (
	byteSized opcode = 1 << 40 // it names a byte register, which without a REX prefix could be AH

	load       opcode = 0x8b
	store      opcode = 0x89
	storeByte  opcode = 0x88 | byteSized
	storeWord  opcode = 0x66_000089
	lea        opcode = 0x8d
	test       opcode = 0x85
	imul       opcode = 0x0faf
	zeroByte   opcode = 0x0fb6 | byteSized
	zeroWord   opcode = 0x0fb7
	signByte   opcode = 0x0fbe | byteSized
	signWord   opcode = 0x0fbf
	signLong   opcode = 0x63
	setIf      opcode = 0x0f90
	moveIf     opcode = 0x0f40
	negate     opcode = 0x03_000000f7
	divide     opcode = 0x06_000000f7
	divideSign opcode = 0x07_000000f7
	callTo     opcode = 0x02_000000ff
	jumpTo     opcode = 0x04_000000ff
	clearBit   opcode = 0x06_00000fba
	flipBit    opcode = 0x07_00000fba

	copyVector opcode = 0x0f28
	andVector  opcode = 0x0f54
	orVector   opcode = 0x0f56
	xorVector  opcode = 0x0f57
	storeBoth  opcode = 0x0f11
	toVector   opcode = 0x66_000f6e
	fromVector opcode = 0x66_000f7e
)

// arithmetic is one of the operations that share their encodings.
type arithmetic opcode

const (
	add arithmetic = 0
	or  arithmetic = 1
	and arithmetic = 4
	sub arithmetic = 5
	xor arithmetic = 6
	cmp arithmetic = 7
)

// A condition's opposite differs in its last bit.
type condition uint8

const (
	overflow     condition = 0x0
	below        condition = 0x2
	aboveOrEqual condition = 0x3
	equal        condition = 0x4
	notEqual     condition = 0x5
	belowOrEqual condition = 0x6
	above        condition = 0x7
	negative     condition = 0x8
	unordered    condition = 0xa
	less         condition = 0xc
	notLess      condition = 0xd
	notGreater   condition = 0xe
	greater      condition = 0xf
	always       condition = 0x10
	noJump       condition = 0x11 // a reference that is four bytes of distance, and no instruction
)

func (c condition) not() condition { return c ^ 1 }

// A label is a place in a function, or if negative the complement of a symbol.
type label int32

// A symbol is a function, or one of the module's other entry points.
type symbol int32

func (s symbol) label() label { return ^label(s) }

// assembler gathers one function. References take no room until it is linked, when their lengths are known.
type assembler struct {
	code       []byte
	labels     []position
	references []reference
}

type position struct{ code, references int32 } // how many of each come before it

type reference struct {
	at     int32
	to     label
	when   condition
	length int32
}

func (a *assembler) bytes(b ...byte) { a.code = append(a.code, b...) }

func (a *assembler) long(n int64) { a.code = binary.LittleEndian.AppendUint32(a.code, uint32(n)) }

// emit writes an instruction with a register and one other operand. It works on 64 bits if wide.
func (a *assembler) emit(op opcode, wide bool, r register, other operand) {
	if prefix := byte(op >> 24); prefix != 0 {
		a.bytes(prefix)
	}
	rex := byte(r&8>>1 | other.index&8>>2 | other.register&8>>3)
	if wide {
		rex |= 8
	}
	if rex != 0 || op&byteSized != 0 && (r >= rsp || other.kind == inRegister && other.register >= rsp) {
		a.bytes(0x40 | rex)
	}
	if escape := byte(op >> 16); escape != 0 {
		a.bytes(escape)
	}
	if escape := byte(op >> 8); escape != 0 {
		a.bytes(escape)
	}
	a.bytes(byte(op))
	a.operands(r|register(op>>32&7), other)
}

func (a *assembler) operands(r register, other operand) {
	field, base := byte(r&7<<3), byte(other.register&7)
	switch {
	case other.kind == inRegister:
		a.bytes(0xc0 | field | base)
		return
	case other.kind != inMemory || other.n != int64(int32(other.n)):
		panic("an operand that no instruction can take")
	case !fits8(other.n):
		field |= 0x80
	case other.n != 0 || base == byte(rbp):
		field |= 0x40
	}
	if other.index != rsp || base == byte(rsp) {
		a.bytes(field|byte(rsp), other.scale<<6|byte(other.index&7<<3)|base)
	} else {
		a.bytes(field | base)
	}
	if field&0x80 != 0 {
		a.long(other.n)
	} else if field&0x40 != 0 {
		a.bytes(byte(other.n))
	}
}

// apply does to = to op from. At most one is in memory, and a number must fit 32 bits.
func (a *assembler) apply(op arithmetic, wide bool, to, from operand) {
	switch {
	case from.kind == immediate && fits8(from.n):
		a.emit(0x83, wide, register(op), to)
		a.bytes(byte(from.n))
	case from.kind == immediate:
		a.emit(0x81, wide, register(op), to)
		a.long(from.n)
	case from.kind == inRegister:
		a.emit(opcode(op)<<3|1, wide, from.register, to)
	default:
		a.emit(opcode(op)<<3|3, wide, to.register, from)
	}
}

// short writes an instruction whose opcode holds its register.
func (a *assembler) short(op byte, r register) {
	if r >= r8 {
		a.bytes(0x41)
	}
	a.bytes(op | byte(r&7))
}

func (a *assembler) pushRegister(r register) { a.short(0x50, r) }
func (a *assembler) popRegister(r register)  { a.short(0x58, r) }
func (a *assembler) ret()                    { a.bytes(0xc3) }

// zero changes the flags.
func (a *assembler) zero(r register) {
	if r.isVector() {
		a.emit(xorVector, false, r, r.operand())
	} else {
		a.apply(xor, false, r.operand(), r.operand())
	}
}

// move copies 64 bits, or 32 and clears the rest of a register. It leaves the flags, and may go through rax.
func (a *assembler) move(wide bool, to, from operand) {
	toRegister, fromRegister := to.kind == inRegister, from.kind == inRegister
	switch intoVector, outOfVector := toRegister && to.register.isVector(), fromRegister && from.register.isVector(); {
	case intoVector && outOfVector:
		a.emit(copyVector, false, to.register, from)
	case intoVector && from.kind != immediate:
		a.emit(toVector, wide, to.register, from)
	case outOfVector:
		a.emit(fromVector, wide, from.register, to)
	case fromRegister:
		a.emit(store, wide, from.register, to)
	case toRegister && from.kind == inMemory:
		a.emit(load, wide, to.register, from)
	case intoVector, from.kind == inMemory, !toRegister && wide && !from.fits32():
		a.move(wide, rax.operand(), from)
		a.move(wide, to, rax.operand())
	case toRegister && (!wide || uint64(from.n) <= math.MaxUint32):
		a.short(0xb8, to.register)
		a.long(from.n)
	case !wide || from.fits32():
		a.emit(0xc7, wide, 0, to)
		a.long(from.n)
	default:
		a.bytes(0x48|byte(to.register>>3), 0xb8|byte(to.register&7))
		a.code = binary.LittleEndian.AppendUint64(a.code, uint64(from.n))
	}
}

func (a *assembler) newLabel() label {
	a.labels = append(a.labels, position{code: -1})
	return label(len(a.labels) - 1)
}

func (a *assembler) bind(l label) {
	a.labels[l] = position{int32(len(a.code)), int32(len(a.references))}
}

func (a *assembler) jump(when condition, to label) {
	length := int32(6)
	if when == always {
		length = 5
	}
	a.references = append(a.references, reference{int32(len(a.code)), to, when, length})
}

// distance writes how far a label is from the end of these four bytes.
func (a *assembler) distance(to label) {
	a.references = append(a.references, reference{int32(len(a.code)), to, noJump, 4})
}

func (a *assembler) call(to symbol) {
	a.bytes(0xe8)
	a.distance(to.label())
}

// lookUp sets rdx to a distance's target. It is the rcx-th of those that lie 1<<scale bytes apart from a label on.
func (a *assembler) lookUp(table label, scale uint8) {
	a.bytes(0x48, byte(lea), 0x35) // into rsi, relative to the next instruction
	a.distance(table)
	a.emit(lea, true, rsi, operand{inMemory, rsi, rcx, scale, 4})
	a.emit(signLong, true, rdx, rsi.plus(-4))
	a.apply(add, true, rdx.operand(), rsi.operand())
}

// linker joins functions.
type linker struct {
	text    []byte
	starts  []int32 // by symbol
	patches []patch
	shifts  []int32 // scratch: the room that a function's references take, before each
}

type patch struct {
	end int32 // of a distance
	to  symbol
}

// add appends an assembler's code, and empties it. A jump is short if it would reach with all the others long.
func (l *linker) add(a *assembler) {
	locate := func(to label) int32 {
		if a.labels[to].code < 0 {
			panic("a label that is bound nowhere")
		}
		return a.labels[to].code + l.shifts[a.labels[to].references]
	}
	l.measure(a)
	for i := range a.references {
		if r := &a.references[i]; r.when != noJump && r.to >= 0 && fits8(int64(locate(r.to)-r.at-l.shifts[i]-2)) {
			r.length = 2
		}
	}
	l.measure(a)
	copied := int32(0)
	for i, r := range a.references {
		l.text, copied = append(l.text, a.code[copied:r.at]...), r.at
		var distance int32
		if r.to >= 0 {
			distance = locate(r.to) - r.at - l.shifts[i+1]
		}
		if l.text = r.append(l.text, distance); r.to < 0 {
			l.patches = append(l.patches, patch{int32(len(l.text)), symbol(^r.to)})
		}
	}
	l.text = append(l.text, a.code[copied:]...)
	*a = assembler{a.code[:0], a.labels[:0], a.references[:0]}
}

func (l *linker) measure(a *assembler) {
	l.shifts = append(l.shifts[:0], 0)
	for i, r := range a.references {
		l.shifts = append(l.shifts, l.shifts[i]+r.length)
	}
}

func (r reference) append(text []byte, distance int32) []byte {
	switch {
	case r.length == 2 && r.when == always:
		return append(text, 0xeb, byte(distance))
	case r.length == 2:
		return append(text, 0x70|byte(r.when), byte(distance))
	case r.when == always:
		text = append(text, 0xe9)
	case r.when != noJump:
		text = append(text, 0x0f, 0x80|byte(r.when))
	}
	return binary.LittleEndian.AppendUint32(text, uint32(distance))
}

func (l *linker) define(s symbol) { l.starts[s] = int32(len(l.text)) }

func (l *linker) finish() []byte {
	for _, p := range l.patches {
		binary.LittleEndian.PutUint32(l.text[p.end-4:], uint32(l.starts[p.to]-p.end))
	}
	return l.text
}
