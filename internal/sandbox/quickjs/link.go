// Package quickjs makes a guest module from a script and the QuickJS engine.
//
// The engine is an ordinary WebAssembly library. Link adds the script, and the runtime that joins the engine to the
// guest ABI. The script runs during initialization, so each call starts with it parsed and its methods declared.
package quickjs

import (
	"crypto/sha256"
	"embed"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"

	"tagalong/internal/sandbox/subgo"
	"tagalong/internal/sandbox/wasm"
)

// The engine, as npm publishes it. Link relies on its layout, so it accepts no other build.
const (
	Package    = "quickjs-wasi"
	Version    = "3.11.1"
	File       = "quickjs.wasm"
	engineHash = "620dec23ff7e306113f6c5512f7db94aa1539700a4c5e6e8fe6c2290457d33e8"
)

// SDK is the source of the module "tagalong", which scripts import. It is the other half of runtime/host.go.
//
//go:embed tagalong.ts
var SDK string

// Builtins holds scripts that mend the engine's built-in functions. builtins/main.ts must run first in a bundle.
//
//go:embed builtins/*.ts
var Builtins embed.FS

// ScriptName is the script's name in the engine's stack traces.
const ScriptName = "bundle.js"

//go:embed runtime/*.go
var runtimeSource embed.FS

// busy are the engine's functions, by index, into which the runtime's smallest are inlined.
var busy = []uint32{
	95,  // JS_CallInternal, the interpreter
	917, // js_array_push
}

// Link gives a module that runs script, which must have been bundled with the SDK. Only its data depends on the script.
func Link(engine, script []byte) ([]byte, error) {
	if fmt.Sprintf("%x", sha256.Sum256(engine)) != engineHash {
		return nil, fmt.Errorf("the JavaScript engine is not that of %s %s: run `npm install --save-dev --save-exact %[1]s@%[2]s`", Package, Version)
	}
	m, err := wasm.Decode(engine)
	if err != nil {
		return nil, err
	}
	dropTracing(m)
	mendLoops(m)
	theirs := len(m.Exports)
	source, _ := fs.Sub(runtimeSource, "runtime")
	if err := subgo.Compile(m, source, busy...); err != nil {
		return nil, err
	}
	m.Exports = slices.Replace(m.Exports, 0, theirs, wasm.Export{Name: "memory", Kind: wasm.MemoryExport})
	dropUsualHost(m)
	addScript(m, script)
	return m.Encode(), nil
}

// dropUsualHost supplies what the engine expects of its own wrapper. Only the time zone is ever asked for.
func dropUsualHost(m *wasm.Module) {
	for i, each := range slices.Backward(slices.Clone(m.Imports)) {
		if each.Module != "env" {
			continue
		}
		if supplied := m.Supply(i); each.Name == "host_get_timezone_offset" {
			m.Functions[supplied].Body = wasm.Code{}.I32(0).Op(wasm.End) // UTC
		}
	}
}

// addScript ends the memory with the script, and then the runtime's struct of that name.
func addScript(m *wasm.Module, script []byte) {
	const structBytes = 12
	data := slices.Concat([]byte(ScriptName+"\x00"), script, []byte{0})
	m.Pages += uint32((len(data)+structBytes)/wasm.PageBytes + 1)
	start := m.Pages*wasm.PageBytes - uint32(len(data)+structBytes)
	for _, field := range []uint32{start, start + uint32(len(ScriptName)+1), uint32(len(script))} {
		data = binary.LittleEndian.AppendUint32(data, field)
	}
	m.Data = append(m.Data, wasm.Data{Offset: start, Bytes: data})
}
