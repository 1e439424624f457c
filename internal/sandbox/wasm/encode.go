package wasm

// Encode writes the module in the binary format. It always has one table and one memory.
func (m *Module) Encode() []byte {
	out := append(make([]byte, 0, m.codeBytes()*5/4), header...)
	section := func(id byte, contents []byte) { out = appendBytes(append(out, id), contents) }

	section(typeSection, appendVector(nil, m.Types, func(b []byte, t Type) []byte {
		return appendBytes(appendBytes(append(b, functionType), t.Params), t.Results)
	}))
	section(importSection, appendVector(nil, m.Imports, func(b []byte, i Import) []byte {
		return appendU32(append(appendBytes(appendBytes(b, i.Module), i.Name), FunctionExport), i.Type)
	}))
	section(functionSection, appendVector(nil, m.Functions, func(b []byte, f Function) []byte { return appendU32(b, f.Type) }))
	section(tableSection, appendU32([]byte{1, functionRef, 0}, m.TableSize))
	section(memorySection, appendU32([]byte{1, 0}, m.Pages))
	section(globalSection, appendVector(nil, m.Globals, appendGlobal))
	section(exportSection, appendVector(nil, m.Exports, func(b []byte, e Export) []byte {
		return appendU32(append(appendBytes(b, e.Name), e.Kind), e.Index)
	}))
	if m.Start != nil {
		section(startSection, appendU32(nil, *m.Start))
	}
	section(elementSection, appendVector(nil, m.Elements, func(b []byte, e Element) []byte {
		return appendVector(appendOffset(b, e.Offset), e.Functions, appendU32)
	}))
	section(codeSection, appendVector(make([]byte, 0, m.codeBytes()*9/8), m.Functions, appendBody))
	section(dataSection, appendVector(nil, m.Data, func(b []byte, d Data) []byte {
		return appendBytes(appendOffset(b, d.Offset), d.Bytes)
	}))

	names := appendU32(nil, uint32(len(m.Functions)))
	for i, f := range m.Functions {
		names = appendBytes(appendU32(names, uint32(len(m.Imports)+i)), f.Name)
	}
	section(customSection, appendBytes(append(appendBytes(nil, "name"), functionNames), names))
	return out
}

func (m *Module) codeBytes() (size int) {
	for _, f := range m.Functions {
		size += len(f.Body)
	}
	return size
}

func appendGlobal(out []byte, g Global) []byte {
	var mutable byte
	if g.Mutable {
		mutable = 1
	}
	return append(append(append(out, g.Type, mutable), g.Init...), byte(End))
}

func appendBody(out []byte, f Function) []byte {
	locals := appendVector(nil, f.Locals, func(b []byte, l Locals) []byte { return append(appendU32(b, l.Count), l.Type) })
	return append(append(appendU32(out, uint32(len(locals)+len(f.Body))), locals...), f.Body...)
}

func appendOffset(out []byte, offset uint32) []byte {
	return Code(append(out, 0)).I32(int32(offset)).Op(End)
}
