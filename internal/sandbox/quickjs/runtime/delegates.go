//go:build subgo

package runtime

// A request to return passes through an async `yield*` to its delegate. The engine then awaits the value, a turn that the language
// takes only if the delegate has no return method.

const (
	opNip, opIfFalse, opCallDelegate = 15, 104, 133
	isGenerator, isAsync             = 1 << 21, 1 << 22
)

var returnIsSettled bool // for the next return that is compiled

// asksForReturn reads the operand of the call that was just emitted.
func asksForReturn(f *draft) bool {
	return f.flags&isAsync != 0 && byteAt(f.code[0]+f.code[1]-1) == 0
}

// emitGuardedRequest emits the await of the request's value and the call once more, so that a rejection is thrown into the delegate.
// The jump before them is the one that a request to throw takes.
func emitGuardedRequest(p *parser) {
	const awaitAndCallBytes, labelBytes = 3, 4
	f := p.function
	f.code[1] -= awaitAndCallBytes
	end := f.code[0] + f.code[1]
	await, throwing, held := byteAt(end), at[label](end-labelBytes).number, addLocal(js, f, hiddenName)
	emitOnLocal(f, opPutLocal, held)
	emitJumpOnly(p, opCatch, throwing)
	emitOnLocal(f, opGetLocal, held)
	emitOperation(f, await)
	emitOperation(f, opNip)
	emitShort(addressOf(&f.code), opCallDelegate) // with an operand of zero
}

type label struct{ number int32 }

// emitPlainReturn gives a delegate without the method a return of its own. It takes the place of a jump to the shared one.
func emitPlainReturn(p *parser) int32 {
	const noLabel = -1
	called := emitJumpOnly(p, opIfFalse, noLabel)
	for n := uint32(0); n < 3; n++ {
		emitOperation(p.function, opNip)
	}
	emitReturn(p, true)
	emitLabelOnly(p, called)
	returnIsSettled = true
	return noLabel
}

//wasm:call 695
func emitAwaitedReturn(p *parser, hasValue bool)

//wasm:replace 695
func emitReturn(p *parser, hasValue bool) {
	flags := p.function.flags
	if returnIsSettled {
		p.function.flags = flags - isGenerator // only a generator's return awaits
	}
	emitClosingChoice(p, hasValue)
	emitAwaitedReturn(p, hasValue)
	p.function.flags, returnIsSettled = flags, false
}
