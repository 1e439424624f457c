// Package randomcode makes seeded random programs, with which tests compare the sandbox with other engines.
//
// Each function first draws a shape: how many values of each type it holds, and which few things it mostly does.
// Faults of register allocation need such extremes, which an even mix hardly ever reaches.
package randomcode

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"tagalong/internal/sandbox/wasm"
)

// The memory of a module. A call's argument is copied to its start, and its first page is its result.
const (
	inputWords   = 32
	caseAt       = 8 * inputWords
	scratchEnd   = 1024 // most random loads and stores lie below this
	globalsAt    = scratchEnd
	resultsAt    = globalsAt + 8*globals
	localsAt     = resultsAt + 8*maxResults
	manifestAt   = 4096
	recursionsAt = manifestAt - 4 // counts down, after which no function calls itself
	farAt        = 8192           // and the others above this
	farBytes     = 48 << 10
)

const (
	globals    = 8
	maxParams  = 128
	maxResults = 16
	manifest   = `{"random":{"consistency":"strict","methods":{"run":{}}}}`
)

// The imports.
const (
	inputImport = iota
	takeImport
	resultImport
	ticksImport
)

var valueTypes = []byte{wasm.I32, wasm.I64, wasm.F32, wasm.F64}

// dice makes a program's choices.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0))} }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// word is 64 bits that are often at some edge, as an integer of either width or as a float.
func (d dice) word() uint64 {
	edge := uint64(1)<<pick(d, 0, 7, 8, 12, 15, 16, 24, 31, 32, 53, 63, d.IntN(64)) + uint64(d.IntN(3)-1)
	float := pick(d, 0, 0.5, 1.5, float64(edge), math.Inf(1), math.NaN(), 1e-40, d.NormFloat64(), 1e4*d.Float64()) * pick(d, 1.0, -1)
	run := uint64(1)<<d.IntN(16) - 1
	pattern := run << d.IntN(8) * pick[uint64](d, 1, 1<<32|1, 0x0001_0001_0001_0001, 0x0101_0101_0101_0101) // which arm64 has as immediates
	return pick(d, edge, -edge, uint64(d.IntN(70)), pattern, d.Uint64(), d.Uint64(), math.Float64bits(float),
		math.Float64bits(float)&^math.MaxUint32|uint64(math.Float32bits(float32(float))))
}

func (d dice) words(n int) (encoded []byte) {
	for range n {
		encoded = binary.LittleEndian.AppendUint64(encoded, d.word())
	}
	return encoded
}

// Arguments gives some arguments for each of a program's cases: random words, and then the case's number.
func Arguments(seed uint64, cases, each int) (all [][]byte) {
	d := newDice(^seed)
	for n := range cases * each {
		all = append(all, binary.LittleEndian.AppendUint32(d.words(inputWords), uint32(n/each)))
	}
	return all
}

// Module makes a guest whose method random.run runs one of so many cases. Every call ends, and no result depends on the bits of a NaN.
func Module(seed uint64, cases int) []byte {
	d := newDice(seed)
	m := &wasm.Module{Types: []wasm.Type{{}}, Pages: 1}
	m.Data = []wasm.Data{{Offset: manifestAt, Bytes: []byte(manifest)}, {Offset: farAt, Bytes: d.words(farBytes / 8)}}
	for _, each := range [][3]string{{"input", "i", "i"}, {"take", "i", ""}, {"result", "ii", ""}, {"skipped_ticks", "", "I"}} {
		m.Imports = append(m.Imports, wasm.Import{Module: "tagalong_v1", Name: each[0], Type: m.TypeIndex(wasm.Signature(each[1], each[2]))})
	}
	for i := range globals {
		t := valueTypes[i%len(valueTypes)]
		m.Globals = append(m.Globals, wasm.Global{Type: t, Mutable: true, Init: constant(nil, t, d.word())})
	}
	var entries []uint32
	for range cases {
		entries = append(entries, addCase(m, d))
	}
	var table []uint32 // has every function at its place in the module, and then the entries
	for i := range m.Functions {
		table = append(table, uint32(len(m.Imports)+i))
	}
	m.TableSize, m.Elements = uint32(len(table)+cases), []wasm.Element{{Functions: append(table, entries...)}}

	const argumentField = 2
	describe := wasm.Code{}.I32(manifestAt).I32(int32(len(manifest))).Op(wasm.Call, resultImport)
	run := wasm.Code{}.I32(argumentField).Op(wasm.Call, inputImport).Op(wasm.Drop).I32(0).Op(wasm.Call, takeImport).
		I32(0).Op(wasm.I32Load, 0, caseAt).I32(int32(len(m.Functions))).Op(wasm.I32Add).Op(wasm.CallIndirect, 0, 0).
		I32(0).I32(wasm.PageBytes).Op(wasm.Call, resultImport)
	m.Exports = []wasm.Export{
		{Name: "memory", Kind: wasm.MemoryExport},
		{Name: "tagalong_manifest", Index: m.AddFunction(wasm.Function{Body: describe.Op(wasm.End)})},
		{Name: "tagalong_call", Index: m.AddFunction(wasm.Function{Body: run.Op(wasm.End)})},
	}
	return m.Encode()
}

// addCase adds a few functions, each of which may call those before it. It gives an entry that calls the last and stores what that leaves.
func addCase(m *wasm.Module, d dice) uint32 {
	var callees []uint32
	for n := 1 + d.IntN(3); n > 0; n-- {
		f := newFunction(m, d, wasm.Type{Params: d.types(pick(d, 2, 4, 4, 12, 40, maxParams)), Results: d.types(pick(d, 1, 2, 2, 4, maxResults))}, callees)
		f.body(n == 1)
		callees = append(callees, f.finish())
	}
	f := newFunction(m, d, wasm.Type{}, nil)
	f.code = f.code.I32(0).I32(pick[int32](d, 3, 60)).Op(wasm.I32Store, 0, recursionsAt)
	last := callees[len(callees)-1]
	signature := f.signature(last)
	for _, t := range signature.Params {
		f.input(t)
	}
	f.op(wasm.Call, last)
	for i := range signature.Results {
		f.save(signature.Results[len(signature.Results)-1-i], resultsAt+8*i)
	}
	for i, global := range m.Globals {
		f.op(wasm.GlobalGet, uint32(i))
		f.save(global.Type, globalsAt+8*i)
	}
	return f.finish()
}

// types gives up to so many, which are often mostly of one type.
func (d dice) types(most int) []byte {
	types, usual := make([]byte, d.IntN(most+1)), pick(d, 0, pick(d, valueTypes...))
	for i := range types {
		if types[i] = usual; usual == 0 || d.oneIn(5) {
			types[i] = pick(d, valueTypes...)
		}
	}
	return types
}

func constant(c wasm.Code, t byte, bits uint64) wasm.Code {
	switch t {
	case wasm.I32:
		return c.I32(int32(bits))
	case wasm.I64:
		return c.I64(int64(bits))
	case wasm.F32:
		return binary.LittleEndian.AppendUint32(c.Op(wasm.F32Const), uint32(bits))
	}
	return binary.LittleEndian.AppendUint64(c.Op(wasm.F64Const), bits)
}
