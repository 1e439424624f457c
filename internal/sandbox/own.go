package sandbox

import (
	"context"
	"encoding/json"

	"tagalong/internal/sandbox/amd64"
	"tagalong/internal/sandbox/wasm"
)

const programFile = "program.json"

type ownCompiler struct{}

// A build makes about 60 MB of garbage in all, which is hardly worth collecting.
func (ownCompiler) traits() traits { return traits{cores: 1, gcPercent: 400} }

func (ownCompiler) compile(_ context.Context, m *wasm.Module, dir string) ([]byte, error) {
	const stackPointer = 0 // by the custom of Go and LLVM
	described, code, err := amd64.Compile(m, stackPointer, instrument(m))
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(described)
	if err != nil {
		return nil, err
	}
	return code, save(dir, programFile, text)
}

type ownProgram struct {
	amd64.Program
	code    []byte
	imports []func(*instance, []uint64)
}

func (ownCompiler) open(_ context.Context, folder sealed, code []byte) (program, error) {
	p := &ownProgram{code: code}
	if err := folder.decode(programFile, &p.Program); err != nil {
		return nil, err
	}
	for _, each := range p.Imports {
		call, err := resolve(each.Module, each.Name, each.Type)
		if err != nil {
			return nil, err
		}
		p.imports = append(p.imports, call)
	}
	return p, nil
}

func (p *ownProgram) tableBytes() int { return len(p.Names) + 8*len(p.Starts) }
func (*ownProgram) close()            {}

type ownMachine struct {
	*amd64.Machine
	program *ownProgram
	in      *instance
	start   int32
}

func (p *ownProgram) newMachine(in *instance) (_ machine, err error) {
	m := &ownMachine{program: p, in: in}
	m.Machine, err = amd64.NewMachine(&p.Program, p.code, m)
	return m, err
}

func (m *ownMachine) Import(n int, args []uint64) { m.program.imports[n](m.in, args) }

func (m *ownMachine) Grow(size int) bool {
	m.in.grow(size)
	return true
}

func (m *ownMachine) global(name string) global {
	if g, ok := m.Global(name); ok {
		return g
	}
	return nil
}

func (m *ownMachine) enter(name string) (ok bool) {
	m.start, ok = m.program.Functions[name]
	return ok
}

func (m *ownMachine) run() error { return m.Call(m.start, nil) }
