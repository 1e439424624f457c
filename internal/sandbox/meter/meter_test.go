package meter

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"tagalong/internal/sandbox/wasm"
)

// The globals of a generated program.
const (
	trace   = iota // a hash of the path taken
	work           // instructions run by its straight stretches
	repeats        // counts down to zero, after which loops and recursion end
)

const functions = 3

// generator turns any bytes into a valid program that ends. Every function gives an i32.
type generator struct {
	choices []byte
	code    wasm.Code
	labels  []wasm.Op
}

func (g *generator) choose(n int) int {
	if len(g.choices) == 0 {
		return 0
	}
	choice := int(g.choices[0]) % n
	g.choices = g.choices[1:]
	return choice
}

func (g *generator) change(global uint32, by int) {
	g.code = g.code.Op(wasm.GlobalGet, global).I32(int32(by)).Op(wasm.I32Add).Op(wasm.GlobalSet, global)
}

const (
	i32GtS wasm.Op = 0x4a
	i32Mul wasm.Op = 0x6c
	i32And wasm.Op = 0x71
)

// whileRepeating guards code that might not end.
func (g *generator) whileRepeating(guarded func()) {
	g.change(repeats, -1)
	g.code = g.code.Op(wasm.GlobalGet, repeats).I32(0).Op(i32GtS)
	g.block(wasm.If, guarded)
}

func (g *generator) block(op wasm.Op, body func()) {
	g.code, g.labels = g.code.Begin(op, wasm.Void), append(g.labels, op)
	body()
	g.code, g.labels = g.code.Op(wasm.End), g.labels[:len(g.labels)-1]
}

func (g *generator) someBits() {
	g.code = g.code.Op(wasm.GlobalGet, trace).I32(int32(g.choose(4))).Op(i32And)
}

func (g *generator) statements() {
	for n := g.choose(6); n > 0 && len(g.labels) < 12; n-- {
		g.code = g.code.Op(wasm.GlobalGet, trace).I32(31).Op(i32Mul).I32(int32(len(g.code))).Op(wasm.I32Add).Op(wasm.GlobalSet, trace)
		g.statement()
	}
}

func (g *generator) statement() {
	switch g.choose(11) {
	case 0:
		length := g.choose(256) * 4
		g.change(work, length)
		g.code = append(g.code, slices.Repeat(wasm.Code{}.Op(wasm.Nop), length)...)
	case 1:
		g.block(wasm.Block, g.statements)
	case 2:
		g.block(wasm.Loop, func() {
			g.statements()
			g.whileRepeating(func() { g.code = g.code.Op(wasm.Br, 1) })
		})
	case 3:
		g.someBits()
		g.block(wasm.If, func() {
			g.statements()
			g.code = g.code.Op(wasm.Else)
			g.statements()
		})
	case 4: // to any label, the function's own among them
		g.whileRepeating(func() {
			g.code = g.code.Op(wasm.GlobalGet, trace)
			g.someBits()
			g.code = g.code.Op(wasm.BrIf, uint32(g.choose(len(g.labels)+1))).Op(wasm.Drop)
		})
	case 5:
		g.whileRepeating(func() {
			g.someBits()
			g.code = g.code.Op(wasm.BrTable, 1, uint32(g.choose(len(g.labels))), uint32(g.choose(len(g.labels))))
		})
	case 6:
		g.someBits()
		g.block(wasm.If, func() { g.code = g.code.Op(wasm.GlobalGet, trace).Op(wasm.Return) })
	case 7:
		g.whileRepeating(func() { g.code = g.code.Op(wasm.Call, uint32(g.choose(functions))).Op(wasm.GlobalSet, trace) })
	case 8:
		g.whileRepeating(func() {
			g.code = g.code.I32(int32(g.choose(functions))).Op(wasm.CallIndirect, 0, 0).Op(wasm.GlobalSet, trace)
		})
	case 9: // many short stretches, each left by a branch
		stretch := append(wasm.Code{}.Begin(wasm.Block, wasm.Void), slices.Repeat(wasm.Code{}.Op(wasm.Nop), 100)...).Op(wasm.Br, 0).Op(wasm.End)
		count := g.choose(128)
		g.change(work, 100*count)
		g.code = append(g.code, slices.Repeat(stretch, count)...)
	case 10:
		length := g.choose(256) * 8
		g.change(work, length/4)
		g.code = g.code.I32(0).Op(wasm.GlobalGet, trace).I32(int32(length)).Op(wasm.MemoryFill, 0).
			I32(int32(g.choose(256))).Op(wasm.I32Load, 0, 0).Op(wasm.GlobalGet, trace).Op(wasm.I32Add).Op(wasm.GlobalSet, trace)
	}
}

func generate(choices []byte) []byte {
	m := &wasm.Module{
		Types: []wasm.Type{wasm.Signature("", "i")}, Pages: 1, TableSize: functions, Elements: []wasm.Element{{Functions: []uint32{2, 0, 1}}},
		Exports: []wasm.Export{{Name: "main"}, {Name: "work", Kind: wasm.GlobalExport, Index: work}},
	}
	for _, initial := range []int32{trace: 1, work: 0, repeats: 300} {
		m.Globals = append(m.Globals, wasm.Global{Type: wasm.I32, Mutable: true, Init: wasm.Code{}.I32(initial)})
	}
	for g := (generator{choices: choices}); len(m.Functions) < functions; g.code = nil {
		g.statements()
		m.AddFunction(wasm.Function{Body: g.code.Op(wasm.GlobalGet, trace).Op(wasm.End)})
	}
	return m.Encode()
}

// FuzzInstrument runs a program with and without the meter. The meter must not change
// its result, and must charge a fair part of the work.
func FuzzInstrument(f *testing.F) {
	random := rand.NewChaCha8([32]byte{1})
	for range 500 {
		choices := make([]byte, 400)
		_, _ = random.Read(choices)
		f.Add(choices)
	}
	f.Fuzz(func(t *testing.T, choices []byte) {
		ctx := t.Context()
		runtime := wazero.NewRuntime(ctx)
		defer func() { _ = runtime.Close(ctx) }()
		var spent int64
		counter := func(m api.Module, name string) api.MutableGlobal { return m.ExportedGlobal(name).(api.MutableGlobal) }
		refuel := api.GoModuleFunc(func(_ context.Context, m api.Module, _ []uint64) {
			spent -= int64(counter(m, Fuel).Get())
			counter(m, Fuel).Set(0)
		})
		must(runtime.NewHostModuleBuilder(HostModule).NewFunctionBuilder().WithGoModuleFunction(refuel, nil, nil).Export(Checkpoint).Instantiate(ctx))

		program := generate(choices[:min(len(choices), 1000)])
		m := must(wasm.Decode(program))
		Instrument(m)
		plain, metered := must(runtime.Instantiate(ctx, program)), must(runtime.Instantiate(ctx, m.Encode()))
		if want, got := must(plain.ExportedFunction("main").Call(ctx)), must(metered.ExportedFunction("main").Call(ctx)); uint32(got[0]) != uint32(want[0]) {
			t.Fatalf("metered, the program gives %d for %d", got, want)
		}
		spent -= int64(counter(metered, Fuel).Get())
		if done := int64(uint32(plain.ExportedGlobal("work").Get())); done > 12*spent+2*maxDebt {
			t.Fatalf("%d instructions cost %d fuel", done, spent)
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
