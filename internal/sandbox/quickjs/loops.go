package quickjs

import (
	"bytes"
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// mendLoops changes the engine's compiler in two places, so that each pass of a loop has variables of its own. runtime/scopes.go does the rest.
func mendLoops(m *wasm.Module) {
	const (
		beginScope, emitLabel, parseStatement = 686, 696, 1009
		parser, catchLabel, outerScope        = 0, 2, 10 // locals of the last
		aligned                               = 2
	)
	f := &m.Functions[parseStatement-len(m.Imports)]
	replace := func(old, with []byte) { f.Body = bytes.Replace(f.Body, old, with, 1) }

	// A jump leaves the scopes within the one that is noted for its loop. For `for (let ...; ...; ...)`, that must be the one around it.
	note := wasm.Code{}.Op(wasm.I32Store, aligned, 48)
	own, outer := wasm.Code{}.Op(wasm.I32Load, aligned, 124), wasm.Code{}.Op(wasm.Drop).Op(wasm.LocalGet, outerScope)
	replace(slices.Concat(own, note), slices.Concat(outer, note))

	// The scope of a catch's parameter began before its label, where no code runs.
	begin := wasm.Code{}.Op(wasm.LocalGet, parser).Op(wasm.Call, beginScope).Op(wasm.Drop)
	label := wasm.Code{}.Op(wasm.LocalGet, parser).Op(wasm.LocalGet, catchLabel).Op(wasm.Call, emitLabel)
	replace(slices.Concat(begin, label), slices.Concat(label, begin))
}
