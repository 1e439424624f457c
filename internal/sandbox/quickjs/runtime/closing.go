//go:build subgo

package runtime

// An exception closes a loop's iterator as the stack unwinds, where nothing can be awaited. So each `for await` is compiled with a handler
// of its own in place of the engine's mark. It awaits the closing, unless the error is the iterator's own: then there is nothing to close.

const (
	opUndefined, opFalse, opTrue, opDrop, opCopyThree, opRaiseThird, opSinkTwo = 6, 9, 10, 14, 20, 29, 30
	opThrow, opGetLocal, opPutLocal, opIfTrue, opCatch                         = 48, 87, 88, 105, 107
	opStartAwaiting, opReadStep                                                = 127, 130
)

const hiddenName atom = 85 // no script can spell it

// A statement is a BlockEnv: one that a jump may leave.
type statement struct {
	outer    *statement
	_        [2]uint32
	again    int32  // the label for continue
	slots    uint32 // that it takes on the stack
	_        [2]uint32
	kind     uint8
	stepping uint32 // in a `for await`, where the engine leaves it unused: a local that is true while the iterator is asked for a value
}

//wasm:call 689
func addLocal(*realm, *draft, atom) uint32

//wasm:call 1016
func lastOperation(*draft) uint32

//wasm:call 1052
func newLabel(*parser) int32

//wasm:call 1017
func emitClosing(p *parser, await, belowResult bool)

//wasm:call 1018
func emitJumpOnly(p *parser, operation uint32, label int32) int32

//wasm:replace 1018
func emitJump(p *parser, operation uint32, label int32) int32 {
	chooseAfterPattern(p, label)
	switch f := p.function; lastOperation(f) {
	case opStartAwaiting:
		return emitHandledEntry(p, operation, label)
	case opReadStep:
		emitStepping(f, opFalse)
	case opCallDelegate:
		if asksForReturn(f) {
			emitGuardedRequest(p)
			return emitPlainReturn(p)
		}
	}
	return emitJumpOnly(p, operation, label)
}

//wasm:call 696
func emitLabelOnly(*parser, int32)

//wasm:replace 696
func emitLabel(p *parser, label int32) {
	const forAwait = 3
	emitLabelOnly(p, label)
	if loop := p.function.target; loop != nil && loop.kind&forAwait == forAwait && label == loop.again {
		emitStepping(p.function, opTrue)
	}
}

func emitStepping(f *draft, truth uint32) {
	emitOperation(f, truth)
	emitOnLocal(f, opPutLocal, f.target.stepping)
}

func emitOnLocal(f *draft, operation, local uint32) {
	emitOperation(f, operation)
	emitShort(addressOf(&f.code), local)
}

// emitHandledEntry emits the jump to a loop's first step, and its handler.
func emitHandledEntry(p *parser, jump uint32, step int32) int32 {
	f := p.function
	handler, closed, rethrow := newLabel(p), newLabel(p), newLabel(p)
	f.target.stepping = addLocal(js, f, hiddenName)
	emitOperation(f, opDrop)
	emitJumpOnly(p, opCatch, handler)
	emitJumpOnly(p, jump, step)

	emitLabelOnly(p, handler) // the stack has the iterator, its next, and the error
	emitOnLocal(f, opGetLocal, f.target.stepping)
	emitJumpOnly(p, opIfTrue, rethrow)
	emitOperation(f, opSinkTwo)
	emitJumpOnly(p, opCatch, closed) // the first error wins over one from closing
	emitOperation(f, opCopyThree)
	emitClosing(p, true, false)
	emitOperation(f, opDrop)
	emitOperation(f, opUndefined)
	emitLabelOnly(p, closed)
	emitOperation(f, opDrop)
	emitOperation(f, opRaiseThird)
	emitLabelOnly(p, rethrow)
	emitOperation(f, opThrow)
	return step
}
