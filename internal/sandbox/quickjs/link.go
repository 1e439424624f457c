// Package quickjs makes a guest module from a script and the QuickJS engine.
//
// The engine is an ordinary WebAssembly library. Link adds the script, and a few functions that join the engine to the
// guest ABI. The script runs during initialization, so each call starts with it parsed and its methods declared.
package quickjs

import (
	"crypto/sha256"
	_ "embed"
	"fmt"
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// The engine, as npm publishes it. Link relies on its exports, so it accepts no other build.
const (
	Package    = "quickjs-wasi"
	Version    = "3.11.1"
	File       = "quickjs.wasm"
	engineHash = "620dec23ff7e306113f6c5512f7db94aa1539700a4c5e6e8fe6c2290457d33e8"
)

// SDK is the source of the module "tagalong", which scripts import. It is the other half of bridge.go.
//
//go:embed tagalong.ts
var SDK string

// ScriptName is the script's name in the engine's stack traces.
const ScriptName = "bundle.js"

const (
	stackBytes   = 512 << 10 // half of what the engine has, so that it throws before it would trap
	reserveBytes = 1 << 20   // of heap, so that a usual call needn't grow the memory
)

type linker struct {
	*wasm.Module
	imports map[string]uint32
	data    wasm.Data // lies above the engine's own memory
	scratch int32     // the address of eight spare bytes
}

// Link gives a module that runs script, which must have been bundled with the SDK.
func Link(engine, script []byte) ([]byte, error) {
	if fmt.Sprintf("%x", sha256.Sum256(engine)) != engineHash {
		return nil, fmt.Errorf("the JavaScript engine is not that of %s %s: run `npm install --save-dev --save-exact %[1]s@%[2]s`", Package, Version)
	}
	m, err := wasm.Decode(engine)
	if err != nil {
		return nil, err
	}
	l := &linker{Module: m, imports: map[string]uint32{}, data: wasm.Data{Offset: m.Pages * wasm.PageBytes}}
	l.scratch = l.text("........")
	l.bridge()
	l.entryPoints(string(script))
	m.Data = append(m.Data, l.data)
	m.Pages += uint32(len(l.data.Bytes)/wasm.PageBytes + 1)
	return m.Encode(), nil
}

// text stores a C string, and gives its address.
func (l *linker) text(s string) int32 {
	address := int32(l.data.Offset) + int32(len(l.data.Bytes))
	l.data.Bytes = append(append(l.data.Bytes, s...), 0)
	return address
}

// call appends a call to an import of the ABI, or else to an export of the engine.
func (l *linker) call(code wasm.Code, name string) wasm.Code {
	index, ok := l.imports[name]
	if !ok {
		if index, ok = l.Exported(name); !ok {
			panic("quickjs: the engine doesn't export " + name)
		}
	}
	return code.Op(wasm.Call, index)
}

func (l *linker) define(name string, t wasm.Type, locals uint32, body wasm.Code) uint32 {
	return l.AddFunction(wasm.Function{
		Name: name, Type: l.TypeIndex(t), Locals: []wasm.Locals{{Count: locals, Type: wasm.I32}}, Body: body.Op(wasm.End),
	})
}

// entryPoints defines the ABI's exports. The engine passes values as handles, which a call needn't free.
func (l *linker) entryPoints(script string) {
	// finish takes the outcome of some JavaScript, and fails the call if it is an exception that the SDK couldn't catch.
	code := l.call(wasm.Code{}.Op(wasm.LocalGet, 0), "qjs_is_exception").Begin(wasm.If, wasm.Void)
	code = l.call(l.call(code, "qjs_get_exception").I32(l.scratch), "qjs_get_string_len").I32(l.scratch).Op(wasm.I32Load, 0, 0)
	finish := l.define("finish", wasm.Signature("i", ""), 0, l.call(code, "fail").Op(wasm.End))

	const host = "__tagalong_host"
	code = l.call(l.call(nil, "_initialize"), "qjs_init").Op(wasm.Drop)
	code = l.call(code.I32(stackBytes), "qjs_set_max_stack_size")
	code = l.call(l.call(code, "qjs_get_global").I32(l.text(host)).I32(l.text(host)).I32(int32(len(host))).I32(0), "qjs_new_host_function")
	code = l.call(code, "qjs_set_prop_string").Op(wasm.Drop)
	code = l.call(code.I32(l.text(script)).I32(int32(len(script))).I32(l.text(ScriptName)).I32(0), "qjs_eval").Op(wasm.Call, finish)
	entries := map[string]wasm.Code{"_initialize": code}

	for _, name := range []string{"tagalong_manifest", "tagalong_call"} {
		code = l.call(l.call(nil, "qjs_get_global").I32(l.text("__"+name)), "qjs_get_prop_string")
		entries[name] = l.call(l.call(code, "qjs_get_undefined").I32(0).I32(0), "qjs_call").Op(wasm.Call, finish)
	}
	code = l.call(entries["tagalong_manifest"], "qjs_run_gc")
	entries["tagalong_manifest"] = l.call(l.call(code.I32(reserveBytes), "malloc"), "free")

	l.Exports = slices.DeleteFunc(l.Exports, func(e wasm.Export) bool { return e.Kind != wasm.MemoryExport })
	for _, name := range []string{"_initialize", "tagalong_manifest", "tagalong_call"} {
		l.Exports = append(l.Exports, wasm.Export{Name: name, Index: l.define(name, wasm.Type{}, 0, entries[name])})
	}
}
