package amd64

import "tagalong/internal/sandbox/wasm"

// A block is an open block, loop or if. Values cross its edges in their slots, but for a lone result, which goes in rax.
type block struct {
	*wasm.Type
	op        wasm.Op
	height    int
	target    label // of a branch
	otherwise label // of an if
}

// A detour is rare code, which is put after the function so that the usual path takes no jump.
type detour struct {
	start label
	emit  func()
}

func (c *compiler) detour(emit func()) label {
	c.aside = append(c.aside, detour{c.newLabel(), emit})
	return c.aside[len(c.aside)-1].start
}

func (c *compiler) emitDetours() {
	for _, d := range c.aside {
		c.bind(d.start)
		d.emit()
	}
}

func (c *compiler) trapIf(when condition, why reason) {
	c.jump(when, c.detour(func() { c.call(c.stub(why)) }))
}

func (c *compiler) control(in *wasm.Instruction) {
	switch in.Op {
	case wasm.Unreachable:
		c.call(c.stub(unreachable))
		c.skipDeadCode()
	case wasm.Block, wasm.Loop:
		c.open(in)
	case wasm.If:
		c.openIf(in)
	case wasm.Else, wasm.End:
		c.close(in.Op, true)
	case wasm.Br:
		c.branch(c.enclosing(in.Index))
		c.skipDeadCode()
	case wasm.BrIf:
		c.branchIf(c.popCondition(), c.enclosing(in.Index))
	case wasm.BrTable:
		c.branchTable(c.source.Labels(in))
		c.skipDeadCode()
	case wasm.Return:
		c.branch(&c.blocks[0])
		c.skipDeadCode()
	case wasm.Call:
		c.invoke(&c.Types[c.FunctionType(in.Index)], func() { c.call(symbol(in.Index)) })
	case wasm.CallIndirect:
		c.callIndirect(in.Index)
	case wasm.Drop:
		c.pop()
	case wasm.Select, wasm.SelectTyped:
		c.choose()
	}
}

func (c *compiler) enclosing(depth uint32) *block { return &c.blocks[len(c.blocks)-1-int(depth)] }

// open leaves the flags.
func (c *compiler) open(in *wasm.Instruction) *block {
	b := block{Type: c.BlockType(in.Value), op: in.Op, target: c.newLabel()}
	b.height = len(c.stack) - len(b.Params)
	c.settleBelow(len(c.stack))
	for height := b.height; height < len(c.stack); height++ {
		c.spill(height)
	}
	if in.Op == wasm.Loop {
		c.bind(b.target)
	}
	c.blocks = append(c.blocks, b)
	return c.enclosing(0)
}

// openIf knows two short forms: a lone branch, and a lone call of the host, which is how a meter checks in.
func (c *compiler) openIf(in *wasm.Instruction) {
	when, first := c.popCondition(), &c.body[0]
	switch lone := in.Value == wasm.Void && c.body[1].Op == wasm.End; {
	case lone && first.Op == wasm.Br && first.Index > 0 && len(c.enclosing(first.Index-1).carried()) == 0:
		c.jump(when, c.enclosing(first.Index-1).target)
	case lone && first.Op == wasm.Call && int(first.Index) < len(c.Imports):
		c.settleBelow(len(c.stack))
		back, callee := c.newLabel(), symbol(first.Index)
		c.jump(when, c.detour(func() {
			c.call(callee)
			c.jump(always, back)
		}))
		c.bind(back)
	default:
		b := c.open(in)
		b.otherwise = c.newLabel()
		c.jump(when.not(), b.otherwise)
		return
	}
	c.body = c.body[2:]
}

// close ends a block, or the first arm of an if. The code before it may not have been able to get here.
func (c *compiler) close(op wasm.Op, reached bool) {
	b := c.enclosing(0)
	if b.op == wasm.Loop {
		c.blocks = c.blocks[:len(c.blocks)-1]
		return
	}
	if reached {
		c.carry(b)
	}
	if b.op == wasm.If {
		hasArm := op == wasm.Else || len(b.Results) > 0
		if reached && hasArm {
			c.jump(always, b.target)
		}
		c.bind(b.otherwise)
		c.restart(b.height, b.Params)
		if b.op = wasm.Else; op == wasm.Else {
			return
		}
		c.carry(b)
	}
	c.bind(b.target)
	switch c.blocks = c.blocks[:len(c.blocks)-1]; {
	case len(b.Results) != 1:
		c.restart(b.height, b.Results)
	case len(c.blocks) > 0:
		c.truncate(b.height)
		c.pushReturned(b.Results[0])
	}
}

// restart leaves values of some types in the slots from a height on.
func (c *compiler) restart(height int, types []byte) {
	c.truncate(height)
	for _, t := range types {
		c.stack = append(c.stack, value{operand: c.slot(len(c.stack)), typ: t})
	}
}

// pushReturned takes a value from rax. The stack is settled, so finding it a register moves nothing.
func (c *compiler) pushReturned(t byte) {
	c.held = 0
	c.move(isWide(t), c.result(t, value{}, value{}).operand(), rax.operand())
}

func (c *compiler) skipDeadCode() {
	for depth := 0; ; {
		switch op := c.next().Op; {
		case op == wasm.Block, op == wasm.Loop, op == wasm.If:
			depth++
		case depth == 0 && op == wasm.End && c.enclosing(0).op == wasm.Loop:
			c.blocks = c.blocks[:len(c.blocks)-1]
		case depth == 0 && (op == wasm.Else || op == wasm.End):
			c.close(op, false)
			return
		case op == wasm.End:
			depth--
		}
	}
}

func (b *block) carried() []byte {
	if b.op == wasm.Loop {
		return b.Params
	}
	return b.Results
}

// carry puts the top of the stack where a block's target expects it. Another path may go on with the stack as it is.
func (c *compiler) carry(b *block) {
	values := c.stack[len(c.stack)-len(b.carried()):]
	if len(values) == 1 && b.op != wasm.Loop {
		c.place(rax.operand(), values[0])
		return
	}
	for i, v := range values {
		c.place(c.slot(b.height+i), v)
	}
}

func (c *compiler) branch(b *block) {
	c.carry(b)
	c.jump(always, b.target)
}

func (c *compiler) branchIf(when condition, b *block) {
	if len(b.carried()) == 0 {
		c.jump(when, b.target)
		return
	}
	past := c.newLabel()
	c.jump(when.not(), past)
	c.branch(b)
	c.bind(past)
}

func (c *compiler) branchTable(depths []uint32) {
	index := c.pop()
	c.settleBelow(len(c.stack))
	c.place(rcx.operand(), index)
	targets, landings := make([]label, len(depths)), map[uint32]label{}
	var landed []uint32
	for i, depth := range depths {
		if targets[i] = c.enclosing(depth).target; len(c.enclosing(depth).carried()) == 0 {
			continue
		}
		if _, known := landings[depth]; !known {
			landings[depth], landed = c.newLabel(), append(landed, depth)
		}
		targets[i] = landings[depth]
	}
	last := len(targets) - 1
	c.apply(cmp, false, rcx.operand(), number(int64(last)))
	c.jump(aboveOrEqual, targets[last])
	c.lookUp(c.detour(func() {
		for _, target := range targets[:last] {
			c.distance(target)
		}
	}), 2)
	c.emit(jumpTo, false, 0, rdx.operand())
	for _, depth := range landed {
		c.bind(landings[depth])
		c.branch(c.enclosing(depth))
	}
}

// invoke passes the arguments, has the call emitted, and pushes the results.
func (c *compiler) invoke(t *wasm.Type, call func()) {
	height := len(c.stack) - len(t.Params)
	c.settleBelow(height)
	for i := len(t.Params) - 1; i >= 0; i-- {
		c.place(outgoing(i), c.pop())
	}
	if call(); len(t.Results) == 1 {
		c.pushReturned(t.Results[0])
		return
	}
	for i := range t.Results {
		c.move(true, c.slot(height+i), outgoing(i))
	}
	c.restart(height, t.Results)
}

func (c *compiler) callIndirect(typeIndex uint32) {
	index := c.pop()
	c.invoke(&c.Types[typeIndex], func() {
		c.place(rcx.operand(), index)
		c.move(false, rdx.operand(), number(c.typeIDs[typeIndex]))
		c.call(c.stubs + dispatchStub)
	})
}

func (c *compiler) choose() {
	when := c.popCondition()
	a, b := c.popTwo()
	r := c.resultFrom(a, b)
	if !r.isVector() {
		c.emit(moveIf|opcode(when.not()), isWide(a.typ), r, c.addressable(b, rax))
		return
	}
	past := c.newLabel()
	c.jump(when, past)
	c.place(r.operand(), b)
	c.bind(past)
}
