package errata

import "tagalong/internal/sandbox/wasm"

// A run is code with no store, call or branch in it. The compiler fuses a branch with its comparison, and that with its operands, only within one.
type run struct {
	first    bool // of its function
	masked   bool // it has an `and`
	constant bool // its last instruction is an integer other than zero
}

// separate starts a new run before a comparison that might be fused wrongly. An empty block does that, and makes no code.
//
// An ordered comparison of zero and an `and` becomes a test of bits, whose flags answer another question. Either may come by way of locals.
// And some branches are taken to lie in the first run, wherever they are, so a comparison there reads its globals again, after they have changed.
func (r *rewriter) separate(in *wasm.Instruction) {
	op := in.Op
	comparison := op >= wasm.I32Eqz && op <= wasm.F64Ge
	ordered := op >= wasm.I32LtS && op <= wasm.I32GeU || op >= wasm.I64LtS && op <= wasm.I64GeU
	switch {
	case comparison && r.run.first, ordered && r.run.masked && !r.run.constant:
		r.out, r.run = r.out.Begin(wasm.Block, wasm.Void).Op(wasm.End), run{}
	case op >= wasm.Loop && op <= wasm.CallIndirect, op == wasm.GlobalSet, op >= wasm.I32Store && op <= wasm.I64Store32:
		r.run = run{}
	case op == wasm.I32And, op == wasm.I64And:
		r.run.masked = true
	}
	r.run.constant = (op == wasm.I32Const || op == wasm.I64Const) && in.Value != 0
}
