//go:build subgo

package runtime

// A `yield` in a loop's own pattern may be told to return. The engine compiles that before it has read `of` or `in`, and so can't know
// whether there is an iterator to close. Both returns are compiled, under a constant that is filled in after the pattern.
// The engine's optimizer then drops one. Until then each such constant holds the place of the one before it.

const (
	opPushInteger = 1

	hasIterator, disposes = 1, 8 // bits of a statement's kind

	noChoices, chosen = 0xffffffff, 0 // of a loop's stepping, before it has its usual use
)

// inPattern reports whether this is a for-in or for-of loop whose pattern is being compiled.
func (s *statement) inPattern() bool {
	return s.again >= 0 && s.slots == 1 && s.kind&(hasIterator|disposes) == 0 && s.stepping != chosen
}

// emitClosingChoice emits the return that closes the iterator, if this is within a loop's pattern. The other must follow.
func emitClosingChoice(p *parser, hasValue bool) {
	f := p.function
	loop := f.target
	for loop != nil && !loop.inPattern() {
		loop = loop.outer
	}
	if loop == nil {
		return
	}
	emitOperation(f, opPushInteger)
	place := f.code[1]
	emitShort(addressOf(&f.code), loop.stepping&0xffff)
	emitShort(addressOf(&f.code), loop.stepping>>16)
	loop.stepping = place
	plain := emitJumpOnly(p, opIfFalse, newLabel(p))
	loop.kind += hasIterator
	emitAwaitedReturn(p, hasValue)
	loop.kind -= hasIterator
	emitLabelOnly(p, plain)
}

// chooseAfterPattern fills the constants in, if a jump is the one from a loop's pattern to its body.
func chooseAfterPattern(p *parser, label int32) {
	const tokenIn = -73
	loop := p.function.target
	if loop == nil || label != loop.again+1 || !loop.inPattern() {
		return
	}
	closes := uint32(1)
	if p.token == tokenIn {
		closes = 0
	}
	for loop.stepping != noChoices {
		constant := at[uint32](p.function.code[0] + loop.stepping)
		loop.stepping = *constant
		*constant = closes
	}
	loop.stepping = chosen
}
