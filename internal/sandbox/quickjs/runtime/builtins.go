//go:build subgo

package runtime

// Scripts' own JSON takes the short way too. Any further argument, even undefined, leads to the engine's.

//wasm:call 934
func parseSlowly(r *realm, this value, count uint32, a *values) value

//wasm:replace 934
func parse(r *realm, this value, count uint32, a *values) value {
	if count == 1 && a[0].isString() {
		start, length := borrow(a[0])
		v := tryDecode(start, length, false)
		if freeUTF8(r, start); v != exception {
			return v
		}
	}
	return parseSlowly(r, this, count, a)
}

//wasm:call 941
func stringifySlowly(r *realm, this value, count uint32, a *values) value

//wasm:replace 941
func stringify(r *realm, this value, count uint32, a *values) value {
	if count == 1 && tryEncode(a[0], forScript) {
		return newString(outStart, out-outStart)
	}
	return stringifySlowly(r, this, count, a)
}

//wasm:call 518
func hashKeyPoorly(*realm, value) uint32

// hashKey is for a Map or Set. The engine's hashes of small integers differ only in their high bits, and it uses the low ones.
//
//wasm:replace 518
func hashKey(r *realm, key value) uint32 {
	if key.tag() == tagRope {
		flat := toString(r, key)
		hash := hashKey(r, flat)
		release(r, flat)
		return hash
	}
	return uint32(uint64(hashKeyPoorly(r, key)) * 0x9e3779b97f4a7c15 >> 32)
}

//wasm:call JS_ToObject
func toObject(*realm, value) value

//wasm:call 133
func spreadObject(r *realm, into, from, except value, assign bool) int32

// spread is {...from}, which the engine takes to be empty for a string.
//
//wasm:replace 133
func spread(r *realm, into, from, except value, assign bool) int32 {
	if !from.isString() {
		return spreadObject(r, into, from, except, assign)
	}
	wrapped := toObject(r, from)
	status := spreadObject(r, into, wrapped, except, assign)
	release(r, wrapped)
	return status
}

// bigInt is JSBigInt: a number in two's complement, low digits first.
type bigInt struct {
	length uint32
	digits [1 << 24]uint32
}

//wasm:call 378
func compareUnlessNegative(a *bigInt, b float64) int32

// compareWithFloat gives -1, 0 or 1, or 2 for NaN. The engine is wrong if both are negative, so it is given their opposites.
//
//wasm:replace 378
func compareWithFloat(a *bigInt, b float64) int32 {
	if int32(a.digits[a.length-1]) >= 0 || !(b < 0) {
		return compareUnlessNegative(a, b)
	}
	opposite := at[bigInt](allocate(engine, 4*(a.length+2)))
	carry := uint64(1)
	for i := uint32(0); i < a.length; i++ {
		carry += uint64(a.digits[i] ^ 0xffffffff)
		opposite.digits[i] = uint32(carry)
		carry >>= 32
	}
	opposite.length = a.length
	if int32(opposite.digits[a.length-1]) < 0 { // it needs a digit for its sign
		opposite.digits[a.length] = 0
		opposite.length++
	}
	order := compareUnlessNegative(opposite, 0-b)
	deallocate(engine, addressOf(opposite))
	return 0 - order
}
