package quickjs

import (
	"bytes"

	"tagalong/internal/sandbox/wasm"
)

// mendContinue has `continue` give the next pass of a `for (let ...; ...; ...)` loop variables of its own, as the end of the body does.
// A jump leaves the scopes that lie within the one noted for its loop. The compiler notes the loop's own, and this the one around it.
func mendContinue(m *wasm.Module) {
	const (
		parseStatement = 1009 // js_parse_statement_or_decl
		outerScope     = 10   // its local block_scope_level
		aligned        = 2
	)
	note := wasm.Code{}.Op(wasm.I32Store, aligned, 48)
	own := wasm.Code{}.Op(wasm.I32Load, aligned, 124)
	outer := wasm.Code{}.Op(wasm.Drop).Op(wasm.LocalGet, outerScope)
	f := &m.Functions[parseStatement-len(m.Imports)]
	f.Body = bytes.Replace(f.Body, append(own, note...), append(outer, note...), 1)
}
