package amd64

import (
	"math"

	"tagalong/internal/sandbox/wasm"
)

// The instructions of the narrow loads, from I32Load8S on.
var narrowLoads = [...]opcode{signByte, zeroByte, signWord, zeroWord, signByte, zeroByte, signWord, zeroWord, signLong, load}

// address gives the only kind of operand by which a guest reaches its memory. It may use rax.
func (c *compiler) address(v value, offset uint32) operand {
	at := operand{inMemory, base, rsp, 0, int64(offset)}
	switch {
	case v.kind == immediate:
		at.n += int64(uint32(v.n))
	case v.kind == inRegister && !v.lowHalf:
		at.index = v.register
	default:
		c.move(false, rax.operand(), v.operand)
		at.index = rax
	}
	at.n = min(at.n, math.MaxInt32) // no memory is so large, so either faults
	return at
}

func (c *compiler) load(op wasm.Op, offset uint32) {
	const firstNarrow = wasm.I32Load8U - 1
	v, t := c.pop(), op.Type().Results[0]
	r := c.result(t, v, value{})
	if op < firstNarrow {
		c.move(isWide(t), r.operand(), c.address(v, offset))
		return
	}
	signed := (op-firstNarrow)%2 == 0
	c.emit(narrowLoads[op-firstNarrow], signed && isWide(t), r, c.address(v, offset))
}

func (c *compiler) store(op wasm.Op, offset uint32) {
	address, v := c.popTwo()
	width := op.Width()
	if direct := v.kind == inRegister || width == 4 && v.kind == immediate || width == 8 && v.fits32(); !direct {
		v.operand = c.loaded(v, c.temporary(wasm.I64)).operand()
	}
	switch at := c.address(address, offset); width {
	case 1:
		c.emit(storeByte, false, v.register, at)
	case 2:
		c.emit(storeWord, false, v.register, at)
	default:
		c.move(width == 8, at, v.operand)
	}
}

func (c *compiler) wholeMemory(op wasm.Op) {
	switch op {
	case wasm.MemorySize:
		const pageBits = 16
		r := c.result(wasm.I32, value{}, value{})
		c.move(false, r.operand(), stateField(sizeOffset))
		c.shiftBy(shiftRight, false, r, pageBits)
	case wasm.MemoryGrow:
		c.invoke(op.Type(), func() { c.call(c.stub(growing)) })
	case wasm.MemoryCopy:
		c.invoke(op.Type(), func() { c.emit(callTo, false, 0, stateField(copyOffset)) })
	case wasm.MemoryFill:
		c.invoke(op.Type(), func() { c.emit(callTo, false, 0, stateField(fillOffset)) })
	}
}
