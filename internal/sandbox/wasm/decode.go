package wasm

import (
	"bytes"
	"errors"
	"fmt"
)

const header = "\x00asm\x01\x00\x00\x00"

const (
	customSection byte = iota
	typeSection
	importSection
	functionSection
	tableSection
	memorySection
	globalSection
	exportSection
	startSection
	elementSection
	codeSection
	dataSection
	dataCountSection
)

const (
	functionType  = 0x60
	functionRef   = 0x70
	functionNames = 1 // a part of the custom section "name"
)

// Decode reads a module, which then shares binary's memory. Of the custom sections it keeps only function names.
func Decode(binary []byte) (*Module, error) {
	rest, ok := bytes.CutPrefix(binary, []byte(header))
	if !ok {
		return nil, errors.New("it is not a WebAssembly module")
	}
	m, file := &Module{}, reader{rest: rest}
	seen := map[byte]bool{}
	for len(file.rest) > 0 {
		id, section := file.byte(), reader{rest: file.bytes()}
		if id == customSection {
			m.readNames(&section)
			continue
		}
		if seen[id] {
			return nil, fmt.Errorf("it has two of section %d", id)
		}
		seen[id] = true
		if m.readSection(id, &section); len(section.rest) > 0 {
			section.fail("section %d is longer than its contents", id)
		}
		if file.err == nil && section.err != nil {
			return nil, section.err
		}
	}
	if file.err != nil {
		return nil, file.err
	}
	if !seen[memorySection] {
		return nil, errors.New("it defines no memory")
	}
	return m, m.check()
}

func (m *Module) readSection(id byte, r *reader) {
	switch id {
	case typeSection:
		m.Types = vector(r, r.signature)
	case importSection:
		m.Imports = vector(r, func() Import {
			module, name := string(r.bytes()), string(r.bytes())
			r.expect(FunctionExport, "an import that is not a function")
			return Import{module, name, r.u32()}
		})
	case functionSection:
		m.Functions = vector(r, func() Function { return Function{Type: r.u32()} })
	case tableSection:
		r.expect(1, "more than one table")
		r.expect(functionRef, "a table of anything but functions")
		m.TableSize = r.minimum()
	case memorySection:
		r.expect(1, "more than one memory")
		m.Pages = r.minimum()
	case globalSection:
		m.Globals = vector(r, func() Global {
			t, mutable := r.valueType(), r.byte() == 1
			init, _ := r.constant()
			return Global{t, mutable, init}
		})
	case exportSection:
		m.Exports = vector(r, func() Export { return Export{string(r.bytes()), r.byte(), r.u32()} })
	case startSection:
		m.Start = new(r.u32())
	case elementSection:
		m.Elements = vector(r, func() Element { return Element{r.offset(), vector(r, r.u32)} })
	case codeSection:
		m.readBodies(r)
	case dataSection:
		m.Data = vector(r, func() Data { return Data{r.offset(), r.bytes()} })
	case dataCountSection:
		r.u32()
	default:
		r.fail("section %d is not allowed", id)
	}
}

func (m *Module) readBodies(r *reader) {
	if int(r.u32()) != len(m.Functions) {
		r.fail("its functions and their bodies differ in number")
	}
	for i := range m.Functions {
		body := reader{rest: r.bytes()}
		m.Functions[i].Locals = vector(&body, func() Locals { return Locals{body.u32(), body.valueType()} })
		m.Functions[i].Body = body.rest
		if body.err != nil {
			r.fail("%w", body.err)
		}
	}
}

// readNames ignores faults, as the format asks of custom sections.
func (m *Module) readNames(r *reader) {
	if string(r.bytes()) != "name" {
		return
	}
	for len(r.rest) > 0 {
		id, part := r.byte(), reader{rest: r.bytes()}
		for part.u32(); id == functionNames && len(part.rest) > 0; {
			index, name := int(part.u32())-len(m.Imports), part.bytes()
			if index >= 0 && index < len(m.Functions) {
				m.Functions[index].Name = string(bytes.ToValidUTF8(name[:min(len(name), 200)], nil))
			}
		}
	}
}

func (r *reader) expect(want byte, otherwise string) {
	if r.byte() != want {
		r.fail("%s is not allowed", otherwise)
	}
}

func (r *reader) valueType() byte {
	t := r.byte()
	if t < F64 || t > I32 {
		r.fail("value type %#x is not allowed: use i32, i64, f32 and f64", t)
	}
	return t
}

func (r *reader) signature() Type {
	r.expect(functionType, "a type that is not a function's")
	t := Type{vector(r, r.valueType), vector(r, r.valueType)}
	if len(t.Params) > maxParams || len(t.Results) > maxResults {
		r.fail("a function may have %d parameters and %d results at most", maxParams, maxResults)
	}
	return t
}

// minimum reads a table's or memory's limits. The host sets its own maximum.
func (r *reader) minimum() uint32 {
	flags, minimum := r.byte(), r.u32()
	if flags == 1 {
		r.u32()
	} else if flags != 0 {
		r.fail("shared and 64-bit memories are not allowed")
	}
	return minimum
}

func (r *reader) constant() (_ Code, value int64) {
	var in Instruction
	code := r.rest
	r.instruction(&in)
	if code = code[:len(code)-len(r.rest)]; in.Op < I32Const || in.Op > F64Const || Op(r.byte()) != End {
		r.fail("an initial value must be one constant")
	}
	return code, in.Value
}

func (r *reader) offset() uint32 {
	r.expect(0, "a passive or declared segment")
	_, at := r.constant()
	return uint32(at)
}
