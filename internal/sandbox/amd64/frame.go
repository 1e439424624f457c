package amd64

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// What the registers are for. Besides these, rax, xmm0 and xmm1 serve within one instruction, and xmm15 marks a guest's thread.
// A call passes its first argument and first result in rax, and the others at the top of the caller's frame.
const base = r15 // of the memory; the state lies just under it

var (
	pinned      = [...]register{r12, r13}                                                    // globals
	temporaries = [...][]register{{rcx, rdx, rsi}, {xmm0 + 2, xmm0 + 3, xmm0 + 4, xmm0 + 5}} // operands, by class
	// A function's busiest locals, by class. It restores those registers that it uses.
	preserved = [...][]register{
		{rbx, rbp, rdi, r8, r9, r10, r11, r14},
		{xmm0 + 8, xmm0 + 9, xmm0 + 10, xmm0 + 11, xmm0 + 12, xmm0 + 13, xmm0 + 14},
	}
)

func isFloat(t byte) bool { return t == wasm.F32 || t == wasm.F64 }
func isWide(t byte) bool  { return t == wasm.I64 || t == wasm.F64 }

func class(t byte) int {
	if isFloat(t) {
		return 1
	}
	return 0
}

// A frame has, from the stack pointer up: what calls pass, locals, saved vectors, a slot for each operand, and the pushed registers.
type frame struct {
	locals []value // a local's home is the same throughout; one that is never used has none
	passed int     // words
	stored int     // words, of locals
	pushed []register
	saved  []register
	slots  int
}

// plan gives the present body's locals their homes, by how often it names them.
func (c *compiler) plan(types []byte) {
	c.frame = frame{locals: make([]value, len(types))}
	uses := c.survey(len(types))
	var used []int
	for i, n := range uses {
		if n > 0 {
			used = append(used, i)
		}
	}
	slices.SortStableFunc(used, func(a, b int) int { return uses[b] - uses[a] })
	for _, i := range used {
		const worthSaving = 3
		home, taken := &c.locals[i], [...]*[]register{&c.pushed, &c.saved}[class(types[i])]
		if free := preserved[class(types[i])][len(*taken):]; len(free) > 0 && uses[i] >= worthSaving {
			*home, *taken = value{operand: free[0].operand(), typ: types[i]}, append(*taken, free[0])
		} else {
			*home, c.stored = value{operand: rsp.plus(8 * (c.passed + c.stored)), typ: types[i]}, c.stored+1
		}
	}
}

// survey makes room for what the body's calls pass, and weighs its locals. A use counts double for each of a few loops around it.
func (c *compiler) survey(locals int) (uses []int) {
	const deepest = 3
	uses = make([]int, locals)
	loops := []int{0} // around each open block
	passes := func(t *wasm.Type) { c.passed = max(c.passed, len(t.Params)-1, len(t.Results)-1) }
	for i := range c.body {
		switch in, depth := &c.body[i], loops[len(loops)-1]; in.Op {
		case wasm.LocalGet, wasm.LocalSet, wasm.LocalTee:
			uses[in.Index] += 1 << depth
		case wasm.Block, wasm.If:
			loops = append(loops, depth)
		case wasm.Loop:
			loops = append(loops, min(depth+1, deepest))
		case wasm.End:
			loops = loops[:len(loops)-1]
		case wasm.Call:
			passes(&c.Types[c.FunctionType(in.Index)])
		case wasm.CallIndirect:
			passes(&c.Types[in.Index])
		case wasm.MemoryCopy, wasm.MemoryFill:
			passes(in.Op.Type())
		}
	}
	return uses
}

func (f *frame) savedAt(i int) operand { return rsp.plus(8 * (f.passed + f.stored + i)) }

// slot is where the operand at some height is kept when it can't be anywhere else.
func (f *frame) slot(height int) operand {
	f.slots = max(f.slots, height+1)
	return f.savedAt(len(f.saved) + height)
}

func (f *frame) frameBytes() int { return 8 * (f.passed + f.stored + len(f.saved) + f.slots) }

// outgoing is the place of an argument or a result of a call that this function makes.
func outgoing(i int) operand {
	if i == 0 {
		return rax.operand()
	}
	return rsp.plus(8 * (i - 1))
}

// incoming is outgoing as the callee sees it. It is known only once the body has been compiled.
func (f *frame) incoming(i int) operand {
	if i == 0 {
		return rax.operand()
	}
	return rsp.plus(f.frameBytes() + 8*len(f.pushed) + 8*i)
}

func (f *frame) prologue(a *assembler, params []byte) {
	for _, r := range f.pushed {
		a.pushRegister(r)
	}
	if f.frameBytes() > 0 {
		a.apply(sub, true, rsp.operand(), number(int64(f.frameBytes())))
	}
	for i, r := range f.saved {
		a.move(true, f.savedAt(i), r.operand())
	}
	if f.stored > 0 {
		a.zero(xmm0)
	}
	for i := 0; i < f.stored; i += 2 {
		if at := rsp.plus(8 * (f.passed + i)); i+1 < f.stored {
			a.emit(storeBoth, false, xmm0, at)
		} else {
			a.move(true, at, xmm0.operand())
		}
	}
	for i, local := range f.locals {
		if i < len(params) && local.kind != 0 {
			a.move(isWide(local.typ), local.operand, f.incoming(i))
		} else if local.kind == inRegister {
			a.zero(local.register)
		}
	}
}

// epilogue follows the end of the function's own block.
func (c *compiler) epilogue(results []byte) {
	if len(results) > 1 {
		for i := len(results) - 1; i >= 0; i-- {
			c.move(true, c.incoming(i), c.slot(i))
		}
	}
	for i, r := range c.saved {
		c.move(true, r.operand(), c.savedAt(i))
	}
	if c.frameBytes() > 0 {
		c.apply(add, true, rsp.operand(), number(int64(c.frameBytes())))
	}
	for _, r := range slices.Backward(c.pushed) {
		c.popRegister(r)
	}
	c.ret()
}
