package amd64

import (
	"testing"

	"golang.org/x/sys/unix"

	"tagalong/internal/sandbox/wasm"
)

// A guest is a module on a machine of its own.
type guest struct {
	*Machine
	imports func(n int, args []uint64)
	limit   int
}

func (g *guest) Import(n int, args []uint64) { g.imports(n, args) }

func (g *guest) Grow(size int) bool {
	return size == 0 || size <= g.limit && unix.Mprotect(g.Memory()[:size], unix.PROT_READ|unix.PROT_WRITE) == nil
}

func start(t testing.TB, m *wasm.Module, limit int) (*guest, error) {
	if !Available() {
		t.Skip("this machine can't run the code")
	}
	program, text, err := Compile(m, 0, 2)
	if err != nil {
		return nil, err
	}
	code, err := unix.Mmap(-1, 0, len(text), unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	copy(code, text)
	g := &guest{limit: limit, imports: func(int, []uint64) {}}
	if g.Machine, err = NewMachine(program, code, g); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		g.Close()
		_ = unix.Munmap(code)
	})
	g.Grow(int(m.Pages) * wasm.PageBytes)
	g.Resize(int(m.Pages) * wasm.PageBytes)
	for _, data := range m.Data {
		copy(g.Memory()[data.Offset:], data.Bytes)
	}
	return g, nil
}
