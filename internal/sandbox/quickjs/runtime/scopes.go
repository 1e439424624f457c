//go:build subgo

package runtime

// parser is JSParseState.
type parser struct {
	_        [24]uint8
	token    int32
	_        [68]uint8
	function *draft
}

// A draft is a JSFunctionDef: a function that is being compiled.
type draft struct {
	_      [36]uint8
	flags  uint32
	_      [96]uint8
	scopes uint32
	_      [100]uint8
	code   [6]uint32
	_      [16]uint8
	target *statement // the innermost, such as a loop
}

//wasm:call 692
func emitOperation(*draft, uint32)

//wasm:call 693
func emitShort(code address, n uint32)

//wasm:call 686
func beginScopeAsLeft(*parser) int32

// beginScope has a block in a loop detach its variables from earlier closures. The block's end does that, but an exception skips the end.
//
//wasm:replace 686
func beginScope(p *parser) int32 {
	const leaveScope = 186
	if f := p.function; f != nil && f.target != nil {
		emitOperation(f, leaveScope)
		emitShort(addressOf(&f.code), f.scopes)
	}
	return beginScopeAsLeft(p)
}
