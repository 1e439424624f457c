package sandbox

import (
	"bytes"
	"strings"
	"testing"

	"tagalong/internal/sandbox/wasm"
)

// An instruction of two bytes can put sixteen values in its function's frame.
func TestRecursionWithManyResultsStopsNearTheStacksLimit(t *testing.T) {
	t.Parallel()
	const rounds, results, takes = 20, 16, 128
	module := handmade(wasm.Code{}.I32(0).Op(wasm.Call, helperFunction), nil, func(m *wasm.Module) {
		give := uint32(len(m.Imports) + len(m.Functions))
		body := wasm.Code{}.I32(0).Op(wasm.Call, helperFunction)
		body = append(body, bytes.Repeat(wasm.Code{}.Op(wasm.Call, give), rounds*takes/results)...)
		body = append(body, bytes.Repeat(wasm.Code{}.Op(wasm.Call, give+1), rounds)...)
		m.Functions[len(m.Functions)-1].Body = body.Op(wasm.End)
		m.Functions = append(m.Functions,
			wasm.Function{Type: m.TypeIndex(wasm.Signature("", strings.Repeat("I", results))), Body: wasm.Code(bytes.Repeat(wasm.Code{}.I64(1), results)).Op(wasm.End)},
			wasm.Function{Type: m.TypeIndex(wasm.Signature(strings.Repeat("I", takes), "")), Body: wasm.Code{}.Op(wasm.End)})
	})
	r := newRig(t, Config{})
	hash := r.load(module)
	im := r.modules[hash].image
	in, err := im.engine.instantiate(im.snapshot)
	if err != nil {
		t.Fatal(err)
	}
	defer in.close()
	entry := in.entry // the instance drops a large stack after its call
	done, _ := im.attempt(in, run{inv: r.invocation(hash, "f.m", "")}, 0)
	if done.Err == nil || !strings.Contains(done.Err.Detail, "nest too deeply") || entry.stack.Len() > 2*maxStackBytes {
		t.Errorf("the call ends with %v, on a stack of %d MiB", done.Err, entry.stack.Len()>>20)
	}
}
