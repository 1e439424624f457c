package sandbox

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
	"tagalong/samples"
)

// The functions of a handmade module.
const (
	resultImport = iota
	inputImport
	takeImport
	randomImport
	manifestFunction
	callFunction
	helperFunction
)

const handmadeManifest = `{"f":{"consistency":"strict","methods":{"m":{"write":true}}}}`

// handmade makes a module whose one method, f.m, has this body. Its helper takes an i32, and it has one mutable i32.
func handmade(body, helper wasm.Code, edits ...func(*wasm.Module)) []byte {
	m := &wasm.Module{Types: []wasm.Type{{}}, Pages: 1, Data: []wasm.Data{{Bytes: []byte(handmadeManifest)}}}
	for _, name := range []string{"result", "input", "take", "random"} {
		m.Imports = append(m.Imports, wasm.Import{Module: abiModule, Name: name, Type: m.TypeIndex(wasm.Signature(abi[name].params, abi[name].results))})
	}
	m.Functions = []wasm.Function{
		{Body: wasm.Code{}.I32(0).I32(int32(len(handmadeManifest))).Op(wasm.Call, resultImport).Op(wasm.End)},
		{Name: "entry", Body: body.Op(wasm.End)},
		{Name: "helper", Body: helper.Op(wasm.End), Type: m.TypeIndex(wasm.Signature("i", ""))},
	}
	m.Exports = []wasm.Export{{Name: manifestExport, Index: manifestFunction}, {Name: callExport, Index: callFunction}}
	m.AddGlobal(wasm.I32)
	for _, edit := range edits {
		edit(m)
	}
	return m.Encode()
}

func forever(body wasm.Code) wasm.Code {
	return append(wasm.Code{}.Begin(wasm.Loop, wasm.Void), body...).Op(wasm.Br, 0).Op(wasm.End)
}

func pages(n uint32) func(*wasm.Module) { return func(m *wasm.Module) { m.Pages = n } }

func manifest(text string) func(*wasm.Module) {
	return func(m *wasm.Module) {
		m.Data[0].Bytes = []byte(text)
		m.Functions[0].Body = wasm.Code{}.I32(0).I32(int32(len(text))).Op(wasm.Call, resultImport).Op(wasm.End)
	}
}

type hostile struct {
	module []byte
	detail string
}

func hostileCalls() map[string]hostile {
	var none wasm.Code
	descend := none.Op(wasm.LocalGet, 0).I32(-1).Op(wasm.I32Add).Op(wasm.Call, helperFunction)
	twice := append(none.Op(wasm.LocalGet, 0).Begin(wasm.If, wasm.Void), slices.Repeat(descend, 2)...).Op(wasm.End)
	start := none.I32(100).Op(wasm.Call, helperFunction)
	load := none.Op(wasm.LocalGet, 0).Op(wasm.I64Load, 0, 0)
	wide := slices.Concat(slices.Repeat(load, 500), descend, slices.Repeat(none.Op(wasm.I64Add), 499)).Op(wasm.I32WrapI64).Op(wasm.GlobalSet, 0)
	const outOfTime = "the function ran"
	return map[string]hostile{
		"endless loop":        {handmade(forever(nil), nil), outOfTime},
		"call tree":           {handmade(start, twice), outOfTime},
		"endless recursion":   {handmade(start, descend), "nest too deeply"},
		"wide frames":         {handmade(none.I32(60000).Op(wasm.Call, helperFunction), wide), "nest too deeply"},
		"growing memory":      {handmade(forever(none.I32(16).Op(wasm.MemoryGrow, 0).Op(wasm.Drop)), nil), "64 MiB of memory"},
		"filling memory":      {handmade(forever(none.I32(0).I32(1).I32(32<<20).Op(wasm.MemoryFill, 0)), nil, pages(512)), outOfTime},
		"working the host":    {handmade(forever(none.I32(0).I32(1<<16).Op(wasm.Call, randomImport)), nil), outOfTime},
		"huge result":         {handmade(none.I32(0).I32(9<<20).Op(wasm.Call, resultImport), nil, pages(512)), "the result has"},
		"pointer out of room": {handmade(none.I32(-1).I32(2).Op(wasm.Call, resultImport), nil), "outside its memory"},
		"store out of room":   {handmade(start, none.I32(1<<16).I32(1).Op(wasm.I32Store, 0, 0)), "helper"},
	}
}

func TestHostileCallsFail(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	for _, h := range hostileCalls() {
		r.wantFailure(r.invocation(r.load(h.module), "f.m", ""), h.detail)
	}
}

// BenchmarkHostile reports how long a hostile call holds the node's turn, and how long it lasts on a worker.
func BenchmarkHostile(b *testing.B) {
	r := newRig(b, Config{})
	for name, h := range hostileCalls() {
		hash := r.load(h.module)
		b.Run(name, func(b *testing.B) {
			var held time.Duration
			for b.Loop() {
				clear(r.methods)
				r.medium = 0
				inv, start := r.invocation(hash, "f.m", ""), time.Now()
				r.Try(inv)
				held += time.Since(start)
				r.wantFailure(inv)
			}
			b.ReportMetric(float64(held.Microseconds())/float64(b.N), "µs-in-turn")
		})
	}
}

func TestTheStackLimitHoldsWhateverTheFramesSize(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	for _, name := range []string{"endless recursion", "wide frames"} {
		hash := r.load(hostileCalls()[name].module)
		in := r.modules[hash].image.inline.common
		stack := in.entry.stack
		done := in.execute(run{inv: r.invocation(hash, "f.m", "")})
		if done.Err == nil || stack.Len() > 2*maxStackBytes || in.entry.stack.Len() > tryStackBytes {
			t.Errorf("%s: %v after %d bytes of stack, of which %d are kept", name, done.Err, stack.Len(), in.entry.stack.Len())
		}
	}
}

func TestARefusalThatLooksLikeAStackIsPassedOnWhole(t *testing.T) {
	t.Parallel()
	const message = "no meeting\n    at dusk"
	r := newRig(t, Config{})
	hash := r.load(handmade(wasm.Code{}.I32(1000).I32(int32(len(message))).Op(wasm.Call, inputImport), nil, func(m *wasm.Module) {
		m.Imports[inputImport].Name, m.Imports[inputImport].Type = "fail", m.Imports[resultImport].Type
		m.Data = append(m.Data, wasm.Data{Offset: 1000, Bytes: []byte(message)})
	}))
	if err := r.call(r.invocation(hash, "f.m", "")).Err; err == nil || err.Detail != message || err.Trace != "" || r.lines != nil {
		t.Fatalf("the call gave %+v, and logged %v", err, r.lines)
	}
}

func TestNothingIsLeftForTheNextCall(t *testing.T) {
	t.Parallel()
	// It gives the global, the memory's size and the word at the address in its argument; then it changes all three.
	const argument, out = 100, 104
	address := wasm.Code{}.I32(argument).Op(wasm.I32Load, 0, 0)
	body := wasm.Code{}.I32(2).Op(wasm.Call, inputImport).Op(wasm.Drop).I32(argument).Op(wasm.Call, takeImport).
		I32(out).Op(wasm.GlobalGet, 0).Op(wasm.I32Store, 0, 0).I32(out).Op(wasm.MemorySize, 0).Op(wasm.I32Store, 0, 4).I32(out)
	body = append(body, address...).Op(wasm.I32Load, 0, 0).Op(wasm.I32Store, 0, 8).I32(out).I32(12).Op(wasm.Call, resultImport)
	body = append(body, address...).I32(-1).Op(wasm.I32Store, 0, 0).I32(7).Op(wasm.GlobalSet, 0)
	for _, grow := range []int32{0, 1} {
		r := newRig(t, Config{})
		hash := r.load(handmade(body.I32(grow).Op(wasm.MemoryGrow, 0).Op(wasm.Drop), nil, pages(64)))
		for i := range 3000 {
			page := 1 + i/3%1023
			r.want(r.invocation(hash, "f.m", string([]byte{0, byte(page << 4), byte(page >> 4), 0})), "\x00\x00\x00\x00\x40\x00\x00\x00\x00\x00\x00\x00")
		}
	}
}

func TestBacklogOfOneFunctionSparesAnother(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{Workers: 1})
	spin, good := r.invocation(r.load(handmade(forever(nil), nil)), "f.m", ""), r.load(samples.Module())
	codes := map[call.Code]int{}
	for range maxWaitingPerFunction + 11 {
		r.Run(spin, func(o function.Outcome) { codes[o.Err.Code]++ })
	}
	var outcome *function.Outcome
	r.Run(r.invocation(good, "kv.add", `{"key":"k","n":1}`), func(o function.Outcome) { outcome = &o })
	r.until(func() bool { return outcome != nil && codes[call.Overloaded] >= 10 && codes[call.FunctionError] > 0 })
	if outcome.Err != nil || r.queue.waiting == 0 {
		t.Fatalf("the other function gave %+v, and %d hostile calls still waited", outcome, r.queue.waiting)
	}
}

func refusedModules() map[string]hostile {
	var none wasm.Code
	edited := func(edit func(*wasm.Module)) []byte { return handmade(nil, nil, edit) }
	return map[string]hostile{
		"not a module":      {[]byte("package main"), "not a WebAssembly module"},
		"cut short":         {handmade(nil, nil)[:40], "cut short"},
		"ill typed":         {handmade(none.Op(wasm.I32Add), nil), "i32.add"},
		"growing its table": {handmade(append(none.I32(1), 0xfc, 0x0f, 0), nil), "0xfc0f is not allowed"},
		"setting its fuel":  {handmade(none.I64(1<<60).Op(wasm.GlobalSet, 1), nil), "there is no global 1"},
		"branching nowhere": {handmade(none.Op(wasm.Call, manifestFunction).Op(wasm.Br, 1), nil), "there is no label 1"},
		"huge table":        {edited(func(m *wasm.Module) { m.TableSize = 1 << 30 }), "its table has"},
		"huge memory":       {edited(pages(2000)), "64 MiB"},
		"huge frame":        {edited(func(m *wasm.Module) { m.Functions[1].Locals = []wasm.Locals{{Count: 1 << 31, Type: wasm.I64}} }), "locals"},
		"unknown import":    {edited(func(m *wasm.Module) { m.Imports[0].Name = "launch" }), "launch"},
		"later ABI":         {edited(func(m *wasm.Module) { m.Imports[0].Module = "tagalong_v2" }), "offers tagalong_v1"},
		"no entry":          {edited(func(m *wasm.Module) { m.Exports = m.Exports[:1] }), "doesn't export tagalong_call"},
		"endless start":     {handmade(forever(nil), nil, func(m *wasm.Module) { m.Start = new(uint32(callFunction)) }), "the function ran"},
		"empty manifest":    {edited(manifest(`{}`)), "declares no function"},
		"unknown level":     {edited(manifest(`{"f":{"consistency":"lax"}}`)), `"lax"`},
		"reserved method":   {edited(manifest(`{"f":{"consistency":"strict","methods":{"$x":{}}}}`)), `"$x"`},
		"absent step":       {edited(manifest(`{"f":{"consistency":"strict","migrations":["a"],"methods":{"m":{}}}}`)), `no method "$a"`},
		"repeated step":     {edited(manifest(`{"f":{"consistency":"strict","migrations":["a","a"],"methods":{"$a":{"write":true}}}}`)), `"a" twice`},
		"nameless step":     {edited(manifest(`{"f":{"consistency":"strict","migrations":[""],"methods":{"$":{"write":true}}}}`)), `can't name a migration`},
		"unlisted hook":     {edited(manifest(`{"f":{"consistency":"strict","migrations":["a"],"methods":{"$a":{"write":true},"$migrate":{"write":true}}}}`)), `"$migrate"`},
		"open migration":    {edited(manifest(`{"f":{"consistency":"strict","methods":{"$migrate":{"write":true,"access":2}}}}`)), `"$migrate"`},
	}
}

func wantRefusal(t *testing.T, name string, h hostile) {
	_, err := Validate(t.Context(), sharedCache, h.module)
	if refusal, ok := errors.AsType[*call.Error](err); !ok || refusal.Code != call.BadRequest || !strings.Contains(refusal.Detail, h.detail) {
		t.Errorf("%s: got %v; want a refusal with %q", name, err, h.detail)
	}
}

func TestBadModulesAreRefused(t *testing.T) {
	t.Parallel()
	for name, h := range refusedModules() {
		wantRefusal(t, name, h)
	}
}

func TestAModuleThatStallsTheCompilerIsRefused(t *testing.T) {
	if slowdown > 1 {
		t.Skip("the race detector multiplies the compiler's time and memory")
	}
	t.Parallel()
	// Thousands of locals that are live across thousands of joins.
	const locals, joins = 9000, 4000
	body := slices.Repeat(wasm.Code{}.Op(wasm.LocalGet, 0).Begin(wasm.If, wasm.Void).Op(wasm.End), joins)
	for local := range uint32(locals) {
		body = body.Op(wasm.LocalGet, local).Op(wasm.GlobalSet, 0)
	}
	wantRefusal(t, "stall", hostile{handmade(nil, body, func(m *wasm.Module) {
		m.Functions[2].Locals = []wasm.Locals{{Count: locals, Type: wasm.I32}}
	}), "compiling it takes more than"})
}

// FuzzPrepare checks that no upload crashes the decoder or the meter, and that their output is well formed.
func FuzzPrepare(f *testing.F) {
	for _, modules := range []map[string]hostile{hostileCalls(), refusedModules()} {
		for _, h := range modules {
			f.Add(h.module)
		}
	}
	f.Fuzz(func(t *testing.T, module []byte) {
		m, _, err := prepare(module)
		if err != nil {
			return
		}
		// The meter's three globals may pass a limit that the upload kept.
		if _, err := wasm.Decode(instrument(m)); err != nil && !strings.Contains(fmt.Sprint(err), "the limit") {
			t.Fatal(err)
		}
	})
}

func TestAQueuedCallIsRefusedBeforeItsCallerGivesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{Workers: 1})
	r.queue.room = usualMemoryBytes
	spin := r.invocation(r.load(handmade(forever(nil), nil)), "f.m", "")
	hasty := *spin
	hasty.Timeout = time.Millisecond
	var codes []call.Code
	for _, inv := range []*function.Invocation{spin, &hasty} {
		r.Run(inv, func(o function.Outcome) { codes = append(codes, o.Err.Code) })
	}
	if r.until(func() bool { return len(codes) == 2 }); codes[0] != call.FunctionError || codes[1] != call.Overloaded {
		t.Fatalf("the calls ended in %v", codes)
	}
}
