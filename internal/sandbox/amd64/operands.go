package amd64

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// A value is a number, the flags, a temporary register, its own slot, or the home of a variable that hasn't changed since it was read.
type value struct {
	operand
	typ byte
	// An i32 in a register has zeros above it, and so may serve as an address, unless it is the low half of something else.
	lowHalf bool
}

// operands is WebAssembly's stack, which exists only while compiling.
type operands struct {
	stack   []value
	settled int    // so many are numbers or in their slots
	held    uint32 // the registers that the present instruction has taken
}

// maxUnsettled bounds the search for a register, or for the readers of a variable.
const maxUnsettled = 8

func (c *compiler) push(v value) {
	if len(c.stack)-c.settled >= maxUnsettled {
		c.settleBelow(c.settled + 1)
	}
	c.stack = append(c.stack, v)
}

func (c *compiler) pop() value {
	v := c.stack[len(c.stack)-1]
	if c.truncate(len(c.stack) - 1); v.kind == inRegister {
		c.held |= 1 << v.register
	}
	return v
}

func (c *compiler) popTwo() (a, b value) {
	b = c.pop()
	return c.pop(), b
}

func (c *compiler) truncate(height int) {
	c.stack, c.settled = c.stack[:height], min(c.settled, height)
}

// place copies a value, unless it is already there.
func (c *compiler) place(to operand, v value) {
	if to != v.operand || v.lowHalf && to.kind == inRegister {
		c.move(isWide(v.typ), to, v.operand)
	}
}

func (c *compiler) spill(height int) {
	v := &c.stack[height]
	c.place(c.slot(height), *v)
	*v = value{operand: c.slot(height), typ: v.typ}
}

// settleBelow leaves nothing under a height that a call, or another path through the code, could change.
func (c *compiler) settleBelow(height int) {
	for ; c.settled < height; c.settled++ {
		if c.stack[c.settled].kind != immediate {
			c.spill(c.settled)
		}
	}
}

// vacate precedes a change to a variable or a register.
func (c *compiler) vacate(home operand) {
	for height := c.settled; height < len(c.stack); height++ {
		if c.stack[height].operand == home {
			c.spill(height)
		}
	}
}

// temporary takes a register for the present instruction.
func (c *compiler) temporary(t byte) register {
	for {
		busy := c.held
		for _, v := range c.stack[c.settled:] {
			if v.kind == inRegister {
				busy |= 1 << v.register
			}
		}
		for _, r := range temporaries[class(t)] {
			if busy&(1<<r) == 0 {
				c.held |= 1 << r
				return r
			}
		}
		height := c.settled + slices.IndexFunc(c.stack[c.settled:], func(v value) bool { return v.isTemporary(t) })
		c.vacate(c.stack[height].operand)
	}
}

func (v value) isTemporary(t byte) bool {
	return v.kind == inRegister && slices.Contains(temporaries[class(t)], v.register)
}

// destination is the home of the variable that the next instruction sets, if it sets one.
func (c *compiler) destination() operand {
	switch next := &c.body[0]; next.Op {
	case wasm.LocalSet, wasm.LocalTee:
		return c.locals[next.Index].operand
	case wasm.GlobalSet:
		return c.globals[next.Index].operand
	}
	return operand{}
}

// result chooses the register for an instruction's result, and pushes that. It may be the first operand's, and is never the second's.
// It leaves the flags, but not rax.
func (c *compiler) result(t byte, first, second value) register {
	to := c.destination()
	switch {
	case to.kind == inRegister && to != second.operand:
		c.vacate(to)
	case first.isTemporary(t):
		to = first.operand
	default:
		to = c.temporary(t).operand()
	}
	c.push(value{operand: to, typ: t})
	return to.register
}

// resultFrom is result for an instruction that overwrites its first operand.
func (c *compiler) resultFrom(first, second value) register {
	r := c.result(first.typ, first, second)
	c.place(r.operand(), first)
	return r
}

// assign pops a value into a variable.
func (c *compiler) assign(variable value) {
	v := c.pop()
	if c.vacate(variable.operand); variable.kind == inRegister && v.operand == number(0) {
		c.zero(variable.register)
	} else {
		c.place(variable.operand, v)
	}
}

// loaded gives a register that holds a value: its own if that is of the right class, or else the one offered.
func (c *compiler) loaded(v value, offered register) register {
	if v.kind == inRegister && v.register.isVector() == offered.isVector() {
		return v.register
	}
	c.place(offered.operand(), v)
	return offered
}

// addressable is loaded for an instruction that may also read memory.
func (c *compiler) addressable(v value, offered register) operand {
	if v.kind == inMemory {
		return v.operand
	}
	return c.loaded(v, offered).operand()
}

// flag pushes the outcome of a comparison, which stays in the flags if the next instruction only tests it.
func (c *compiler) flag(when condition) {
	for c.skip(wasm.I32Eqz) {
		when = when.not()
	}
	switch c.body[0].Op {
	case wasm.BrIf, wasm.If, wasm.Select:
		c.push(value{operand: operand{kind: inFlags, n: int64(when)}, typ: wasm.I32})
		return
	}
	t := wasm.I32
	if c.skip(wasm.I64ExtendI32U) {
		t = wasm.I64
	}
	c.held = 0
	r := c.result(t, value{}, value{})
	c.emit(setIf|opcode(when), false, 0, rax.operand())
	c.emit(zeroByte, false, r, rax.operand())
}

// popCondition pops a value, and gives the condition that holds if it isn't zero.
func (c *compiler) popCondition() condition {
	v := c.pop()
	if c.held = 0; v.kind == inFlags {
		return condition(v.n)
	}
	c.compare(v, value{operand: number(0)})
	return notEqual
}
