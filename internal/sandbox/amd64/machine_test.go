package amd64

import (
	"bytes"
	"io"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/sandbox/wasm"
)

// program has one page, an import that takes nothing, and these functions of an i32. The last is exported.
func program(t *testing.T, bodies ...wasm.Code) (g *guest, call func(argument uint64) error) {
	m := &wasm.Module{Pages: 1, Types: []wasm.Type{{}, wasm.Signature("i", "")}, Imports: []wasm.Import{{}}}
	for i, body := range bodies {
		m.Exports = []wasm.Export{{Index: m.AddFunction(wasm.Function{Name: string(rune('a' + i)), Type: 1, Body: body.Op(wasm.End)})}}
	}
	g, err := start(t, m, wasm.PageBytes)
	if err != nil {
		t.Fatal(err)
	}
	return g, func(argument uint64) error { return g.Call(g.program.Functions[""], []uint64{argument}) }
}

var argument = slices.Clip(wasm.Code{}.Op(wasm.LocalGet, 0))

func TestNoAddressReachesPastTheMemory(t *testing.T) {
	for _, offset := range []uint32{0, wasm.PageBytes - 7, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32} {
		for name, address := range map[string]wasm.Code{
			"argument": argument, "constant": wasm.Code{}.I32(-8),
			"low half": argument.Op(wasm.I64ExtendI32S).Op(wasm.I32WrapI64),
			"sum":      argument.Op(wasm.I64ExtendI32S).I64(0).Op(wasm.I64Add).Op(wasm.I32WrapI64),
		} {
			_, call := program(t, slices.Clone(address).I64(0).Op(wasm.I64Store, 0, offset))
			// Were it taken for -8, it would name the machine's own state.
			if err := call(math.MaxUint64 - 7); err == nil || !strings.Contains(err.Error(), "out of bounds") {
				t.Errorf("a store at %s + %d gave %v", name, offset, err)
			}
		}
	}
}

func TestNoFrameLeapsTheStacksGuard(t *testing.T) {
	for _, operands := range []int{0, 1000, StackBytes/16 - 10, StackBytes / 4} {
		_, call := program(t, slices.Concat(bytes.Repeat(argument, operands+1), wasm.Code{}.Op(wasm.Call, 1).Op(wasm.Return)))
		if err := call(0); err == nil || !strings.Contains(err.Error(), "stack overflow") {
			t.Errorf("frames of %d operands gave %v", operands, err)
		}
	}
}

func TestATrapNamesTheFunctionsOnTheStack(t *testing.T) {
	for want, last := range map[string]wasm.Code{
		"unreachable":    wasm.Code{}.Op(wasm.Unreachable),
		"out of bounds":  argument.Op(wasm.I32Load, 0, wasm.PageBytes).Op(wasm.Drop),
		"memory access":  argument.I32(-1).I32(1).Op(wasm.MemoryCopy, 0, 0),
		"invalid table":  argument.Op(wasm.CallIndirect, 0, 0),
		"the host's end": wasm.Code{}.Op(wasm.Call, 0),
	} {
		g, call := program(t, last, bytes.Repeat(argument.Op(wasm.Call, 1), 4), argument.Op(wasm.Call, 2))
		g.imports = func(int, []uint64) { panic("the host's end") }
		if err := call(0); err == nil || !strings.Contains(err.Error(), want) || !strings.HasSuffix(err.Error(), ":\n\ta\n\tb\n\tc") {
			t.Errorf("got %v; want %s in a, b and c", err, want)
		}
	}
}

// The profiler's and the collector's signals find threads anywhere: in a guest, on the way in or out, or in the handler of a fault.
func TestGoAndGuestsShareTheirSignals(t *testing.T) {
	if pprof.StartCPUProfile(io.Discard) == nil {
		defer pprof.StopCPUProfile()
	}
	var all sync.WaitGroup
	for range 4 {
		work := wasm.Code{}.I32(0).I32(1).I32(20_000).Op(wasm.MemoryFill, 0).Op(wasm.Call, 0)
		g, call := program(t, slices.Concat(work, argument.Op(wasm.I32Load, 0, 0).Op(wasm.Drop)))
		all.Go(func() {
			for round := range 20_000 {
				want := [...]string{"", "out of bounds", "nil pointer"}[round%3]
				g.imports = func(int, []uint64) {
					if round%500 == 0 {
						runtime.GC()
					}
					if want == "nil pointer" {
						*(*int)(nil)++ //nolint:govet // a fault of the host's own
					}
				}
				if err := call(uint64(round%3) << 20); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
					t.Errorf("round %d gave %v; want %q", round, err, want)
					return
				}
			}
		})
	}
	all.Wait()
}
