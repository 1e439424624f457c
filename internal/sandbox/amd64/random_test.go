package amd64

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"tagalong/internal/sandbox/wasm"
)

var programs = flag.Int("programs", 1500, "how many random programs to compare")

var types = []byte{wasm.I32, wasm.I64, wasm.F32, wasm.F64}

// plain lists the instructions that have a fixed signature and no immediate.
var plain = func() (ops []wasm.Op) {
	for op := wasm.I32Eqz; op <= wasm.I64Extend32S; op++ {
		ops = append(ops, op)
	}
	for op := wasm.I32TruncSatF32S; op <= wasm.I64TruncSatF64U; op++ {
		ops = append(ops, op)
	}
	return ops
}()

// A generator writes valid programs that end. It works on the stack and not on trees, so operands lie across branches, calls and assignments.
type generator struct {
	*rand.Rand
	*wasm.Module
	code   wasm.Code
	self   int
	locals []byte
	stack  []byte   // of the present block
	labels [][]byte // what a branch to each carries
	loops  []bool
	budget int
}

const (
	roundsGlobal = 4 // how many more branches may go back
	memoryBytes  = wasm.PageBytes
)

func pick[T any](g *generator, among ...T) T { return among[g.IntN(len(among))] }

func (g *generator) someTypes(most int) (some []byte) {
	for range g.IntN(most + 1) {
		some = append(some, pick(g, types...))
	}
	return some
}

func (g *generator) constant(t byte) {
	n := pick(g, 0, 1, -1, 7, 31, 64, 127, 128, -128, math.MaxInt32, math.MinInt32, math.MaxUint32, math.MinInt64, int64(g.Uint64()), g.Int64N(1000))
	switch f := float64(n) / pick(g, 1.0, 2, -3); t {
	case wasm.I32:
		g.code = g.code.I32(int32(n))
	case wasm.I64:
		g.code = g.code.I64(n)
	case wasm.F32:
		g.code = binary.LittleEndian.AppendUint32(g.code.Op(wasm.F32Const), math.Float32bits(float32(f)))
	default:
		g.code = binary.LittleEndian.AppendUint64(g.code.Op(wasm.F64Const), math.Float64bits(f))
	}
}

// local picks one of a type, mostly the same few.
func (g *generator) local(t byte) uint32 {
	for from := g.IntN(1 + g.IntN(len(g.locals))); ; from = (from + 1) % len(g.locals) {
		if g.locals[from] == t {
			return uint32(from)
		}
	}
}

func (g *generator) global(t byte) uint32 {
	return pick(g, map[byte][]uint32{wasm.I32: {0, 5}, wasm.I64: {1, 2}, wasm.F32: {3}, wasm.F64: {6}}[t]...)
}

func (g *generator) leaf(t byte) {
	switch g.IntN(6) {
	case 0, 1:
		g.constant(t)
	case 2:
		g.code = g.code.Op(wasm.GlobalGet, g.global(t))
	default:
		g.code = g.code.Op(wasm.LocalGet, g.local(t))
	}
	g.stack = append(g.stack, t)
}

// take pops some types, using as many as it can of those that are there.
func (g *generator) take(want ...byte) {
	have := len(want)
	for !bytes.HasSuffix(g.stack, want[:have]) {
		have--
	}
	for _, t := range want[have:] {
		g.leaf(t)
	}
	g.stack = g.stack[:len(g.stack)-len(want)]
}

func (g *generator) apply(t *wasm.Type, op wasm.Op, immediates ...uint32) {
	g.take(t.Params...)
	g.code, g.stack = g.code.Op(op, immediates...), append(g.stack, t.Results...)
}

func (g *generator) top() byte {
	if len(g.stack) == 0 {
		g.leaf(pick(g, types...))
	}
	return g.stack[len(g.stack)-1]
}

func (g *generator) operation() {
	op := pick(g, plain...)
	for try := 0; try < 4 && !bytes.HasSuffix(op.Type().Params, []byte{g.top()}); try++ {
		op = pick(g, plain...)
	}
	if g.IntN(4) == 0 {
		op = pick(g, wasm.I32WrapI64, wasm.I64ExtendI32U, wasm.I32Eqz, wasm.I64Add, wasm.I64Sub, wasm.I32Add, wasm.I64LtS)
	}
	kind := (op - wasm.I32Clz) % intOps
	divides := op >= wasm.I32Clz && op < wasm.F32Abs && kind >= intDivS && kind <= intRemU
	truncates := op >= wasm.I32TruncF32S && op <= wasm.I64TruncF64U && isFloat(op.Type().Params[0])
	if (divides || truncates) && g.IntN(8) > 0 {
		return // or most programs would trap early
	}
	if g.apply(op.Type(), op); isFloat(g.top()) {
		g.clearNaN()
	}
}

// clearNaN follows arithmetic, which may give any NaN's bits.
func (g *generator) clearNaN() {
	t, equal := g.top(), wasm.F32Eq
	if t == wasm.F64 {
		equal = wasm.F64Eq
	}
	x := g.local(t)
	g.code = g.code.Op(wasm.LocalTee, x).Zero(t).Op(wasm.LocalGet, x).Op(wasm.LocalGet, x).Op(equal).Op(wasm.Select)
}

// address leaves one that is usually in bounds, and often the low half of a wider value.
func (g *generator) address(mask int64) {
	if g.IntN(2) == 0 {
		g.take(wasm.I32)
		g.code = g.code.I32(int32(mask)).Op(wasm.I32And)
	} else {
		g.take(wasm.I64)
		g.code = g.code.I64(mask-1<<32).Op(wasm.I64Clz+intAnd).Op(wasm.LocalTee, g.local(wasm.I64)).Op(wasm.I32WrapI64)
	}
	g.stack = append(g.stack, wasm.I32)
}

func (g *generator) step() {
	switch choice, t := g.IntN(40), g.top(); {
	case choice < 8:
		g.leaf(pick(g, t, pick(g, types...)))
	case choice < 20:
		g.operation()
	case choice < 23:
		g.apply(&wasm.Type{Params: []byte{t}}, wasm.LocalSet, g.local(t))
	case choice < 25:
		g.code = g.code.Op(wasm.LocalTee, g.local(t))
	case choice < 27:
		g.apply(&wasm.Type{Params: []byte{t}}, wasm.GlobalSet, g.global(t))
	case choice < 29:
		g.apply(&wasm.Type{Params: []byte{t, t, wasm.I32}, Results: []byte{t}}, wasm.Select)
	case choice < 32:
		op := wasm.I32Load + wasm.Op(g.IntN(int(wasm.I64Store32-wasm.I32Load+1)))
		offset := pick(g, 0, 8, 200, 1000)
		if g.IntN(100) == 0 {
			offset = pick(g, memoryBytes-128, math.MaxInt32, math.MaxUint32)
		}
		g.address(255)
		g.apply(op.Type(), op, 0, uint32(offset))
	case choice < 33:
		g.address(255)
		g.leaf(wasm.I32)
		g.address(255)
		g.leaf(wasm.I32)
		if g.address(pick[int64](g, 7, 63, 2047)); g.IntN(2) == 0 {
			g.apply(wasm.MemoryCopy.Type(), wasm.MemoryCopy, 0, 0)
		} else {
			g.apply(wasm.MemoryFill.Type(), wasm.MemoryFill, 0)
		}
	case choice < 35:
		g.call()
	case choice < 38:
		g.block()
	default:
		g.branch()
	}
}

// call goes to an import or an earlier function.
func (g *generator) call() {
	callee := uint32(g.IntN(len(g.Imports) + g.self))
	typeIndex := g.FunctionType(callee)
	if g.IntN(3) > 0 {
		g.apply(&g.Types[typeIndex], wasm.Call, callee)
		return
	}
	g.take(g.Types[typeIndex].Params...)
	g.code = g.code.I32(int32(callee)-1).I32(1).Op(wasm.I32Add).Op(wasm.CallIndirect, typeIndex, 0)
	g.stack = append(g.stack, g.Types[typeIndex].Results...)
}

func (g *generator) block() {
	op, t := pick(g, wasm.Block, wasm.Loop, wasm.If), wasm.Type{Params: g.someTypes(pick(g, 0, 2)), Results: g.someTypes(pick(g, 0, 1, 3))}
	if op == wasm.If {
		g.take(append(slices.Clone(t.Params), wasm.I32)...)
	} else {
		g.take(t.Params...)
	}
	blockType, outer := int64(wasm.Void), g.stack
	if !t.Empty() {
		blockType = int64(g.TypeIndex(t))
	}
	g.code = g.code.Begin(op, blockType)
	if g.body(op, t); op == wasm.If && (!bytes.Equal(t.Params, t.Results) || g.IntN(2) == 0) {
		g.code = g.code.Op(wasm.Else)
		g.body(op, t)
	}
	g.code, g.stack = g.code.Op(wasm.End), append(outer, t.Results...)
}

func (g *generator) body(op wasm.Op, t wasm.Type) {
	carried := t.Results
	if op == wasm.Loop {
		carried = t.Params
	}
	g.stack, g.labels, g.loops = slices.Clone(t.Params), append(g.labels, carried), append(g.loops, op == wasm.Loop)
	defer func() { g.labels, g.loops = g.labels[:len(g.labels)-1], g.loops[:len(g.loops)-1] }()
	for n := pick(g, 0, 3, 12, 60); n > 0 && g.budget > 0; n-- {
		g.budget--
		g.step()
	}
	switch depth, label := g.label(); {
	case t.Empty() && len(g.stack) == 0 && g.IntN(2) == 0:
		g.code = g.code.Op(wasm.Call, 0)
	case g.IntN(4) == 0 && !g.loops[label]:
		g.take(g.labels[label]...)
		g.code = g.code.Op(wasm.Br, depth)
	case g.IntN(4) == 0 && !g.loops[label]:
		g.take(append(slices.Clone(g.labels[label]), wasm.I32)...)
		g.code = g.code.I32(3).Op(wasm.I32And).Op(wasm.BrTable, 2, g.like(label), g.like(label), depth)
	default:
		for len(g.stack) > 0 && !bytes.HasPrefix(t.Results, g.stack) {
			g.apply(&wasm.Type{Params: []byte{g.top()}}, wasm.LocalSet, g.local(g.top()))
		}
		for _, result := range t.Results[len(g.stack):] {
			g.leaf(result)
		}
	}
}

func (g *generator) label() (depth uint32, index int) {
	index = g.IntN(len(g.labels))
	return uint32(len(g.labels) - 1 - index), index
}

// like picks a label that carries what another does, and is no loop.
func (g *generator) like(other int) uint32 {
	for {
		if depth, index := g.label(); !g.loops[index] && bytes.Equal(g.labels[index], g.labels[other]) {
			return depth
		}
	}
}

func (g *generator) branch() {
	depth, label := g.label()
	if g.take(append(slices.Clone(g.labels[label]), wasm.I32)...); g.loops[label] {
		g.code = g.code.Op(wasm.Drop).Op(wasm.GlobalGet, roundsGlobal).I32(-1).Op(wasm.I32Add).Op(wasm.GlobalSet, roundsGlobal)
		g.code = g.code.Op(wasm.GlobalGet, roundsGlobal).I32(0).Op(wasm.I32Eqz + 5) // gt_s
	}
	g.code, g.stack = g.code.Op(wasm.BrIf, depth), append(g.stack, g.labels[label]...)
}

func generate(seed uint64) *wasm.Module {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), Module: &wasm.Module{Pages: 1}}
	g.Imports = []wasm.Import{{Module: "host", Name: "tick", Type: g.TypeIndex(wasm.Type{})}, {Module: "host", Name: "mix", Type: g.TypeIndex(wasm.Signature("iIi", "Ii"))}}
	for i, t := range []byte{wasm.I32, wasm.I64, wasm.I64, wasm.F32, wasm.I32, wasm.I32, wasm.F64} {
		if g.code = nil; i == roundsGlobal {
			g.code = g.code.I32(20)
		} else {
			g.constant(t)
		}
		g.Globals = append(g.Globals, wasm.Global{Type: t, Mutable: true, Init: g.code})
		g.Exports = append(g.Exports, wasm.Export{Name: string(rune('a' + i)), Kind: wasm.GlobalExport, Index: uint32(i)})
	}
	g.Elements = []wasm.Element{{Functions: []uint32{0, 1}}}
	const functions = 5
	for g.self = range functions {
		f := g.function(g.self == functions-1)
		g.Elements[0].Functions = append(g.Elements[0].Functions, g.AddFunction(f))
	}
	g.TableSize = uint32(len(g.Elements[0].Functions))
	g.Exports = append(g.Exports, wasm.Export{Name: "main", Index: g.TableSize - 1}, wasm.Export{Name: "memory", Kind: wasm.MemoryExport})
	g.Data = []wasm.Data{{Bytes: make([]byte, 2048)}}
	for i := range g.Data[0].Bytes {
		g.Data[0].Bytes[i] = byte(g.Uint32())
	}
	return g.Module
}

// function ends by storing all its locals, so that a wrong one shows.
func (g *generator) function(main bool) (f wasm.Function) {
	var t wasm.Type
	if !main {
		t = wasm.Type{Params: g.someTypes(5), Results: g.someTypes(3)}
	}
	for _, local := range append(g.someTypes(pick(g, 2, 50)), types...) {
		f.Locals = append(f.Locals, wasm.Locals{Count: 1, Type: local})
	}
	f.Type = g.TypeIndex(t)
	g.locals, g.code, g.budget, g.stack = g.LocalTypes(f), nil, 300, nil
	g.labels, g.loops = [][]byte{t.Results}, []bool{false}
	for range 6 {
		g.block()
	}
	for i, local := range g.locals {
		g.code = g.code.I32(int32(4096+512*g.self+8*i)).Op(wasm.LocalGet, uint32(i)).Op(wasm.I32Store+wasm.Op(wasm.I32-local), 0, 0)
	}
	g.take(t.Results...)
	f.Body = g.code.Op(wasm.Return).Op(wasm.End)
	return f
}

// outcome is all that a run leaves.
type outcome struct {
	trap    string
	globals [7]uint64
	hosted  uint64 // a hash of the calls of the host
	memory  [memoryBytes]byte
}

func (o *outcome) host(n int, args []uint64) {
	if o.hosted = o.hosted*31 + 1; n == 1 {
		o.hosted += uint64(uint32(args[0])) + 3*args[1] + 5*uint64(uint32(args[2]))
		args[0], args[1] = o.hosted, o.hosted>>33
	}
}

func (o *outcome) finish(err error, memory []byte, global func(name string) uint64) {
	if err != nil {
		o.trap, _, _ = strings.Cut(err.Error(), "\n")
	}
	for i := range o.globals {
		o.globals[i] = global(string(rune('a' + i)))
	}
	copy(o.memory[:], memory)
}

func interpret(t *testing.T, m *wasm.Module) *outcome {
	o, ctx := new(outcome), t.Context()
	runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer func() { _ = runtime.Close(ctx) }()
	host := runtime.NewHostModuleBuilder("host")
	for n, each := range m.Imports {
		serve := api.GoFunc(func(_ context.Context, args []uint64) { o.host(n, args) })
		host.NewFunctionBuilder().WithGoFunction(serve, m.Types[each.Type].Params, m.Types[each.Type].Results).Export(each.Name)
	}
	if _, err := host.Instantiate(ctx); err != nil {
		t.Fatal(err)
	}
	module, err := runtime.Instantiate(ctx, m.Encode())
	if err != nil {
		t.Fatal(err)
	}
	_, err = module.ExportedFunction("main").Call(ctx)
	memory, _ := module.Memory().Read(0, memoryBytes)
	o.finish(err, memory, func(name string) uint64 {
		return module.ExportedGlobal(name).Get() & mask(module.ExportedGlobal(name).Type())
	})
	return o
}

func agree(t *testing.T, seed uint64) {
	m, got := generate(seed), new(outcome)
	g, err := start(t, m, memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	g.imports = got.host
	got.finish(g.Call(g.program.Functions["main"], nil), g.Memory()[:memoryBytes], func(name string) uint64 {
		global, _ := g.Global(name)
		return global.Get()
	})
	if want := interpret(t, m); *got != *want {
		t.Fatalf("seed %d: got %q %x %x, want %q %x %x; same memory: %v", seed, got.trap, got.globals, got.hosted, want.trap, want.globals, want.hosted, got.memory == want.memory)
	}
}

func TestRandomProgramsDoWhatAnInterpreterDoes(t *testing.T) {
	for seed := range *programs {
		if !t.Run("", func(t *testing.T) { agree(t, uint64(seed)) }) {
			return
		}
	}
}

func FuzzPrograms(f *testing.F) {
	f.Add(uint64(1) << 40)
	f.Fuzz(agree)
}
