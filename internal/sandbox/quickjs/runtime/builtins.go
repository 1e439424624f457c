//go:build subgo

package runtime

// Scripts' own JSON takes the short way too. Any further argument, even undefined, leads to the engine's.

//wasm:call 934
func parseSlowly(r *realm, this value, count uint32, a *values) value

//wasm:replace 934
func parse(r *realm, this value, count uint32, a *values) value {
	if count == 1 && uint32(a[0].tag()-tagString) <= tagRope-tagString {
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
	return uint32(uint64(hashKeyPoorly(r, key)) * 0x9e3779b97f4a7c15 >> 32)
}
