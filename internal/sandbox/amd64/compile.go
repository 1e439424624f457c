// Package amd64 compiles WebAssembly to x86-64 in one pass, and runs it on Linux (journal/own-compiler.md).
//
// Four rules keep a guest in its place:
//   - Its types are checked, so its code has only the jumps, calls and frame slots that the compiler planned.
//   - A load or store is at base + a 32-bit register + a displacement that isn't negative. All that can reach is the guest's memory, or faults.
//   - No frame is larger than the guard under the stack.
//   - An indirect call goes through a table in the code itself, which has each function's type.
package amd64

import (
	"fmt"
	"slices"
	"strings"

	"tagalong/internal/sandbox/wasm"
)

// Program describes a module's machine code, which may lie at any address.
type Program struct {
	Imports   []Import
	Functions map[string]int32 // where those that are exported start
	Globals   map[string]int   // the slots of those that are exported
	Initial   []Variable       // by slot

	// For stack traces, by function.
	Starts, Frames []int32
	Names          string // one to a line
}

// Import is a function that the host must supply.
type Import struct {
	Module, Name string
	wasm.Type
}

// Variable is a global as it begins.
type Variable struct {
	Slot int
	Type byte
	Bits uint64
}

// Compile gives a decoded module's code. Two of its globals may be named as worth a register each.
func Compile(m *wasm.Module, hotGlobals ...uint32) (*Program, []byte, error) {
	c := compiler{Module: m, stubs: symbol(len(m.Imports) + len(m.Functions))}
	c.starts, c.text = make([]int32, c.stubs+stubCount), make([]byte, 0, m.CodeBytes()*5/4)
	p := &Program{Functions: map[string]int32{}, Globals: map[string]int{}}
	for _, each := range m.Imports {
		p.Imports = append(p.Imports, Import{each.Module, each.Name, m.Types[each.Type]})
	}
	p.Initial = c.placeGlobals(hotGlobals)
	c.numberTypes()
	c.emitStubs()
	var names strings.Builder
	types := wasm.TypeChecker{Module: m}
	for i, f := range m.Functions {
		index := len(m.Imports) + i
		c.source, c.body = f.Body, f.Body.AppendTo(c.body[:0])
		if err := types.Check(f, c.body); err != nil {
			return nil, nil, fmt.Errorf("function %d is invalid: %w", index, err)
		}
		p.Frames = append(p.Frames, c.function(symbol(index), f))
		if p.Starts = append(p.Starts, c.starts[index]); f.Name == "" {
			f.Name = fmt.Sprint("$", index)
		}
		names.WriteString(strings.ReplaceAll(f.Name, "\n", " ") + "\n")
		if len(c.text) > maxCodeBytes {
			return nil, nil, fmt.Errorf("its machine code is larger than %d MiB", maxCodeBytes>>20)
		}
	}
	for _, export := range m.Exports {
		switch export.Kind {
		case wasm.FunctionExport:
			p.Functions[export.Name] = c.starts[export.Index]
		case wasm.GlobalExport:
			p.Globals[export.Name] = int(export.Index)
		}
	}
	p.Names = names.String()
	return p, c.finish(), nil
}

// maxCodeBytes keeps every distance within 32 bits.
const maxCodeBytes = 256 << 20

type compiler struct {
	*wasm.Module
	linker
	stubs   symbol // the first
	typeIDs []int64
	globals []value

	// Of the present function:
	assembler
	frame
	operands
	source wasm.Code
	body   []wasm.Instruction // what is left of it
	blocks []block
	aside  []detour
}

// The stubs follow the functions. The first few leave the guest, each for the reason that is its number.
const (
	dispatchStub = symbol(reasonCount) + iota
	tableStub
	stubCount
)

func (c *compiler) stub(why reason) symbol { return c.stubs + symbol(why) }

func (c *compiler) placeGlobals(hot []uint32) (initial []Variable) {
	for i, global := range c.Globals {
		slot, home := len(pinned)+i, stateField(slotOffset(len(pinned)+i))
		if at := slices.Index(hot, uint32(i)); at >= 0 && !isFloat(global.Type) {
			slot, home = at, pinned[at].operand()
		}
		c.globals = append(c.globals, value{operand: home, typ: global.Type})
		initial = append(initial, Variable{slot, global.Type, uint64(global.Init.AppendTo(nil)[0].Value)})
	}
	return initial
}

// numberTypes gives equal signatures the same number. Zero is for an empty place in the table.
func (c *compiler) numberTypes() {
	ids := map[[2]string]int64{}
	for _, t := range c.Types {
		key := [2]string{string(t.Params), string(t.Results)}
		if ids[key] == 0 {
			ids[key] = int64(len(ids) + 1)
		}
		c.typeIDs = append(c.typeIDs, ids[key])
	}
}

func (c *compiler) emitStubs() {
	exit := func(s symbol, why reason) {
		c.define(s)
		c.move(false, rdx.operand(), number(int64(why)))
		c.emit(jumpTo, false, 0, stateField(leaveOffset))
		c.add(&c.assembler)
	}
	for why := range reasonCount {
		exit(c.stub(why), why)
	}
	for i := range c.Imports {
		exit(symbol(i), reasonCount+reason(i))
	}

	// An indirect call comes here with its index in rcx, and the number of its type in rdx.
	c.define(c.stubs + dispatchStub)
	c.apply(cmp, false, rcx.operand(), number(int64(c.TableSize)))
	c.jump(aboveOrEqual, c.stub(badIndex).label())
	c.move(false, xmm0.operand(), rdx.operand())
	c.lookUp((c.stubs + tableStub).label(), 3)
	c.move(false, rcx.operand(), xmm0.operand())
	c.apply(cmp, false, rcx.operand(), rsi.plus(0))
	c.jump(notEqual, c.stub(badSignature).label())
	c.emit(jumpTo, false, 0, rdx.operand())
	c.add(&c.assembler)

	c.define(c.stubs + tableStub)
	table := slices.Repeat([]symbol{-1}, int(c.TableSize))
	for _, element := range c.Elements {
		for i, index := range element.Functions {
			table[int(element.Offset)+i] = symbol(index)
		}
	}
	for _, function := range table {
		if function < 0 {
			c.distance(c.stub(badIndex).label())
			c.long(0)
		} else {
			c.distance(function.label())
			c.long(c.typeIDs[c.FunctionType(uint32(function))])
		}
	}
	c.add(&c.assembler)
}

// function compiles the present body, and gives the bytes between its stack pointer and its return address.
func (c *compiler) function(s symbol, f wasm.Function) int32 {
	whole, signature := c.body, c.Types[f.Type]
	c.plan(c.LocalTypes(f))
	c.operands, c.aside = operands{stack: c.stack[:0]}, c.aside[:0]
	c.blocks = append(c.blocks[:0], block{Type: &wasm.Type{Results: signature.Results}, target: c.newLabel()})
	for len(c.body) > 0 {
		c.held = 0
		c.instruction(c.next())
	}
	c.epilogue(signature.Results)
	c.emitDetours()
	c.body = whole

	const alignment = 16
	c.text = append(c.text, make([]byte, -len(c.text)&(alignment-1))...)
	c.define(s)
	var head assembler
	if c.frameBytes() > StackBytes/2 {
		head.jump(always, c.stub(stackOverflow).label())
	} else {
		c.prologue(&head, signature.Params)
	}
	c.add(&head)
	c.add(&c.assembler)
	return int32(c.frameBytes() + 8*len(c.pushed))
}

func (c *compiler) next() (in *wasm.Instruction) {
	in, c.body = &c.body[0], c.body[1:]
	return in
}

// skip passes the next instruction if it is a certain one. Only a function's last End has no next.
func (c *compiler) skip(op wasm.Op) bool {
	if c.body[0].Op != op {
		return false
	}
	c.next()
	return true
}

func (c *compiler) instruction(in *wasm.Instruction) {
	switch op := in.Op; {
	case op == wasm.LocalGet:
		c.push(c.locals[in.Index])
	case op == wasm.LocalSet:
		c.assign(c.locals[in.Index])
	case op == wasm.LocalTee:
		c.assign(c.locals[in.Index])
		c.push(c.locals[in.Index])
	case op == wasm.GlobalGet:
		c.push(c.globals[in.Index])
	case op == wasm.GlobalSet:
		c.assign(c.globals[in.Index])
	case op < wasm.I32Load:
		c.control(in)
	case op < wasm.I32Store:
		c.load(op, in.Index)
	case op <= wasm.I64Store32:
		c.store(op, in.Index)
	case op <= wasm.MemoryGrow, op >= wasm.MemoryCopy:
		c.wholeMemory(op)
	case op <= wasm.F64Const:
		c.push(value{operand: number(in.Value), typ: op.Type().Results[0]})
	case op < wasm.F32Eq:
		c.compareIntegers(op)
	case op < wasm.I32Clz:
		c.compareFloats(op)
	case op < wasm.F32Abs:
		c.integer(op)
	case op < wasm.I32WrapI64:
		c.float(op)
	default:
		c.convert(op)
	}
}
