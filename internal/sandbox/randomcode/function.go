package randomcode

import (
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// function writes one function of a module.
type function struct {
	dice
	module  *wasm.Module
	own     wasm.Type
	callees []uint32

	code      wasm.Code
	locals    []byte            // with the parameters
	variables map[byte][]uint32 // the locals that random code uses, by type
	scratch   map[byte]uint32
	rounds    uint32 // a local that counts down, after which no loop repeats
	pointer   uint32 // a local that many loads and stores share, so that checks of bounds may be left out
	labels    []label

	// Its shape:
	left       int // statements
	depth      int // of expressions
	operators  map[byte][]wasm.Op
	statements []func()
	values     []func(t byte, depth int)
	reckless   bool // it may well trap
}

type label struct {
	types []byte
	loop  bool
}

func newFunction(m *wasm.Module, d dice, own wasm.Type, callees []uint32) *function {
	f := &function{dice: d, module: m, own: own, callees: callees, locals: slices.Clone(own.Params), labels: []label{{types: own.Results}}}
	f.variables, f.scratch = map[byte][]uint32{}, map[byte]uint32{}
	for i, t := range own.Params {
		f.variables[t] = append(f.variables[t], uint32(i))
	}
	for _, t := range valueTypes {
		f.scratch[t] = f.addLocal(t)
	}
	f.rounds, f.pointer = f.addLocal(wasm.I32), f.addLocal(wasm.I32)
	return f
}

func (f *function) addLocal(t byte) uint32 {
	f.locals = append(f.locals, t)
	return uint32(len(f.locals) - 1)
}

func (f *function) finish() uint32 {
	done := wasm.Function{Type: f.module.TypeIndex(f.own), Body: f.code.Op(wasm.End)}
	for _, t := range f.locals[len(f.own.Params):] {
		done.Locals = append(done.Locals, wasm.Locals{Count: 1, Type: t})
	}
	return f.module.AddFunction(done)
}

func (f *function) op(op wasm.Op, immediates ...uint32) { f.code = f.code.Op(op, immediates...) }

func (f *function) signature(index uint32) wasm.Type {
	return f.module.Callee(&wasm.Instruction{Op: wasm.Call, Index: index})
}

// favour gives some of the choices, a few of them many times over, and always the first.
func favour[T any](d dice, choices ...T) []T {
	favoured := []T{choices[0]}
	for _, choice := range choices {
		favoured = append(favoured, slices.Repeat([]T{choice}, pick(d, 0, 0, 1, 1, 2, 8))...)
	}
	return favoured
}

func (f *function) body(outermost bool) {
	f.left, f.depth, f.reckless = pick(f.dice, 1, 3, 8, 20, 50), pick(f.dice, 1, 1, 2, 3), f.oneIn(12)
	f.chooseOperators()
	f.statements = favour(f.dice, f.assign, f.assign, f.assign, f.store, f.setGlobal, f.bulk, f.call, f.callThenOperate, f.nest, f.branchIf,
		f.earlyExit, f.table, f.dispatcher, f.crowd, f.crowdedLoop, f.rotate, f.repoint)
	f.values = favour(f.dice, f.operate, f.operate, f.operate, f.choose, f.load, f.tee, f.blockValue, f.holdOver, f.special)
	rounds := pick[int32](f.dice, 2, 5)
	if outermost && f.oneIn(8) {
		rounds = 300 // which reaches the meter's checkpoints
	} else if outermost && f.oneIn(100) {
		f.left = 600
	} else if f.oneIn(4) { // never a long one, whose frames would pass the limit
		f.statements = append(f.statements, f.recur, f.recur)
	}
	f.code = f.code.I32(rounds).Op(wasm.LocalSet, f.rounds)
	f.declareVariables()
	for f.left > 0 {
		f.some()
	}
	if len(f.locals) > 40 {
		f.crowd()
		f.crowdedLoop()
		f.crowdedLoop()
	}
	f.saveVariables(pick(f.dice, 1, 1, 3, 1000))
	f.all(f.own.Results, f.depth)
}

func (f *function) declareVariables() {
	most, unset := pick(f.dice, 0, 3, 12, 40), pick(f.dice, 1, 4, 20, 20)
	for _, t := range valueTypes {
		for range 1 + f.IntN(most+1) {
			local := f.addLocal(t)
			if f.variables[t] = append(f.variables[t], local); !f.oneIn(unset) {
				f.input(t)
				f.op(wasm.LocalSet, local)
			}
		}
	}
}

// saveVariables stores one in so many, so that they are live to the end.
func (f *function) saveVariables(share int) {
	for _, t := range valueTypes {
		for _, local := range f.variables[t] {
			if f.oneIn(share) {
				f.op(wasm.LocalGet, local)
				f.save(t, localsAt+8*int(local))
			}
		}
	}
}

// plain is how far a type's plain load and store come after those of i32.
func plain(t byte) wasm.Op { return wasm.Op(wasm.I32 - t) }

func (f *function) input(t byte) {
	f.code = f.code.I32(0).Op(wasm.I32Load+plain(t), 0, uint32(8*f.IntN(inputWords)))
}

// save stores the operand.
func (f *function) save(t byte, at int) {
	f.settle(t)
	f.code = f.code.Op(wasm.LocalSet, f.scratch[t]).I32(0).Op(wasm.LocalGet, f.scratch[t]).Op(wasm.I32Store+plain(t), 0, uint32(at))
}

// settle replaces the operand if it is a NaN, whose bits may rightly differ between engines.
func (f *function) settle(t byte) {
	const f32Eq, f64Eq = 0x5b, 0x61
	if equal, ok := map[byte]wasm.Op{wasm.F32: f32Eq, wasm.F64: f64Eq}[t]; ok {
		x := f.scratch[t]
		f.code = constant(f.code.Op(wasm.LocalTee, x), t, 1).Op(wasm.LocalGet, x).Op(wasm.LocalGet, x).Op(equal).Op(wasm.Select)
	}
}
