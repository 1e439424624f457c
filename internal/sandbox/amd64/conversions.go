package amd64

import (
	"math"

	"tagalong/internal/sandbox/wasm"
)

func (c *compiler) convert(op wasm.Op) {
	v, to := c.pop(), op.Type().Results[0]
	extend := func(how opcode) {
		r := c.result(to, v, value{})
		c.emit(how, isWide(to), r, c.addressable(v, rax))
	}
	switch {
	case op == wasm.I32WrapI64:
		c.push(v.wrapped())
	case op == wasm.I64ExtendI32U && v.kind == inRegister && !v.lowHalf:
		c.push(value{operand: v.operand, typ: to})
	case op == wasm.I64ExtendI32U, op >= wasm.I32ReinterpretF32 && op <= wasm.F64ReinterpretI64:
		c.place(c.result(to, v, value{}).operand(), v)
	case op == wasm.I64ExtendI32S, op == wasm.I64Extend32S:
		extend(signLong)
	case op == wasm.I32Extend8S, op == wasm.I64Extend8S:
		extend(signByte)
	case op == wasm.I32Extend16S, op == wasm.I64Extend16S:
		extend(signWord)
	case op == wasm.F32DemoteF64, op == wasm.F64PromoteF32:
		r := c.result(to, v, value{})
		c.place(r.operand(), v)
		c.emit(toOtherWidth.on(v.typ), false, r, r.operand())
	case to == wasm.F32:
		c.toFloat(v, to, (op-wasm.F32ConvertI32S)%2 == 0)
	case to == wasm.F64:
		c.toFloat(v, to, (op-wasm.F64ConvertI32S)%2 == 0)
	default:
		c.toInteger(v, to, op%2 == 0, op >= wasm.I32TruncSatF32S)
	}
}

func (c *compiler) toFloat(v value, to byte, signed bool) {
	r := c.result(to, value{}, value{})
	convert := func(wide bool) { c.emit(fromInteger.on(to), wide, r, rax.operand()) }
	c.place(rax.operand(), v)
	if c.zero(r); signed || v.typ == wasm.I32 {
		convert(isWide(v.typ) || !signed)
		return
	}
	// One that looks negative is halved, keeping its last bit for the rounding, and doubled afterwards.
	done := c.newLabel()
	c.emit(test, true, rax, rax.operand())
	c.jump(negative, c.detour(func() {
		even := c.newLabel()
		c.shiftBy(shiftRight, true, rax, 1)
		c.jump(below.not(), even)
		c.apply(or, true, rax.operand(), number(1))
		c.bind(even)
		convert(true)
		c.emit(scalars[floatAdd].on(to), false, r, r.operand())
		c.jump(always, done)
	}))
	convert(true)
	c.bind(done)
}

// integerRange gives a type's least and greatest values, and the nearest floats that are too small and too great for it.
func integerRange(t byte, signed bool) (least, most int64, under, over float64) {
	switch {
	case t == wasm.I32 && signed:
		return math.MinInt32, math.MaxInt32, math.MinInt32 - 1, 1 << 31
	case t == wasm.I32:
		return 0, -1, -1, 1 << 32
	case signed:
		return math.MinInt64, math.MaxInt64, math.Nextafter(math.MinInt64, math.Inf(-1)), 1 << 63
	}
	return 0, -1, -1, 1 << 64
}

func (c *compiler) toInteger(v value, to byte, signed, saturating bool) {
	r, done := c.result(to, value{}, value{}), c.newLabel()
	least, most, under, over := integerRange(to, signed)
	against := func(f float64) {
		c.move(true, xmm1.operand(), double(f))
		c.order(wasm.F64, xmm0, xmm1.operand())
	}
	outside := func(when condition, why reason, instead int64) {
		if !saturating {
			c.trapIf(when, why)
			return
		}
		c.jump(when, c.detour(func() {
			c.move(true, rax.operand(), number(instead))
			c.jump(always, done)
		}))
	}
	if c.place(xmm0.operand(), v); v.typ == wasm.F32 {
		c.emit(toOtherWidth.on(v.typ), false, xmm0, xmm0.operand())
	}
	against(under)
	outside(unordered, notANumber, 0)
	outside(belowOrEqual, integerOverflow, least)
	against(over)
	outside(aboveOrEqual, integerOverflow, most)
	if to == wasm.I64 && !signed {
		against(1 << 63)
		c.jump(aboveOrEqual, c.detour(func() {
			c.emit(scalars[floatSub].on(wasm.F64), false, xmm0, xmm1.operand())
			c.emit(toInteger.on(wasm.F64), true, rax, xmm0.operand())
			c.emit(flipBit, true, 0, rax.operand())
			c.bytes(signBit(true))
			c.jump(always, done)
		}))
	}
	c.emit(toInteger.on(wasm.F64), true, rax, xmm0.operand())
	c.bind(done)
	c.move(isWide(to), r.operand(), rax.operand())
}
