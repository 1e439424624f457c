package randomcode

import "tagalong/internal/sandbox/wasm"

// The statements here aim at the register allocator.

// among runs write with only a few of the variables, and gives those.
func (f *function) among(write func()) map[byte][]uint32 {
	all, few := f.variables, map[byte][]uint32{}
	for _, t := range valueTypes {
		few[t] = []uint32{pick(f.dice, all[t]...), pick(f.dice, all[t]...)}
	}
	f.variables = few
	write()
	f.variables = all
	return few
}

// anyOperator applies one to plain operands, and gives the type of its result.
func (f *function) anyOperator() byte {
	t := pick(f.dice, valueTypes...)
	pick(f.dice, f.operate, f.operate, f.operate, f.choose)(t, 0)
	return t
}

// callThenOperate passes the same variables to a call, to an operator, and perhaps to another call.
// The operator must then reload them, and the calls say into which registers.
func (f *function) callThenOperate() {
	var t byte
	f.among(func() {
		f.call()
		if t = f.anyOperator(); f.oneIn(2) {
			f.call()
		}
	})
	f.keep(t)
}

// touch uses variables in a way that needs no other register.
func (f *function) touch(variables map[byte][]uint32) {
	for _, t := range valueTypes {
		for _, local := range variables[t] {
			f.code = f.code.Op(wasm.LocalGet, local).Op(wasm.GlobalSet, f.global(t))
		}
	}
}

// operateAmid runs some operators and then write. It saves their results and some operands last, so that those are the first to be evicted.
func (f *function) operateAmid(most int, write func()) {
	var results []byte
	operands := f.among(func() {
		for range 1 + f.IntN(most) {
			results = append(results, f.anyOperator())
		}
	})
	write()
	for i := len(results) - 1; i >= 0; i-- {
		f.save(results[i], 8*f.IntN(scratchEnd/8))
	}
	for _, t := range valueTypes {
		for _, local := range operands[t] {
			if f.oneIn(2) {
				f.op(wasm.LocalGet, local)
				f.save(t, 8*f.IntN(scratchEnd/8))
			}
		}
	}
}

// crowd operates while every variable is live.
func (f *function) crowd() {
	f.touch(f.variables)
	f.operateAmid(12, func() { f.touch(f.variables) })
}

// crowdedLoop fills the registers with values that a loop only reads, and then operates.
// An allocator may go on holding those after the loop, and evict an operator's temporaries instead.
func (f *function) crowdedLoop() {
	f.condition(0)
	f.open(wasm.If, wasm.Type{})
	f.touch(f.variables)
	f.open(wasm.Loop, wasm.Type{})
	f.touch(f.variables)
	f.again()
	f.op(wasm.BrIf, 0)
	f.close()
	f.operateAmid(4, pick(f.dice, func() {}, func() {}, f.call)) // so few that the meter adds no branch
	f.close()
}
