package quickjs

import (
	"bytes"

	"tagalong/internal/sandbox/wasm"
)

// traceTest reads the flag for tracing bytecode from the runtime whose address is on the stack, and opens the code that traces.
var traceTest = wasm.Code{}.Op(wasm.I32Load8U, 0, 761).I32(128).Op(wasm.I32And).Begin(wasm.If, wasm.Void)

// dropTracing takes out a debugging aid that the engine was built with, and would test for after every bytecode.
func dropTracing(m *wasm.Module) {
	for i, f := range m.Functions {
		if !bytes.Contains(f.Body, traceTest) {
			continue
		}
		var out wasm.Code
		tracing := false
		for in := range f.Body.Instructions() {
			switch rest := f.Body[in.To:]; {
			case tracing:
				tracing = in.Op != wasm.End // it has no blocks of its own
			case in.Op == wasm.I32Load && bytes.HasPrefix(rest, traceTest):
				out, tracing = out.Op(wasm.Drop), true
			default:
				out = append(out, f.Body.Bytes(in)...)
			}
		}
		m.Functions[i].Body = out
	}
}
