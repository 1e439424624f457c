//go:build subgo

package runtime

// One odd part sends a whole value to the engine's JSON, which calls a replacer for every part. These pass the plain parts
// themselves, and call the SDK's replacers only for the others: in JavaScript a large value would use up the call's fuel.

var replaceOddResult, replaceOddStored value

func hostSetReplacers(_ *realm, _ value, _ uint32, a *values) value {
	replaceOddResult, replaceOddStored = retain(js, a[0]), retain(js, a[1])
	return undefined
}

func hostReplaceResult(_ *realm, holder value, _ uint32, a *values) value {
	if tag := a[1].tag(); isPlain(a[1]) || tag != tagBigInt && tag != tagShortBigInt && tag != tagObject && !a[1].isFloat() {
		return retain(js, a[1])
	}
	return call(js, replaceOddResult, holder, 2, a)
}

func hostReplaceStored(_ *realm, holder value, _ uint32, a *values) value {
	if isPlain(a[1]) {
		return retain(js, a[1])
	}
	return call(js, replaceOddStored, holder, 2, a)
}

func isPlain(v value) bool {
	switch v.tag() {
	case tagString, tagRope, tagInt, tagBool:
		return true
	case tagObject:
		return v.object().class == classObject && !mayHide(v.object()) || v.object().class == classArray
	}
	return v.isFloat() && number(v) >= -maxSafeInteger && number(v) <= maxSafeInteger
}

// mayHide reports whether an object is iterable or names itself, as those do whose contents are in no field, such as URLSearchParams.
func mayHide(p *object) bool {
	return peek(p, toStringTag) != undefined || peek(p, arrayIterators.iteratorName) != undefined
}
