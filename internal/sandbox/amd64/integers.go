package amd64

import "tagalong/internal/sandbox/wasm"

// The operations on integers of either width, in the order of their opcodes.
const (
	intClz wasm.Op = iota
	intCtz
	intPopcnt
	intAdd
	intSub
	intMul
	intDivS
	intDivU
	intRemS
	intRemU
	intAnd
	intOr
	intXor
	intShl
	intShrS
	intShrU
	intRotl
	intRotr
	intOps
)

type shift register

const (
	rotateLeft  shift = 0
	rotateRight shift = 1
	shiftLeft   shift = 4
	shiftRight  shift = 5
	shiftSigned shift = 7
)

// By operation.
var (
	bitCounts   = [...]opcode{intClz: 0xf3_000fbd, intCtz: 0xf3_000fbc, intPopcnt: 0xf3_000fb8}
	arithmetics = [...]arithmetic{intAdd: add, intSub: sub, intAnd: and, intOr: or, intXor: xor}
	shifts      = [...]shift{intShl: shiftLeft, intShrS: shiftSigned, intShrU: shiftRight, intRotl: rotateLeft, intRotr: rotateRight}
	// The prefixes that make SHLX, SARX and SHRX.
	shiftForms = [...]byte{intShl: 1, intShrS: 2, intShrU: 3}
	// From eqz on.
	comparisons = [...]condition{equal, equal, notEqual, less, below, greater, above, notGreater, belowOrEqual, notLess, aboveOrEqual}
)

func (c *compiler) compareIntegers(op wasm.Op) {
	kind, b := int(op-wasm.I32Eqz)%len(comparisons), value{operand: number(0)}
	if kind > 0 {
		b = c.pop()
	}
	c.compare(c.pop(), b)
	c.flag(comparisons[kind])
}

func (c *compiler) compare(a, b value) {
	if a.kind == inRegister && b.operand == number(0) {
		c.emit(test, isWide(a.typ), a.register, a.operand)
		return
	}
	if a.kind == immediate {
		a.operand = c.loaded(a, c.temporary(a.typ)).operand()
	}
	c.combine(cmp, isWide(a.typ), a.operand, b)
}

// combine is apply for any second operand.
func (c *compiler) combine(op arithmetic, wide bool, to operand, from value) {
	if from.kind == immediate && !from.fits32() || from.kind == inMemory && to.kind == inMemory {
		from.operand = c.loaded(from, rax).operand()
	}
	c.apply(op, wide, to, from.operand)
}

func (c *compiler) integer(op wasm.Op) {
	switch op = (op - wasm.I32Clz) % intOps; {
	case op <= intPopcnt:
		v := c.pop()
		r := c.result(v.typ, v, value{})
		c.emit(bitCounts[op], isWide(v.typ), r, c.addressable(v, rax))
	case op >= intDivS && op <= intRemU:
		c.divide(op == intDivS || op == intRemS, op >= intRemS)
	case op >= intShl:
		c.shift(op)
	default:
		c.binary(op)
	}
}

// binary does an operation whose low half depends only on its operands'.
func (c *compiler) binary(op wasm.Op) {
	a, b := c.popTwo()
	if c.skip(wasm.I32WrapI64) {
		a, b = a.wrapped(), b.wrapped()
	}
	to, wide := c.destination(), isWide(a.typ)
	if op != intSub && (a.kind == immediate || b.operand == to || b.isTemporary(b.typ) && a.operand != to && !a.isTemporary(a.typ)) {
		a, b = b, a
	}
	if op == intSub && b.fits32() && number(-b.n).fits32() {
		op, b.n = intAdd, -b.n
	}
	switch {
	case op == intMul:
		r := c.resultFrom(a, b)
		c.emit(imul, wide, r, c.addressable(b, rax))
	case a.operand == to && to.kind == inMemory:
		c.vacate(to)
		c.combine(arithmetics[op], wide, to, b)
		c.push(a)
	case op == intAdd && a.kind == inRegister && b.fits32():
		c.emit(lea, wide, c.result(a.typ, a, value{}), a.register.plus(int(b.n)))
	case op == intAdd && a.kind == inRegister && b.kind == inRegister:
		c.emit(lea, wide, c.result(a.typ, a, value{}), operand{inMemory, a.register, b.register, 0, 0})
	default:
		c.combine(arithmetics[op], wide, c.resultFrom(a, b).operand(), b)
	}
}

func (v value) wrapped() value {
	if v.kind == immediate {
		v.n = int64(int32(v.n))
	}
	v.typ, v.lowHalf = wasm.I32, true
	return v
}

func (c *compiler) shiftBy(how shift, wide bool, r register, bits int64) {
	c.emit(0xc1, wide, register(how), r.operand())
	c.bytes(byte(bits)) // the processor takes it modulo the width, as WebAssembly does
}

func (c *compiler) shift(op wasm.Op) {
	a, b := c.popTwo()
	switch wide := isWide(a.typ); {
	case b.kind == immediate:
		c.shiftBy(shifts[op], wide, c.resultFrom(a, b), b.n)
	case op >= intRotl:
		c.takeFixedRegisters(a, b)
		c.emit(0xd3, wide, register(shifts[op]), rax.operand())
		c.pushReturned(a.typ)
	default:
		r := c.resultFrom(a, b)
		count, high := c.loaded(b, rax), byte(r>>3)
		form := ^byte(count)&15<<3 | shiftForms[op]
		if wide {
			form |= 0x80
		}
		c.bytes(0xc4, 0xe2^high<<7^high<<5, form, 0xf7)
		c.assembler.operands(r, r.operand())
	}
}

// takeFixedRegisters puts two operands in rax and rcx, and frees the other temporaries.
func (c *compiler) takeFixedRegisters(a, b value) {
	c.settleBelow(len(c.stack))
	c.place(rax.operand(), a)
	c.place(rcx.operand(), b)
}

func (c *compiler) divide(signed, remainder bool) {
	a, b := c.popTwo()
	wide, done := isWide(a.typ), c.newLabel()
	if c.takeFixedRegisters(a, b); b.kind != immediate || b.n == 0 {
		c.emit(test, wide, rcx, rcx.operand())
		c.trapIf(equal, divisionByZero)
	}
	if signed && (b.kind != immediate || b.n == -1) { // the processor would fault at the least integer
		c.apply(cmp, wide, rcx.operand(), number(-1))
		c.jump(equal, c.detour(func() {
			if remainder {
				c.zero(rdx)
				c.jump(always, done)
				return
			}
			c.emit(negate, wide, 0, rax.operand())
			c.jump(overflow.not(), done)
			c.call(c.stub(integerOverflow))
		}))
	}
	if c.move(wide, rdx.operand(), rax.operand()); signed {
		c.shiftBy(shiftSigned, wide, rdx, -1)
		c.emit(divideSign, wide, 0, rcx.operand())
	} else {
		c.zero(rdx)
		c.emit(divide, wide, 0, rcx.operand())
	}
	if c.bind(done); remainder {
		c.move(wide, rax.operand(), rdx.operand())
	}
	c.pushReturned(a.typ)
}
