package amd64

import (
	"math"

	"tagalong/internal/sandbox/wasm"
)

// The operations on floats of either width, in the order of their opcodes.
const (
	floatAbs wasm.Op = iota
	floatNeg
	floatCeil
	floatFloor
	floatTrunc
	floatNearest
	floatSqrt
	floatAdd
	floatSub
	floatMul
	floatDiv
	floatMin
	floatMax
	floatCopysign
	floatOps
)

// Instructions on one float, without the prefix that gives its width.
const (
	fromInteger  opcode = 0x0f2a
	toInteger    opcode = 0x0f2c
	toOtherWidth opcode = 0x0f5a
	maskIfEqual  opcode = 0x0fc2
)

// By operation.
var (
	scalars   = [...]opcode{floatSqrt: 0x0f51, floatAdd: 0x0f58, floatSub: 0x0f5c, floatMul: 0x0f59, floatDiv: 0x0f5e, floatMin: 0x0f5d, floatMax: 0x0f5f}
	roundings = [...]byte{floatNearest: 0, floatFloor: 1, floatCeil: 2, floatTrunc: 3}
)

func (op opcode) on(t byte) opcode {
	if t == wasm.F64 {
		return 0xf2<<24 | op
	}
	return 0xf3<<24 | op
}

// order sets the flags as for unsigned integers. A NaN is unordered, and also below and equal.
func (c *compiler) order(t byte, a register, b operand) {
	if t == wasm.F64 {
		c.emit(0x66_000f2e, false, a, b)
	} else {
		c.emit(0x0f2e, false, a, b)
	}
}

func (c *compiler) compareFloats(op wasm.Op) {
	const eq, ne, lt, gt, le, kinds = 0, 1, 2, 3, 4, 6
	kind := (op - wasm.F32Eq) % kinds
	a, b := c.popTwo()
	if kind <= ne {
		c.place(xmm0.operand(), a)
		c.emit(maskIfEqual.on(a.typ), false, xmm0, c.addressable(b, xmm1))
		c.bytes(0)
		c.move(false, rax.operand(), xmm0.operand())
		c.emit(test, false, rax, rax.operand())
		c.flag([...]condition{eq: notEqual, ne: equal}[kind])
		return
	}
	if kind == lt || kind == le {
		a, b = b, a
	}
	if c.order(a.typ, c.loaded(a, xmm0), c.addressable(b, xmm1)); kind <= gt {
		c.flag(above)
	} else {
		c.flag(aboveOrEqual)
	}
}

func (c *compiler) float(op wasm.Op) {
	var b value
	if op = (op - wasm.F32Abs) % floatOps; op >= floatAdd {
		b = c.pop()
	}
	a := c.pop()
	switch r, wide := c.resultFrom(a, b), isWide(a.typ); op {
	case floatAbs, floatNeg:
		c.move(wide, rax.operand(), r.operand())
		c.emit([...]opcode{floatAbs: clearBit, floatNeg: flipBit}[op], wide, 0, rax.operand())
		c.bytes(signBit(wide))
		c.move(wide, r.operand(), rax.operand())
	case floatCopysign:
		c.copySign(r, b)
	case floatCeil, floatFloor, floatTrunc, floatNearest:
		round := opcode(0x66_0f3a0a)
		if wide {
			round++
		}
		c.emit(round, false, r, r.operand())
		c.bytes(roundings[op])
	case floatSqrt:
		c.emit(scalars[op].on(a.typ), false, r, r.operand())
	case floatMin, floatMax:
		c.extreme(op, a.typ, r, c.loaded(b, xmm1).operand())
	default:
		c.emit(scalars[op].on(a.typ), false, r, c.addressable(b, xmm1))
	}
}

func signBit(wide bool) byte {
	if wide {
		return 63
	}
	return 31
}

// copySign flips the sign in r if it differs from a value's.
func (c *compiler) copySign(r register, from value) {
	wide := isWide(from.typ)
	c.place(xmm0.operand(), from)
	c.emit(xorVector, false, xmm0, r.operand())
	c.move(wide, xmm1.operand(), number(1<<signBit(wide)))
	c.emit(andVector, false, xmm0, xmm1.operand())
	c.emit(xorVector, false, r, xmm0.operand())
}

// extreme mends the processor's minimum and maximum, which give their second operand at a NaN, and at zeros of either sign.
func (c *compiler) extreme(op wasm.Op, t byte, r register, other operand) {
	done := c.newLabel()
	instead := func(when condition, op opcode) {
		c.jump(when, c.detour(func() {
			c.emit(op, false, r, other)
			c.jump(always, done)
		}))
	}
	c.order(t, r, other)
	instead(unordered, scalars[floatAdd].on(t))
	instead(equal, [...]opcode{orVector, andVector}[op-floatMin])
	c.emit(scalars[op].on(t), false, r, other)
	c.bind(done)
}

func double(f float64) operand { return number(int64(math.Float64bits(f))) }
