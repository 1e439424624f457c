//go:build subgo

package runtime

// The engine keeps a long string that was joined as a rope of its parts, and in a few places doesn't take that for a string.
// Ropes stay, since without them a loop that appends would copy its whole string each time.

//wasm:inline
func (v value) isString() bool { return uint32(v.tag()-tagString) <= tagRope-tagString }

// flatten takes a value over, and gives it back as anything but a rope.
func flatten(v value) value {
	if v.tag() != tagRope {
		return v
	}
	flat := toString(js, v)
	release(js, v)
	return flat
}

// operands are the two values below the top of the interpreter's stack.
func operands(top address) *values { return at[values](top - 16) }

//wasm:call JS_IsStrictEqual
func strictlyEqual(r *realm, a, b value) bool

//wasm:call 125
func equalUnlessRopes(r *realm, top address, negated bool) int32

// equal is == and !=.
//
//wasm:replace 125
func equal(r *realm, top address, negated bool) int32 {
	o := operands(top)
	a, b := o[0], o[1]
	if a.isString() && b.isString() {
		o[0] = no
		if strictlyEqual(r, a, b) != negated {
			o[0] = yes
		}
		release(r, a)
		release(r, b)
		return 0
	}
	if a >= firstObject || b >= firstObject {
		o[0] = flatten(a)
		o[1] = flatten(b)
	}
	return equalUnlessRopes(r, top, negated)
}

//wasm:call 126
func compareUnlessRopes(r *realm, top address, operator uint32) int32

// compare is <, <=, > and >=.
//
//wasm:replace 126
func compare(r *realm, top address, operator uint32) int32 {
	if o := operands(top); !o[0].isString() || !o[1].isString() {
		o[0] = flatten(o[0])
		o[1] = flatten(o[1])
	}
	return compareUnlessRopes(r, top, operator)
}

//wasm:call 130
func toPrimitiveOrRope(r *realm, v value, hint uint32) value

//wasm:replace 130
func toPrimitive(r *realm, v value, hint uint32) value {
	if v < firstObject {
		return v
	}
	return flatten(toPrimitiveOrRope(r, v, hint))
}
