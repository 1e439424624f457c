package wasm

import (
	"bytes"
	"fmt"
	"slices"
)

// plainTypes has the signature of each instruction that always has the same, by its last byte and whether it has a prefix.
var plainTypes = func() (all [2][256]Type) {
	// Each row holds until the next.
	rows := []struct {
		first           Op
		params, results string
	}{
		{0x28, "i", "i"}, {0x29, "i", "I"}, {0x2a, "i", "f"}, {0x2b, "i", "F"}, {0x2c, "i", "i"}, {0x30, "i", "I"},
		{0x36, "ii", ""}, {0x37, "iI", ""}, {0x38, "if", ""}, {0x39, "iF", ""}, {0x3a, "ii", ""}, {0x3c, "iI", ""},
		{0x3f, "", "i"}, {0x40, "i", "i"}, {0x41, "", "i"}, {0x42, "", "I"}, {0x43, "", "f"}, {0x44, "", "F"},
		{0x45, "i", "i"}, {0x46, "ii", "i"}, {0x50, "I", "i"}, {0x51, "II", "i"}, {0x5b, "ff", "i"}, {0x61, "FF", "i"},
		{0x67, "i", "i"}, {0x6a, "ii", "i"}, {0x79, "I", "I"}, {0x7c, "II", "I"},
		{0x8b, "f", "f"}, {0x92, "ff", "f"}, {0x99, "F", "F"}, {0xa0, "FF", "F"},
		{0xa7, "I", "i"}, {0xa8, "f", "i"}, {0xaa, "F", "i"}, {0xac, "i", "I"}, {0xae, "f", "I"}, {0xb0, "F", "I"},
		{0xb2, "i", "f"}, {0xb4, "I", "f"}, {0xb6, "F", "f"}, {0xb7, "i", "F"}, {0xb9, "I", "F"}, {0xbb, "f", "F"},
		{0xbc, "f", "i"}, {0xbd, "F", "I"}, {0xbe, "i", "f"}, {0xbf, "I", "F"}, {0xc0, "i", "i"}, {0xc2, "I", "I"},
		{0xfc00, "f", "i"}, {0xfc02, "F", "i"}, {0xfc04, "f", "I"}, {0xfc06, "F", "I"}, {MemoryCopy, "iii", ""},
	}
	for _, row := range rows {
		t, page := Signature(row.params, row.results), &all[row.first>>15]
		for i := int(byte(row.first)); i < len(page); i++ {
			page[i] = t
		}
	}
	return all
}()

// Type is the signature of a load, a store, a constant, an operation on numbers or one on the memory.
func (op Op) Type() *Type { return &plainTypes[op>>15][byte(op)] }

// Width is how many bytes a load or a store moves.
func (op Op) Width() int { return int("48481122112244484812124"[op-I32Load] - '0') }

// shortTypes are those of blocks whose Value is -1 and less.
var shortTypes = [-Void]Type{{Results: []byte{I32}}, {Results: []byte{I64}}, {Results: []byte{F32}}, {Results: []byte{F64}}}

// BlockType is the signature that a Block, Loop or If names by its Value.
func (m *Module) BlockType(value int64) *Type {
	if value < 0 {
		return &shortTypes[-value-1]
	}
	return &m.Types[value]
}

// FunctionType is the signature of a function, whether imported or defined.
func (m *Module) FunctionType(index uint32) uint32 {
	if int(index) < len(m.Imports) {
		return m.Imports[index].Type
	}
	return m.Functions[int(index)-len(m.Imports)].Type
}

// LocalTypes lists those of a function's parameters and local variables.
func (m *Module) LocalTypes(f Function) []byte {
	types := slices.Clone(m.Types[f.Type].Params)
	for _, run := range f.Locals {
		types = append(types, bytes.Repeat([]byte{run.Type}, int(run.Count))...)
	}
	return types
}

// anyType is that of an operand in code that can't be reached.
const anyType byte = 0

// TypeChecker completes the validation of a decoded module, by the algorithm in the specification's appendix.
type TypeChecker struct {
	*Module
	code          Code
	locals, stack []byte
	blocks        []checkedBlock
	wrong         bool
}

type checkedBlock struct {
	*Type
	op     Op
	height int
	dead   bool
}

// Check takes a function, and its body decoded.
func (c *TypeChecker) Check(f Function, body []Instruction) error {
	c.code, c.locals, c.stack, c.blocks, c.wrong = f.Body, c.LocalTypes(f), c.stack[:0], c.blocks[:0], false
	c.open(Block, &Type{Results: c.Types[f.Type].Results})
	for i := range body {
		if c.instruction(&body[i]); c.wrong {
			return fmt.Errorf("instruction %d, %#x, has the wrong types", i, uint16(body[i].Op))
		}
	}
	return nil
}

func (c *TypeChecker) instruction(in *Instruction) {
	switch in.Op {
	case Nop:
	case Unreachable:
		c.die()
	case If:
		c.pop(I32)
		fallthrough
	case Block, Loop:
		t := c.BlockType(in.Value)
		c.popAll(t.Params)
		c.open(in.Op, t)
	case Else:
		ended := c.close()
		c.require(ended.op == If)
		c.open(Else, ended.Type)
	case End:
		ended := c.close()
		c.require(ended.op != If || bytes.Equal(ended.Params, ended.Results))
		c.stack = append(c.stack, ended.Results...)
	case Br:
		c.popAll(c.carried(in.Index))
		c.die()
	case BrIf:
		c.pop(I32)
		c.popAll(c.carried(in.Index))
		c.stack = append(c.stack, c.carried(in.Index)...)
	case BrTable:
		c.pop(I32)
		c.table(c.code.Labels(in))
	case Return:
		c.popAll(c.blocks[0].Results)
		c.die()
	case Call:
		c.apply(&c.Types[c.FunctionType(in.Index)])
	case CallIndirect:
		c.pop(I32)
		c.apply(&c.Types[in.Index])
	case Drop:
		c.pop(anyType)
	case Select, SelectTyped:
		c.pop(I32)
		c.push(c.pop(c.pop(byte(in.Value))))
	case LocalGet:
		c.push(c.locals[in.Index])
	case LocalSet:
		c.pop(c.locals[in.Index])
	case LocalTee:
		c.push(c.pop(c.locals[in.Index]))
	case GlobalGet:
		c.push(c.Globals[in.Index].Type)
	case GlobalSet:
		c.require(c.Globals[in.Index].Mutable)
		c.pop(c.Globals[in.Index].Type)
	default:
		c.require(in.Op < I32Load || in.Op > I64Store32 || in.Value < 4 && 1<<in.Value <= in.Op.Width())
		c.apply(in.Op.Type())
	}
}

func (c *TypeChecker) require(condition bool) { c.wrong = c.wrong || !condition }

func (c *TypeChecker) push(t byte) { c.stack = append(c.stack, t) }

// pop gives the more definite of the type that is wanted and the one that is there.
func (c *TypeChecker) pop(want byte) byte {
	if b := &c.blocks[len(c.blocks)-1]; len(c.stack) == b.height {
		c.require(b.dead)
		return want
	}
	got := c.stack[len(c.stack)-1]
	c.stack = c.stack[:len(c.stack)-1]
	c.require(got == want || got == anyType || want == anyType)
	return max(got, want)
}

func (c *TypeChecker) popAll(types []byte) {
	for i := len(types) - 1; i >= 0; i-- {
		c.pop(types[i])
	}
}

func (c *TypeChecker) apply(t *Type) {
	c.popAll(t.Params)
	for _, result := range t.Results {
		c.push(result)
	}
}

func (c *TypeChecker) open(op Op, t *Type) {
	c.blocks = append(c.blocks, checkedBlock{Type: t, op: op, height: len(c.stack)})
	c.stack = append(c.stack, t.Params...)
}

func (c *TypeChecker) close() checkedBlock {
	ended := c.blocks[len(c.blocks)-1]
	c.popAll(ended.Results)
	c.require(len(c.stack) == ended.height)
	c.blocks = c.blocks[:len(c.blocks)-1]
	return ended
}

// carried is what a branch to a label takes with it.
func (c *TypeChecker) carried(label uint32) []byte {
	b := &c.blocks[len(c.blocks)-1-int(label)]
	if b.op == Loop {
		return b.Params
	}
	return b.Results
}

func (c *TypeChecker) table(labels []uint32) {
	whole := c.stack
	for _, label := range labels {
		c.require(len(c.carried(label)) == len(c.carried(labels[0])))
		c.popAll(c.carried(label))
		c.stack = whole
	}
	c.die()
}

func (c *TypeChecker) die() {
	b := &c.blocks[len(c.blocks)-1]
	c.stack, b.dead = c.stack[:b.height], true
}
