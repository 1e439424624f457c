package errata

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"tagalong/internal/sandbox/randomcode"
	"tagalong/internal/sandbox/wasm"
)

// operands are at the edges of integers, of floats, and of the rounding between them.
var operands = []uint64{
	0, 1, 7, 0x80, 1 << 31, math.MaxUint32, 1 << 63, math.MaxUint64, 1<<63 | 1<<39 | 1, 1<<63 | 1<<10 | 1,
	math.Float64bits(58.08) | uint64(math.Float32bits(3)), math.Float64bits(-2.5) | uint64(math.Float32bits(-7.5)),
}

// agree calls every export with each pair of operands, in the interpreter as it is, and rewritten in a runtime of some kind.
func agree(t *testing.T, m *wasm.Module, backend Backend, config wazero.RuntimeConfig) {
	t.Helper()
	instantiate := func(config wazero.RuntimeConfig) api.Module {
		runtime := wazero.NewRuntimeWithConfig(t.Context(), config)
		t.Cleanup(func() { _ = runtime.Close(t.Context()) })
		instance, err := runtime.Instantiate(t.Context(), m.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return instance
	}
	plain := instantiate(wazero.NewRuntimeConfigInterpreter())
	Avoid(m, backend)
	rewritten := instantiate(config)
	for _, export := range m.Exports {
		wanted, tried := plain.ExportedFunction(export.Name), rewritten.ExportedFunction(export.Name)
		for n := range len(operands) * len(operands) {
			a, b := operands[n/len(operands)], operands[n%len(operands)]
			if want, got := outcome(t, wanted, a, b), outcome(t, tried, a, b); got != want {
				t.Errorf("%s of %#x and %#x gives %s, not %s", export.Name, a, b, got, want)
				break
			}
		}
	}
}

func outcome(t *testing.T, f api.Function, a, b uint64) string {
	results, err := f.Call(t.Context(), a, b)
	if err != nil {
		trap, _, _ := strings.Cut(err.Error(), "\n")
		return trap
	}
	var values []any
	for i, bits := range results {
		values = append(values, map[byte]any{
			wasm.I32: uint32(bits), wasm.I64: bits, wasm.F32: api.DecodeF32(bits), wasm.F64: api.DecodeF64(bits),
		}[f.Definition().ResultTypes()[i]])
	}
	return fmt.Sprint(values)
}

// newModule has a global of each type.
func newModule() *wasm.Module {
	m := &wasm.Module{Pages: 1}
	for _, each := range crowds {
		m.Globals = append(m.Globals, wasm.Global{Type: each.Type, Mutable: true, Init: wasm.Code{}.Zero(each.Type)})
	}
	return m
}

// export adds a function of two i64.
func export(m *wasm.Module, name string, results []byte, body wasm.Code, locals ...wasm.Locals) {
	f := wasm.Function{Type: m.TypeIndex(wasm.Type{Params: []byte{wasm.I64, wasm.I64}, Results: results}), Locals: locals, Body: body.Op(wasm.End)}
	m.Exports = append(m.Exports, wasm.Export{Name: name, Index: m.AddFunction(f)})
}

// argument pushes the bits of one as a value of some type, which the compiler takes for a new one.
func argument(c wasm.Code, n int, t byte) wasm.Code {
	c = c.Op(wasm.LocalGet, uint32(n%2)).I64(0).Op(wasm.I64Add)
	for _, op := range map[byte][]wasm.Op{wasm.I32: {wasm.I32WrapI64}, wasm.F32: {wasm.I32WrapI64, wasm.F32ReinterpretI32}, wasm.F64: {wasm.F64ReinterpretI64}}[t] {
		c = c.Op(op)
	}
	return c
}

// crowd is more values of a kind than there are registers.
const crowd = 32

// The locals of a setting, after its two parameters: a crowd of each type.
var crowds = []wasm.Locals{{Count: crowd, Type: wasm.I32}, {Count: crowd, Type: wasm.I64}, {Count: crowd, Type: wasm.F32}, {Count: crowd, Type: wasm.F64}}

func member(t byte, n int) uint32 { return uint32(2 + crowd*int(wasm.I32-t) + n) }

// store stores the members of some crowds. Each is first given a value, if fresh.
func store(c wasm.Code, fresh bool, types ...byte) wasm.Code {
	for _, t := range types {
		for n := range crowd {
			if fresh {
				c = argument(c, n, t).Op(wasm.LocalSet, member(t, n))
			}
			c = c.Op(wasm.LocalGet, member(t, n)).Op(wasm.GlobalSet, uint32(wasm.I32-t))
		}
	}
	return c
}

// addSettings adds functions that run an operator where registers are short. They give its result and then its operands.
func addSettings(m *wasm.Module, op wasm.Op, signature wasm.Type) {
	var set, get wasm.Code
	for n, t := range signature.Params {
		set, get = argument(set, n, t).Op(wasm.LocalSet, member(t, n)), get.Op(wasm.LocalGet, member(t, n))
	}
	call := slices.Clone(get).Op(wasm.Call, m.AddFunction(wasm.Function{Type: m.TypeIndex(wasm.Type{Params: signature.Params}), Body: wasm.Code{}.Op(wasm.End)}))
	kinds := slices.Compact(slices.Sorted(slices.Values(signature.Params)))
	loop := store(store(nil, true, kinds...).Begin(wasm.Loop, wasm.Void), false, kinds...).I32(0).Op(wasm.BrIf, 0).Op(wasm.End)
	operate := slices.Clone(get).Op(op)
	for name, body := range map[string]wasm.Code{
		"alone":        slices.Concat(set, operate),
		"after a call": slices.Concat(set, call, operate),
		"in a crowd":   store(slices.Concat(store(nil, true, kinds...), operate), false, kinds...),
		"after a loop": slices.Concat(loop, operate),
	} {
		export(m, fmt.Sprintf("%#x %x %s", op, signature.Params, name), slices.Concat(signature.Results, signature.Params), append(body, get...), crowds...)
	}
}

func everyOperator() *wasm.Module {
	m := newModule()
	for _, op := range randomcode.Operators() {
		addSettings(m, op, op.Signature())
	}
	for _, each := range crowds {
		addSettings(m, wasm.Select, wasm.Type{Params: []byte{each.Type, each.Type, wasm.I32}, Results: []byte{each.Type}})
	}
	return m
}

func TestEveryOperatorCompilesRightlyWhenRegistersAreShort(t *testing.T) {
	t.Parallel()
	agree(t, everyOperator(), Here(), wazero.NewRuntimeConfigCompiler())
}

func TestEveryBackendsSubstitutesGiveTheSame(t *testing.T) {
	t.Parallel()
	for _, backend := range []Backend{AMD64, OldAMD64, ARM64} {
		agree(t, everyOperator(), backend, wazero.NewRuntimeConfigInterpreter())
	}
}

var oneI32 = []byte{wasm.I32}

func TestComparisonsOfZeroAndAMaskTakeTheRightBranch(t *testing.T) {
	m := newModule()
	for _, w := range []width{narrow, wide} {
		const kept, neverSet = 2, 3
		masked := argument(argument(nil, 0, w.integer), 1, w.integer).Op(w.op(wasm.I32And))
		zero, keep := w.push(nil, 0), slices.Clone(masked).Op(wasm.LocalSet, kept)
		for name, sides := range map[string]wasm.Code{
			"zero first":          slices.Concat(zero, masked),
			"zero second":         slices.Concat(masked, zero),
			"locals, zero first":  slices.Clone(keep).Op(wasm.LocalGet, neverSet).Op(wasm.LocalGet, kept),
			"locals, zero second": slices.Clone(keep).Op(wasm.LocalGet, kept).Op(wasm.LocalGet, neverSet),
			"shifted by zero":     w.with(slices.Concat(zero, masked), wasm.I32ShrU, 0),
		} {
			for op := wasm.I32Eq; op <= wasm.I32GeU; op++ {
				body := slices.Concat(wasm.Code{}.I32(0).I32(0).Op(wasm.I32Store, 0, 0), sides).Op(w.op(op)).Begin(wasm.If, wasm.Void).I32(1).Op(wasm.Return).Op(wasm.End).I32(0)
				export(m, fmt.Sprintf("%#x, %s", w.op(op), name), oneI32, body, wasm.Locals{Count: 2, Type: w.integer})
			}
		}
	}
	agree(t, m, Here(), wazero.NewRuntimeConfigCompiler())
}

func TestABranchTestsAGlobalAsItWasWhenCompared(t *testing.T) {
	m := newModule()
	const global = 1 // of i64
	export(m, "changed", oneI32, wasm.Code{}.Begin(wasm.Block, int64(wasm.I32)-0x80).I32(1).
		Op(wasm.LocalGet, 0).Op(wasm.GlobalGet, global).Op(wasm.I64LtS).
		Op(wasm.LocalGet, 1).Op(wasm.GlobalSet, global).
		Op(wasm.BrIf, 0).Op(wasm.Drop).I32(0).Op(wasm.End))
	agree(t, m, Here(), wazero.NewRuntimeConfigCompiler())
}

func TestOperatorsIgnoreTheUpperHalfOfASignedLoad(t *testing.T) {
	const i32Load8S = 0x2c
	m := newModule()
	for _, op := range randomcode.Operators() {
		if signature := op.Signature(); signature.Params[0] == wasm.I32 {
			body := wasm.Code{}.I32(0).Op(wasm.LocalGet, 0).Op(wasm.I64Store, 0, 0).I32(1).Op(wasm.LocalGet, 1).Op(wasm.I64Store, 0, 0)
			for n := range signature.Params {
				body = body.I32(int32(n)).Op(i32Load8S, 0, 0)
			}
			export(m, fmt.Sprintf("%#x", op), signature.Results, body.Op(op))
		}
	}
	agree(t, m, Here(), wazero.NewRuntimeConfigCompiler())
}

func TestALongCallPassesOneConstantManyTimes(t *testing.T) {
	const params = 100
	m := newModule()
	sum := wasm.Code{}.I64(0)
	for n := range uint32(params) {
		sum = sum.Op(wasm.LocalGet, n).Op(wasm.I64Add)
	}
	callee := m.AddFunction(wasm.Function{Type: m.TypeIndex(wasm.Signature(strings.Repeat("I", params), "I")), Body: sum.Op(wasm.End)})
	body := store(nil, true, wasm.I64).I64(1234).Op(wasm.LocalSet, 0)
	for n := range params {
		if n >= crowd/2 && n < crowd/2+crowd {
			body = body.Op(wasm.LocalGet, member(wasm.I64, n-crowd/2))
		} else {
			body = body.Op(wasm.LocalGet, 0)
		}
	}
	export(m, "sum", []byte{wasm.I64}, body.Op(wasm.Call, callee), crowds...)
	agree(t, m, Here(), wazero.NewRuntimeConfigCompiler())
}
