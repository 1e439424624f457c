package wasm

import (
	"errors"
	"fmt"
	"slices"
)

// check bounds sizes and indexes. An index just past the end must be refused here: after an edit
// it would be valid, and name something that the editor added, such as the fuel counter.
func (m *Module) check() error {
	if m.TableSize > maxTableSize {
		return fmt.Errorf("its table has %d entries, and the limit is %d", m.TableSize, maxTableSize)
	}
	if len(m.Globals) > maxGlobals {
		return fmt.Errorf("it has %d globals, and the limit is %d", len(m.Globals), maxGlobals)
	}
	functions := len(m.Imports) + len(m.Functions)
	var r reader
	for _, each := range m.Imports {
		r.within(each.Type, len(m.Types), "type")
	}
	for _, export := range m.Exports {
		if export.Kind == FunctionExport {
			r.within(export.Index, functions, "function")
		}
	}
	if m.Start != nil {
		r.within(*m.Start, functions, "function")
	}
	filled := 0
	for _, element := range m.Elements {
		filled += len(element.Functions)
		if max(filled, int(element.Offset)+len(element.Functions)) > int(m.TableSize) {
			return errors.New("its element segments don't fit its table")
		}
		for _, index := range element.Functions {
			r.within(index, functions, "function")
		}
	}
	for _, data := range m.Data {
		if int(data.Offset)+len(data.Bytes) > int(m.Pages)*PageBytes {
			return errors.New("a data segment lies outside the memory")
		}
	}
	for i, f := range m.Functions {
		if err := m.checkFunction(f); err != nil {
			return fmt.Errorf("function %d: %w", len(m.Imports)+i, err)
		}
	}
	return r.err
}

// TypeParts counts the parameters and results of all the module's types.
func (m *Module) TypeParts() (n int) {
	for _, t := range m.Types {
		n += len(t.Params) + len(t.Results)
	}
	return n
}

func (m *Module) checkFunction(f Function) error {
	var r reader
	if r.within(f.Type, len(m.Types), "type"); r.err != nil {
		return r.err
	}
	locals := m.LocalCount(f)
	if locals > maxLocals {
		return fmt.Errorf("it has %d locals, and the limit is %d", locals, maxLocals)
	}
	var in Instruction
	for depth := 1; depth > 0 && r.err == nil; {
		if err := f.Body.read(in.To, &in); err != nil {
			return err
		}
		switch in.Op {
		case Block, Loop, If:
			depth++
			if in.Value != Void && (in.Value < -4 || in.Value >= int64(len(m.Types))) {
				r.fail("block type %d is not allowed", in.Value)
			}
		case End:
			depth--
		case Call:
			r.within(in.Index, len(m.Imports)+len(m.Functions), "function")
		case CallIndirect:
			r.within(in.Index, len(m.Types), "type")
		case LocalGet, LocalSet, LocalTee:
			r.within(in.Index, locals, "local")
		case GlobalGet, GlobalSet:
			r.within(in.Index, len(m.Globals), "global")
		case Br, BrIf:
			r.within(in.Index, depth, "label")
		case BrTable:
			r.within(slices.Max(f.Body.Labels(&in)), depth, "label")
		}
	}
	if int(in.To) < len(f.Body) {
		r.fail("code follows its end")
	}
	return r.err
}

func (r *reader) within(index uint32, count int, kind string) {
	if int(index) >= count {
		r.fail("there is no %s %d", kind, index)
	}
}
