package sandbox

import (
	"context"

	"tagalong/internal/sandbox/amd64"
	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/wasm"
)

// A compiler makes machine code. Ours is the quicker, and wazero serves every machine that ours doesn't (journal/own-compiler.md).
type compiler interface {
	traits() traits
	// compile meters a module and gives its code. It saves in dir whatever else open needs.
	compile(ctx context.Context, m *wasm.Module, dir string) (code []byte, _ error)
	open(ctx context.Context, folder sealed, code []byte) (program, error)
}

type traits struct {
	name      string // in those of its images
	cores     int    // that a build uses
	gcPercent int    // of a build
}

var chosenCompiler = func() compiler {
	if amd64.Available() {
		return ownCompiler{}
	}
	return wazeroCompiler{}
}()

// A program is a module's code, linked to the host's functions.
type program interface {
	newMachine(*instance) (machine, error)
	// tableBytes is about how much of the heap it takes.
	tableBytes() int
	close()
}

// A machine runs a program for one instance.
type machine interface {
	// Memory is the addresses that it has reserved for the guest.
	Memory() []byte
	// Resize tells it the memory's size, between calls.
	Resize(size int)
	// global gives nil if there is no such export.
	global(name string) global
	// enter chooses the export that run calls. It reports whether there is one.
	enter(name string) bool
	run() error
	StackUsed() int
	ShrinkStack(keep int)
	Close()
}

type global interface {
	Get() uint64
	Set(uint64)
}

// engine is a program with the code that it runs.
type engine struct {
	program program
	code    memory.Code
}

func (e *engine) close() {
	e.program.close()
	e.code.Close()
}
