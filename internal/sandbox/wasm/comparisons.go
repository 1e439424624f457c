package wasm

// opposites pairs the comparisons of integers.
var opposites = func() (all [256]Op) {
	for _, equal := range []Op{I32Eq, I64Eq} { // then come ne, and lt, gt, le and ge, each signed and unsigned
		for from, to := range []Op{1, 0, 8, 9, 6, 7, 4, 5, 2, 3} {
			all[equal+Op(from)] = equal + to
		}
	}
	return all
}()

// SimplifyComparisons joins a comparison to the negations and conversions that follow it. The engine then branches on the processor's flags,
// where it would put the outcome in a register and compare that.
func (m *Module) SimplifyComparisons() {
	for i, f := range m.Functions {
		out := make(Code, 0, len(f.Body))
		var last [2]Op // the latest is the second; those that are rewritten have one byte
		for in := range f.Body.Instructions() {
			op, end := in.Op, len(out)-1
			if op == I64Eqz && last[1] == I64ExtendI32U {
				op, out, end, last = I32Eqz, out[:end], end-1, [2]Op{Nop, last[0]}
			}
			switch {
			case op == I32WrapI64 && last[1] == I64ExtendI32U:
				out, last = out[:end], [2]Op{Nop, last[0]}
			case op == I32Eqz && last[1] == I32Eqz:
				out, last = out[:end].I32(0).Op(opposites[I32Eq]), [2]Op{I32Const, opposites[I32Eq]}
			case op == I32Eqz && last[1] == I64Eqz:
				out, last = out[:end].I64(0).Op(opposites[I64Eq]), [2]Op{I64Const, opposites[I64Eq]}
			case op == I32Eqz && last[1] < prefix && opposites[last[1]] != 0:
				last[1] = opposites[last[1]]
				out[end] = byte(last[1])
			case in.To-in.From == 1:
				out, last = append(out, byte(op)), [2]Op{last[1], op}
			default:
				out, last = append(out, f.Body.Bytes(in)...), [2]Op{last[1], op}
			}
		}
		m.Functions[i].Body = out
	}
}
