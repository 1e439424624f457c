// Package wasm reads, edits and writes WebAssembly modules.
//
// It accepts only modules whose whole changing state is one memory and some numeric globals, because that is
// what a sandbox can restore between calls. It checks structure and indexes; types are left to the engine.
package wasm

import (
	"bytes"
	"slices"
	"strings"
)

// PageBytes is the unit in which memory grows.
const PageBytes = 64 << 10

// Bounds on what a few bytes of a module can make an engine allocate.
const (
	maxItems     = 200_000
	maxTableSize = 200_000
	maxGlobals   = 1_000
	maxLocals    = 10_000
	maxParams    = 128
	maxResults   = 16
)

// The value types.
const (
	I32 byte = 0x7f
	I64 byte = 0x7e
	F32 byte = 0x7d
	F64 byte = 0x7c
)

// Module is a decoded module. Its function indexes count Imports first, then Functions.
type Module struct {
	Types     []Type
	Imports   []Import
	Functions []Function
	TableSize uint32
	Pages     uint32 // of memory, at the start
	Globals   []Global
	Exports   []Export
	Start     *uint32
	Elements  []Element
	Data      []Data
}

// Type is a function's signature.
type Type struct{ Params, Results []byte }

// Signature makes a Type from letters: i for I32, I for I64, f for F32 and F for F64.
func Signature(params, results string) Type {
	letters := strings.NewReplacer("i", string(I32), "I", string(I64), "f", string(F32), "F", string(F64))
	return Type{[]byte(letters.Replace(params)), []byte(letters.Replace(results))}
}

// Empty reports whether there are neither parameters nor results.
func (t Type) Empty() bool { return len(t.Params)+len(t.Results) == 0 }

// Import is a function that the host supplies.
type Import struct {
	Module, Name string
	Type         uint32
}

// Function is a function that the module defines.
type Function struct {
	Name   string // for stack traces; may be empty
	Type   uint32
	Locals []Locals
	Body   Code // with its final End
}

// Locals declares some local variables of one type.
type Locals struct {
	Count uint32
	Type  byte
}

// Global is a global variable.
type Global struct {
	Type    byte
	Mutable bool
	Init    Code // one constant
}

// The kinds of Export.
const (
	FunctionExport byte = 0
	MemoryExport   byte = 2
	GlobalExport   byte = 3
)

// Export names something for the host.
type Export struct {
	Name  string
	Kind  byte
	Index uint32
}

// Element fills part of the table.
type Element struct {
	Offset    uint32
	Functions []uint32
}

// Data fills part of the memory.
type Data struct {
	Offset uint32
	Bytes  []byte
}

// TypeIndex gives the index of a signature, which it adds if need be.
func (m *Module) TypeIndex(t Type) uint32 {
	index := slices.IndexFunc(m.Types, func(other Type) bool {
		return bytes.Equal(t.Params, other.Params) && bytes.Equal(t.Results, other.Results)
	})
	if index < 0 {
		index = len(m.Types)
		m.Types = append(m.Types, t)
	}
	return uint32(index)
}

// Exported gives the index of an exported function.
func (m *Module) Exported(name string) (index uint32, ok bool) {
	for _, export := range m.Exports {
		if export.Name == name && export.Kind == FunctionExport {
			return export.Index, true
		}
	}
	return 0, false
}

// AddFunction defines a function, and gives its index.
func (m *Module) AddFunction(f Function) uint32 {
	m.Functions = append(m.Functions, f)
	return uint32(len(m.Imports) + len(m.Functions) - 1)
}

// AddGlobal defines a mutable integer that starts at zero, and gives its index.
func (m *Module) AddGlobal(valueType byte) uint32 {
	zero := Code{}.I32(0)
	if valueType == I64 {
		zero = Code{}.I64(0)
	}
	m.Globals = append(m.Globals, Global{Type: valueType, Mutable: true, Init: zero})
	return uint32(len(m.Globals) - 1)
}

// AddImports imports more functions, and gives the index of the first. The defined functions are renumbered.
func (m *Module) AddImports(imports ...Import) (first uint32) {
	first = uint32(len(m.Imports))
	m.Imports = append(m.Imports, imports...)
	m.renumber(func(index uint32) uint32 {
		if index >= first {
			index += uint32(len(imports))
		}
		return index
	})
	return first
}

// Supply replaces an import by a function that only traps, and gives its place in Functions. Functions are renumbered.
func (m *Module) Supply(imported int) int {
	replaced := m.Imports[imported]
	m.Imports = slices.Delete(m.Imports, imported, imported+1)
	supplied := m.AddFunction(Function{Name: replaced.Name, Type: replaced.Type, Body: Code{}.Op(Unreachable).Op(End)})
	m.renumber(func(index uint32) uint32 {
		if int(index) == imported {
			return supplied
		}
		if int(index) > imported {
			index--
		}
		return index
	})
	return len(m.Functions) - 1
}

// renumber rewrites every reference to a function.
func (m *Module) renumber(to func(uint32) uint32) {
	for i, f := range m.Functions {
		body, copied := make(Code, 0, len(f.Body)+8), int32(0)
		for in := range f.Body.Instructions() {
			if in.Op == Call {
				body, copied = append(body, f.Body[copied:in.From]...).Op(Call, to(in.Index)), in.To
			}
		}
		m.Functions[i].Body = append(body, f.Body[copied:]...)
	}
	for i, export := range m.Exports {
		if export.Kind == FunctionExport {
			m.Exports[i].Index = to(export.Index)
		}
	}
	for _, element := range m.Elements {
		for i, index := range element.Functions {
			element.Functions[i] = to(index)
		}
	}
	if m.Start != nil {
		*m.Start = to(*m.Start)
	}
}

// LocalCount counts a function's parameters and local variables.
func (m *Module) LocalCount(f Function) int {
	count := len(m.Types[f.Type].Params)
	for _, locals := range f.Locals {
		count += int(locals.Count)
	}
	return count
}

func (m *Module) localTypes(f Function) []byte {
	types := slices.Clone(m.Types[f.Type].Params)
	for _, run := range f.Locals {
		types = append(types, bytes.Repeat([]byte{run.Type}, int(run.Count))...)
	}
	return types
}
