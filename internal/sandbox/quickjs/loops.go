package quickjs

import (
	"bytes"
	"slices"

	"tagalong/internal/sandbox/wasm"
)

// mendLoops changes the engine's compiler so that each pass of a loop has variables of its own, and its pattern may yield.
// runtime/scopes.go and runtime/heads.go do the rest.
func mendLoops(m *wasm.Module) {
	const (
		beginScope, emitLabel, parseStatement  = 686, 696, 1009
		parser, catchLabel, awaits, outerScope = 0, 2, 6, 10 // locals of the last
		aligned                                = 2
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

	// A `for await` is marked as async from its start, not only after its pattern.
	const i32Store8, i32Shl = 0x3a, 0x74
	unmarked, mark := wasm.Code{}.I32(240).Op(wasm.I32And), wasm.Code{}.Op(wasm.LocalGet, awaits).I32(1).Op(i32Shl).Op(wasm.I32Add)
	store := wasm.Code{}.Op(i32Store8, 0, 140)
	replace(slices.Concat(unmarked, store), slices.Concat(unmarked, mark, store))
}
