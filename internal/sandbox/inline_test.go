package sandbox

import (
	"testing"

	"tagalong/internal/sandbox/wasm"
)

func TestASmallMethodDoesNotRestoreALargeOnesPages(t *testing.T) {
	t.Parallel()
	// Both methods give the last word of the memory, and then fill as many bytes at its end as their argument says.
	const argument, end = 1000, 8 * wasm.PageBytes
	length := wasm.Code{}.I32(argument).Op(wasm.I32Load, 0, 0)
	body := wasm.Code{}.I32(end-4).I32(4).Op(wasm.Call, resultImport).
		I32(2).Op(wasm.Call, inputImport).Op(wasm.Drop).I32(argument).Op(wasm.Call, takeImport).I32(end)
	body = append(append(body, length...).Op(wasm.I32Add+1).I32(-1), length...).Op(wasm.MemoryFill, 0) // i32.sub
	r := newRig(t, Config{})
	hash := r.load(handmade(body, nil, pages(8), manifest(`{"f":{"consistency":"strict","methods":{"a":{},"b":{}}}}`)))
	im := r.modules[hash].image
	held := func(method string, pages byte) int {
		inv := r.invocation(hash, "f."+method, string([]byte{0, pages << 4, pages >> 4, 0}))
		if done := im.try(inv, maxFuel); string(done.Result) != "\x00\x00\x00\x00" {
			t.Fatalf("%s saw %q, %v", method, done.Result, done.Err)
		}
		if method == "a" && len(im.inline.own) > 0 {
			return im.inline.own[0].memory.Held()
		}
		return im.inline.common.memory.Held()
	}
	if held("b", 1); !im.inline.common.memory.Tracked() {
		t.Skip("this system doesn't say which pages were written")
	}
	for range 80 {
		if large, small := held("a", 100), held("b", 1); large < 400<<10 || small > commonBytes {
			t.Fatalf("the large method holds %d bytes, and the small one %d", large, small)
		}
	}
	for range 40 {
		held("a", 1)
	}
	if left := held("a", 1); left > commonBytes {
		t.Errorf("%d bytes are still restored, long after the last call that wrote them", left)
	}
}
